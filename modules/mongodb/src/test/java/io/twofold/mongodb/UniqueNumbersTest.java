package io.twofold.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R194: of two numbers that only MongoDB equates, a unique path admits one. */
class UniqueNumbersTest {
  @ParameterizedTest
  @CsvSource({
    "$numberLong, 1152921504606846976, true",
    "$numberDecimal, 1152921504606846976, true",
    "$numberDouble, 1152921504606846976, false",
    "$numberDouble, 9.313225746154785E-10, true",
    "$numberDecimal, 9.31322574615478515625E-10, false",
    "$numberDouble, 1700000000.123, true",
    "$numberDouble, 1e18, true",
    "$numberDecimal, 0.10, true",
    "$numberDecimal, 0.50, true",
    "$numberDecimal, -0, true",
    "$numberDecimal, 1E+400, true",
    "$numberDouble, NaN, false"
  })
  void admitsOnlyNumbersThatBothCompareAlike(String type, String text, boolean isAdmitted) {
    BsonDocument document = BsonDocument.parse("{n: {%s: '%s'}}".formatted(type, text));

    assertThat(StructureRules.isScalar(document.get("n"))).isEqualTo(isAdmitted);
  }
}
