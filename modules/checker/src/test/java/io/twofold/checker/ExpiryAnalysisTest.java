package io.twofold.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ExpiryAnalysisTest {
  @ParameterizedTest
  @CsvSource({
    "0,500,1000,true",
    "0,500,999,false",
    "1100,1500,9000,true",
    "1101,1500,9000,false",
    "0,2101,9000,false"
  })
  void allowsOnlyDeletionsOfRecordsThatExpiredUnderThePolicy(
      long recordTimeMs, long presentMs, long absentMs, boolean expectedAllowed) {
    ExpiryAnalysis analysis = new ExpiryAnalysis();
    analysis.beginChange(1_000, 0);
    analysis.acknowledgeChange(10);
    analysis.beginChange(ExpiryAnalysis.NEVER, 2_000);
    analysis.acknowledgeChange(2_100);

    assertThat(analysis.allowsDeletion(recordTimeMs, presentMs, absentMs))
        .isEqualTo(expectedAllowed);
  }
}
