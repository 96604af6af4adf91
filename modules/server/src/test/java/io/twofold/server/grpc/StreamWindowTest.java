package io.twofold.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamWindowTest {
  private static final int DURATION_MS = 20_000;
  private static final int REFUSAL_WAIT_MS = 150;
  private static final int SETTLED_MS = DURATION_MS / 2;

  /** A client with an endless backlog sends whatever the limit allows, in steps of 1 ms. */
  @ParameterizedTest
  @CsvSource({"2, 1", "20, 1", "150, 1", "150, 10", "20, 100"})
  void keepsASaturatedNodeBusyWithAShortQueue(int startsPerMs, int roundTripMs) {
    StreamWindow window = new StreamWindow();
    Queue<Integer> arrivalTimesMs = new ArrayDeque<>();
    long[] limitsByArrivalMs = new long[DURATION_MS + roundTripMs];
    Arrays.fill(limitsByArrivalMs, window.takeLimit());
    long receivedCount = 0;
    int startedCount = 0;
    int maxWaitMs = 0;
    for (int nowMs = 0; nowMs < DURATION_MS; nowMs++) {
      for (; receivedCount < limitsByArrivalMs[nowMs]; receivedCount++) {
        window.onQueued();
        arrivalTimesMs.add(nowMs);
      }
      for (int count = 0; count < startsPerMs && !arrivalTimesMs.isEmpty(); ) {
        int waitedMs = nowMs - arrivalTimesMs.remove();
        window.onDequeued(waitedMs * 1_000_000L);
        count += waitedMs < REFUSAL_WAIT_MS ? 1 : 0;
        if (nowMs >= SETTLED_MS) {
          startedCount++;
          maxWaitMs = Math.max(maxWaitMs, waitedMs);
        }
      }
      limitsByArrivalMs[nowMs + roundTripMs] =
          window.isUpdateDue() ? window.takeLimit() : limitsByArrivalMs[nowMs + roundTripMs - 1];
    }

    assertThat(maxWaitMs).isLessThan(REFUSAL_WAIT_MS);
    assertThat(startedCount).isGreaterThan(startsPerMs * SETTLED_MS * 9 / 10);
  }
}
