package io.twofold.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TraceParentsTest {
  private static final String IDS = "0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331";

  @ParameterizedTest
  @ValueSource(strings = {"00-%s-01", "01-%s-01", "cc-%s-01-later-fields"})
  void laterVersionIsReadAsVersionZero(String format) {
    assertThat(TraceParents.selectSampled(format.formatted(IDS))).isEqualTo("00-" + IDS + "-01");
  }

  @ParameterizedTest
  @ValueSource(strings = {"00-%s-00", "00-%s-01-", "ff-%s-01", "01-%s-01.field", "1-%s-01"})
  void invalidOrUnsampledValueIsIgnored(String format) {
    assertThat(TraceParents.selectSampled(format.formatted(IDS))).isNull();
  }
}
