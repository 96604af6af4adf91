package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.cli.MachineLoadSampler.CpuTicks;
import org.junit.jupiter.api.Test;

class MachineLoadSamplerTest {
  @Test
  void stealFractionCoversTheIntervalAndCountsNoGuestTickTwice() {
    CpuTicks earlier = CpuTicks.parse("cpu  100 0 50 900 5 0 5 40 70 0");
    CpuTicks later = CpuTicks.parse("cpu  200 0 80 910 10 0 10 90 160 0");

    assertThat(later.computeStealFractionSince(earlier)).isEqualTo(0.25);
    assertThat(later.computeStealFractionSince(later)).isZero();
  }
}
