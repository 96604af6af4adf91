package io.twofold.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.ByteBudget.Priority;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class MemoryPlanTest {
  private static final int MIB = 1 << 20;
  private static final int MAX_REQUEST_BYTES = 32 * MIB;

  private final MemoryPlan plan =
      new MemoryPlan(MemoryPlan.MIN_DEFAULT_HEAP_BYTES, Settings.DEFAULTS);

  /** Rows of 1 MiB occupy twice their length, beside the commands that carry them. */
  @Test
  void smallestDefaultHeapIsTheFirstThatHoldsTheLargestTransaction() {
    assertThat(tryReserveLargestTransaction(plan)).isTrue();
    assertThat(
            tryReserveLargestTransaction(
                new MemoryPlan(MemoryPlan.MIN_DEFAULT_HEAP_BYTES - 128 * MIB, Settings.DEFAULTS)))
        .isFalse();
  }

  @Test
  void smallestDefaultHeapHoldsTheLargestReply() {
    assertThat(plan.participants().tryReserve(2L * MAX_REQUEST_BYTES, Priority.DOMINANT)).isTrue();
    assertThat(plan.replies().tryReserve(63 * MIB, Priority.ADMITTED)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"192, auto", "384, auto", "512, 400MiB", "2048, auto", "65536, 32GiB"})
  void fullPoolsLeaveAFifthOfTheHeap(long heapMib, String bufferBudget) {
    MemoryPlan sized =
        new MemoryPlan(heapMib * MIB, Settings.DEFAULTS.with("buffer_budget", bufferBudget));
    double heapBytes = 0;

    for (MemoryPool pool : MemoryPool.values()) {
      if (pool.region == MemoryPool.Region.FIXED) {
        heapBytes += (double) sized.getCapacityBytes(pool);
      } else if (pool.region != MemoryPool.Region.DIRECT) {
        ByteBudget budget = sized.getBudget(pool);
        while (budget.getFreeBytes() >= MIB) {
          budget.forceReserve(MIB);
        }
        heapBytes += pool.copyCount * (double) budget.getUsedBytes();
      }
    }

    assertThat(heapBytes / (double) (heapMib * MIB)).isBetween(0.5, 0.8);
  }

  @Test
  void largeBuffersOfAllPoolsGetNoSmallOneRefused() {
    List<ByteBudget> budgets = List.of(plan.participants(), plan.requests(), plan.replies());
    budgets.forEach(budget -> fillBudget(budget, Priority.ADMITTED));
    assertThat(plan.largeWrites().openShare(Runnable::run).tryReserve(100 * MIB)).isTrue();

    assertThat(plan.replies().getUsedBytes()).isZero();
    assertThat(budgets).allMatch(budget -> budget.tryReserve(1_000, Priority.MEDIUM));
  }

  @Test
  void windowAdmitsOneWriteAtATimeWhileTheHeapIsFull() {
    plan.participants().forceReserve(MemoryPlan.MIN_DEFAULT_HEAP_BYTES);
    ByteWindow.Share share = plan.largeWrites().openShare(Runnable::run);
    List<String> grants = new ArrayList<>();

    share.reserveBytes(MIB, () -> grants.add("first"));
    share.reserveBytes(MIB, () -> grants.add("second"));
    assertThat(grants).containsExactly("first");

    share.releaseBytes(MIB);
    assertThat(grants).containsExactly("first", "second");
  }

  @Test
  void refusalNamesTheLimitThatNoRetryCanMeet() {
    ByteBudget small = new MemoryPlan(MemoryPlan.MIN_HEAP_BYTES, Settings.DEFAULTS).requests();

    assertThat(small.describeShortage(MIB, Priority.BULK)).doesNotContain("raise");
    assertThat(small.describeShortage(32 * MIB, Priority.BULK)).contains("raise the node's heap");
    assertThat(plan.participants().describeShortage(120 * MIB, Priority.DOMINANT))
        .contains("raise the node's buffer_budget");
  }

  @Test
  void reservationLearnsOfARefusalInAnotherPoolAndReleasesAllStages() {
    RequestMemory memory = new RequestMemory(plan);
    assertThat(memory.request().tryReserve(MIB, Priority.LOW)).isTrue();
    assertThat(memory.reply().tryReserve(63 * MIB, Priority.ADMITTED)).isTrue();
    assertThat(memory.reply().hasBlockedOthers()).isFalse();

    assertThat(plan.requests().tryReserve(32 * MIB, Priority.BULK)).isFalse();
    assertThat(memory.reply().hasBlockedOthers()).isTrue();

    memory.close();
    assertThat(memory.request().tryReserve(1, Priority.HIGH)).isFalse();
    assertThat(plan.requests().getUsedBytes() + plan.replies().getUsedBytes()).isZero();
  }

  @Test
  void poolsThatDoNotFitAreRefusedAtTheStart() {
    assertThatThrownBy(() -> new MemoryPlan(128 * MIB, Settings.DEFAULTS))
        .hasMessageContaining("-Xmx192m");
    assertThatThrownBy(() -> plan.requireFit(0, 64 * MIB, Long.MAX_VALUE))
        .hasMessageContaining("MaxDirectMemorySize");
    assertThatThrownBy(() -> plan.requireFit(2L << 30, 512 * MIB, 2L << 30))
        .hasMessageContaining("memtable_memory");
  }

  /** {@code bin/twofold} gives the heap 40% of the machine, and storage takes 60% of the heap. */
  @ParameterizedTest
  @ValueSource(longs = {512, 768, 1024, 1280, 2048, 2560, 4096, 1 << 20})
  void defaultsFitEveryMachine(long machineMib) {
    long heapBytes = machineMib * MIB * 4 / 10;

    assertThatCode(
            () ->
                new MemoryPlan(heapBytes, Settings.DEFAULTS)
                    .requireFit(heapBytes * 6 / 10, heapBytes, machineMib * MIB))
        .doesNotThrowAnyException();
  }

  private static boolean tryReserveLargestTransaction(MemoryPlan target) {
    return target.requests().tryReserve(MAX_REQUEST_BYTES, Priority.BULK)
        && target.participants().tryReserve(3L * MAX_REQUEST_BYTES, Priority.DOMINANT);
  }

  private static void fillBudget(ByteBudget budget, Priority priority) {
    while (budget.tryReserve(MIB, priority)) {}
  }
}
