package io.twofold.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CommitStreamTest {
  private final CommitStream stream = new CommitStream(0, 7);
  private final long firstNumber = stream.getNextNumber();

  @Test
  void acknowledgementsMayBeLostRepeatedAndReordered() {
    Random random = new Random(1);
    BitSet expected = new BitSet();
    for (int end = 10; end < 20_000; end += 2) {
      stream.takeNumbers((int) (firstNumber + end - stream.getNextNumber()));
      int start = random.nextInt(8) == 0 ? expected.nextClearBit(0) : end - 10 + random.nextInt(10);
      int count = random.nextInt(Math.min(8, end - start + 1));
      stream.acknowledge(firstNumber + start, count);
      expected.set(start, start + count);

      for (int offset = Math.max(0, end - 40); offset < end - 1; offset++) {
        int length = 1 + offset % 2;
        assertThat(stream.areAcknowledged(firstNumber + offset, length))
            .isEqualTo(expected.nextClearBit(offset) >= offset + length);
      }
    }
  }

  @Test
  void acknowledgementToAnotherTermMatchesNothing() {
    stream.takeNumbers(3);

    stream.acknowledge(new CommitStream(0, 6).getNextNumber(), 3);
    stream.acknowledge(new CommitStream(0, 8).getNextNumber(), 3);

    for (int offset = 0; offset < 4; offset++) {
      assertThat(stream.areAcknowledged(firstNumber + offset, 1)).isFalse();
    }
  }
}
