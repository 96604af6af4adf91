package io.twofold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.storage.MergePicker.Merge;
import io.twofold.storage.MergePicker.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The timeout only ends a test whose merge never starts. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CompactionSchedulerTest {
  private static final long SMALL_BYTES = 1 << 10;
  private static final long LARGE_BYTES = 1L << 30;

  private final CompactionScheduler scheduler = new CompactionScheduler(1 << 20);

  /** Its first merge lasts until {@code end} is completed, and leaves one run. */
  private static final class StubDatabase implements CompactionScheduler.Target {
    final List<Long> runSizes = new ArrayList<>();
    final CompletableFuture<Merge> firstMerge = new CompletableFuture<>();
    final CompletableFuture<Boolean> end = new CompletableFuture<>();

    @Override
    public List<Run> listRuns(Set<String> busyFileNames) {
      List<Run> runs = new ArrayList<>();
      for (int index = 0; index < (end.isDone() ? 1 : runSizes.size()); index++) {
        String name = "/" + index;
        runs.add(new Run(0, runSizes.get(index), List.of(name), busyFileNames.contains(name)));
      }
      return runs;
    }

    @Override
    public int getTrigger() {
      return 8;
    }

    @Override
    public boolean isStale(Run oldestRun) {
      return false;
    }

    @Override
    public boolean tryMerge(Merge merge) {
      firstMerge.complete(merge);
      return end.join();
    }
  }

  @AfterEach
  void closeScheduler() {
    scheduler.close();
  }

  @Test
  void largeMergesRunOneAtATimeAndDelayNoSmallOne() {
    StubDatabase first = addDatabase(0, 8);
    StubDatabase second = addDatabase(0, 8);
    StubDatabase small = addDatabase(8, 0);

    assertThat(small.firstMerge.join().runs()).hasSize(8);
    assertThat(first.firstMerge.join().runs()).hasSize(8);
    assertThat(second.firstMerge).isNotDone();

    first.end.complete(true);
    assertThat(second.firstMerge.join().runs()).hasSize(8);
    second.end.complete(true);
    small.end.complete(true);
  }

  @Test
  void databaseWhoseLargeMergeWaitsMergesItsNewRuns() {
    StubDatabase first = addDatabase(0, 8);
    StubDatabase second = addDatabase(30, 8);

    assertThat(second.firstMerge.join().sumBytes()).isEqualTo(30 * SMALL_BYTES);
    first.end.complete(true);
    second.end.complete(true);
  }

  @Test
  void deferralDelaysOnlyTheMergesThatAreNotUrgent() {
    scheduler.setDeferring(true);
    StubDatabase deferred = addDatabase(MergePicker.MAX_RUN_COUNT, 0);
    StubDatabase urgent = addDatabase(MergePicker.MAX_RUN_COUNT + 1, 0);

    assertThat(urgent.firstMerge.join().runs()).hasSize(MergePicker.MAX_RUN_COUNT + 1);
    urgent.end.complete(true);
    assertThat(deferred.firstMerge).isNotDone();

    scheduler.setDeferring(false);
    assertThat(deferred.firstMerge.join().runs()).hasSize(MergePicker.MAX_RUN_COUNT);
    deferred.end.complete(true);
  }

  private StubDatabase addDatabase(int smallRunCount, int largeRunCount) {
    StubDatabase database = new StubDatabase();
    for (int index = 0; index < smallRunCount + largeRunCount; index++) {
      database.runSizes.add(index < smallRunCount ? SMALL_BYTES : LARGE_BYTES);
    }
    scheduler.requestMerges(database);
    return database;
  }
}
