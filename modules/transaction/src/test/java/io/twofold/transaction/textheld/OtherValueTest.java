package io.twofold.transaction.textheld;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SqlTraits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OtherValueTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numeric(24,2)          | 1.2345        | 1.23           | true
          numeric(24,2)          | 1.5           | 1.50           | false
          interval               | 1 year 3 mons | 1 year         | true
          interval               | 90 minutes    | 01:30:00       | false
          time without time zone | 10:00:00.6    | 10:00:01       | true
          time without time zone | 10:00         | 10:00:00       | false
          time with time zone    | 10:00:00.6+02 | 10:00:01+02    | true
          numeric[]              | {1,NULL,1.25} | {1.0,NULL,1.3} | true
          numeric[]              | { 1.5,NULL}   | {1.50,NULL}    | false
          real[]                 | {16777217}    | {1.6777216e+07} | true
          real[]                 | {16777216}    | {1.6777216e+07} | false
          interval[]             | {"1 day 01:00:00"} | {"1 day"} | true
          name                   | abc           | ab             | true
          jsonb                  | {"a":1e0}     | {"a": 1}       | false
          pg_catalog.inet        | 10.0.0.2/32   | 10.0.0.2       | false
          inet                   | 10.0.0.2      | 10.0.0.2/32    | false
          int4range              | [1,5]         | [1,6)          | false
          """)
  void roundingIsToldFromAnotherSpelling(
      String typeName, String given, String stored, boolean isOtherValue) {
    Column column =
        Column.of("column", ColumnType.STRING).withTraits(SqlTraits.NONE.withType(typeName));

    assertThat(requireNonNull(TextHeldType.findType(column)).isOtherValue(given, stored))
        .isEqualTo(isOtherValue);
  }
}
