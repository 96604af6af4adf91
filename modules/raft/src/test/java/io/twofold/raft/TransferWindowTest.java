package io.twofold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

/** R132. */
class TransferWindowTest {
  private final TransferWindow window = new TransferWindow();

  @Test
  void windowFillsALongLinkAndKeepsItsQueueShort() {
    // The link carries a chunk in 6 ms, so 12 fit into its round trip.
    acknowledgeChunks(chunkCount -> Math.max(72, 6L * chunkCount));

    assertThat(window.getChunkCount()).isBetween(12, 14);
    assertThat(window.getPauseMs()).isZero();
  }

  @Test
  void senderPausesWhileOtherTrafficFillsTheQueue() {
    acknowledgeChunks(_ -> 3);
    acknowledgeChunks(_ -> 40);
    assertThat(window.getChunkCount()).isEqualTo(1);
    assertThat(window.getPauseMs()).isEqualTo(120);

    acknowledgeChunks(_ -> 3);
    assertThat(window.getPauseMs()).isZero();
  }

  @Test
  void smallChunkDoesNotMakeASlowLinkSeemCongested() {
    window.onAcknowledged(100, 1);
    acknowledgeChunks(chunkCount -> 60L * chunkCount);
    window.onAcknowledged(100, 1);
    acknowledgeChunks(chunkCount -> 60L * chunkCount);

    assertThat(window.getPauseMs()).isZero();
  }

  private void acknowledgeChunks(IntToLongFunction durationMs) {
    for (int index = 0; index < 1_000; index++) {
      window.onAcknowledged(768 << 10, durationMs.applyAsLong(window.getChunkCount()));
    }
  }
}
