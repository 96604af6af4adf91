package io.twofold.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Limits;
import org.junit.jupiter.api.Test;

final class ResendTimerTest {
  @Test
  void resendsLargestRequestWithinHalfOfDefaultTimeout() {
    assertThat(new ResendTimer(0, Limits.MAX_REQUEST_BYTES).getDelayMs())
        .isLessThan(Limits.DEFAULT_TIMEOUT_MS / 2);
  }
}
