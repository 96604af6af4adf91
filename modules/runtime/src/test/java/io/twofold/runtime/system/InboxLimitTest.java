package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class InboxLimitTest {
  @Test
  void undrainedInboxTakesASmallPartOfTheHeap() {
    Inbox inbox = new Inbox(new MemoryPlan(546L << 20, Settings.DEFAULTS));
    byte[] run = new byte[1 << 20];

    long acceptedCount =
        IntStream.range(0, 64).filter(_ -> inbox.offer(0, 1, run, 0, run.length)).count();

    assertThat(acceptedCount).isBetween(16L, 32L);
  }

  /** The reusable views of each shard keep the array of its last message reachable. */
  @Test
  void burstsAreDeliveredInOrderFromAFewSmallArrays() {
    Inbox inbox = new Inbox(new MemoryPlan(384L << 20, Settings.DEFAULTS));
    Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Integer> numbers = new ArrayList<>();

    for (int burst = 0; burst < 10; burst++) {
      offerMessages(inbox, numbers.size(), 30);
      inbox.drainTo(
          (_, _, payload) -> {
            arrays.add(payload.array());
            numbers.add(payload.readInt());
          },
          Long.MAX_VALUE);
    }

    assertThat(numbers).isEqualTo(IntStream.range(0, 300).boxed().toList());
    assertThat(arrays.stream().mapToLong(array -> array.length).sum()).isLessThan(8 << 20);
  }

  @Test
  void largeMessageFollowsEarlierRunsAndIsNotStarvedByLaterOnes() {
    Inbox inbox = new Inbox(new MemoryPlan(384L << 20, Settings.DEFAULTS));
    List<Integer> numbers = new ArrayList<>();
    offerMessages(inbox, 0, 10);
    byte[] large = new ByteWriter().writeInt(-1).toByteArray();
    inbox.offer(0, Fragments.wrap(1, List.of(ByteSlice.of(large)), large.length));
    offerMessages(inbox, 10, 20);

    while (!inbox.isEmpty()) {
      inbox.drainTo((_, _, payload) -> numbers.add(payload.readInt()), 0);
    }

    assertThat(numbers).hasSize(31);
    assertThat(numbers.indexOf(-1)).isBetween(10, 13);
  }

  /** Offers one run of numbered messages. */
  private static void offerMessages(Inbox inbox, int firstNumber, int count) {
    byte[] padding = new byte[300_000];
    ByteWriter run = new ByteWriter();
    for (int number = firstNumber; number < firstNumber + count; number++) {
      run.writeInt(Integer.BYTES + padding.length).writeInt(number).writeRaw(padding);
    }
    assertThat(inbox.offer(0, 1, run.array(), 0, run.size())).isTrue();
  }
}
