package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class InboxLimitTest {
  @Test
  void undrainedInboxTakesASmallPartOfTheHeap() {
    Inbox inbox = new Inbox(546L << 20);
    byte[] run = new byte[1 << 20];

    long acceptedCount =
        IntStream.range(0, 64).filter(_ -> inbox.offer(0, 1, run, 0, run.length)).count();

    assertThat(acceptedCount).isBetween(16L, 32L);
  }
}
