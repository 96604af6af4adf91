package io.twofold.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void randomRangesEndBelowPort16000() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 50; index++) {
      assertThat(Ports.findRandomFreeRange(random) + Ports.RANGE_LENGTH)
          .isLessThanOrEqualTo(16_000);
    }
  }
}
