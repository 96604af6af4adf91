package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.Outline;
import io.twofold.mongodb.bson.BsonMapping;
import io.twofold.mongodb.bson.BsonToJson;
import io.twofold.mongodb.bson.JsonToBson;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonDateTime;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt64;
import org.bson.BsonJavaScriptWithScope;
import org.bson.BsonRegularExpression;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.types.Decimal128;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BsonMappingTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"$date":"2027-01-08T05:00:00.120Z"}     | DATE_TIME  |
          {"$date":"2027-01-08T05:00:00.000Z"}     | DATE_TIME  | {"$date":"2027-01-08T05:00:00Z"}
          {"$date":"2027-01-08t06:30:00.1+0130"}   | DATE_TIME  | {"$date":"2027-01-08T05:00:00.100Z"}
          {"$date":"1969-12-31T23:59:59Z"}         | DATE_TIME  | {"$date":{"$numberLong":"-1000"}}
          {"$date":"2027-02-30T05:00:00Z"}         | DOCUMENT   | {"$\\u0064ate":"2027-02-30T05:00:00Z"}
          {"$date":"+999999999-01-01T00:00:00Z"}   | DOCUMENT   | {"$\\u0064ate":"+999999999-01-01T00:00:00Z"}
          {"$oid":"65A1B2C3D4E5F60718293A4B"}      | OBJECT_ID  | {"$oid":"65a1b2c3d4e5f60718293a4b"}
          {"$binary":{"subType":"0","base64":""}}  | BINARY     | {"$binary":{"base64":"","subType":"00"}}
          {"$type":"8a","$binary":"AP8="}          | BINARY     | {"$binary":{"base64":"AP8=","subType":"8A"}}
          {"$uuid":"00000000-0000-0000-0000-000000000001"} | BINARY | {"$binary":{"base64":"AAAAAAAAAAAAAAAAAAAAAQ==","subType":"04"}}
          {"$binary":{"base64":"AP8=","subType":"03"}} | DOCUMENT |
          {"$binary":{"base64":"AP8=","subType":"04"}} | DOCUMENT |
          {"$numberDecimal":"12.34"}               | DECIMAL128 |
          {"$numberDecimal":"12.50"}               | DECIMAL128 | 12.50
          {"$numberDecimal":"-Inf"}                | DECIMAL128 | {"$numberDecimal":"-Infinity"}
          {"$numberDecimal":"-0E+99999"}           | DECIMAL128 | -0E+6111
          {"$numberDecimal":"1E+6145"}             | DOCUMENT   |
          {"$numberDouble":"1"}                    | DOUBLE     | 1.0
          {"$numberDouble":"1e999999999"}          | DOCUMENT   |
          {"$numberInt":"2147483648"}              | DOCUMENT   |
          {"$numberLong":"1"}                      | INT64      |
          {"$regex":"^a","$options":"i"}           | DOCUMENT   |
          {"$timestamp":{"t":4294967296,"i":0}}    | DOCUMENT   |
          1E+6144                                  | DECIMAL128 | 1.000000000000000000000000000000000E+6144
          12345678901234567e0                      | INT64      | 12345678901234567
          """)
  void spellingHasItsType(String json, String typeName, String normalized) {
    BsonValue value = parse(json);

    assertThat(value.getBsonType().name()).isEqualTo(typeName);
    assertThat(BsonToJson.format(value)).isEqualTo(normalized == null ? json : normalized);
    assertThat(parse(BsonToJson.format(value))).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [{"$numberLong":"1"}]      | [1.0]                               | true
          {"$numberDecimal":"12.34"} | 12.340                              | true
          {"$date":120}              | {"$date":"1970-01-01T00:00:00.12Z"} | true
          {"$date":120}              | 120                                 | false
          {"$numberLong":"1"}        | 2                                   | false
          1e7000                     | 1                                   | false
          """)
  void checkComparesValuesWhateverTheirSpelling(String left, String right, boolean expected) {
    assertThat(BsonMapping.INSTANCE.areEqual(left.getBytes(UTF_8), right.getBytes(UTF_8)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"$date":1}                | /x          | true
          {"a":{"$date":1}}          | /a/$date    | true
          {"a/b":[0,{"$date":1}]}    | /a~1b/1/x/y | true
          {"":{"$date":1}}           | //          | true
          {"$oid":0,"a":{"$date":1}} | /a/x        | true
          {"a":{"$date":1}}          | /a          | false
          {"a":{"$date":1}}          | /b/x        | false
          {"a":{"$date":1,"b":1}}    | /a/x        | false
          {"a":1}                    | /a/x/y      | false
          """)
  void editIsRefusedOnlyInsideATypedValue(String body, String path, boolean isRefused) {
    Draft draft = new Draft(Outline.ABSENT);
    draft.tryApply(new Edit.Replace(body.getBytes(UTF_8)));
    Edit edit = new Edit.Assign(path, "1".getBytes(UTF_8));

    if (isRefused) {
      assertThatThrownBy(() -> BsonMapping.INSTANCE.validateEdit(edit, draft))
          .hasMessageContaining("leads into a value of the BSON type");
    } else {
      assertThat(BsonMapping.INSTANCE.validateEdit(edit, draft)).isTrue();
    }
  }

  /** One lookup from the root for each level and type name allocates megabytes. */
  @Test
  void validationOfADeepPathTraversesItOnce() {
    Draft draft = new Draft(Outline.ABSENT);
    Edit edit = new Edit.Assign("/a".repeat(100), "1".getBytes(UTF_8));
    draft.tryApply(edit);
    BsonMapping.INSTANCE.validateEdit(edit, draft);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(BsonMapping.INSTANCE.validateEdit(edit, draft)).isTrue();

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(500_000);
  }

  /** A later member of a write group can remove the name before the body is encoded. */
  @ParameterizedTest
  @ValueSource(strings = {"/x/a\0b", "/a\0b/x"})
  void editThatCreatesAnUnstorableNameIsRefused(String path) {
    byte[] value = "1".getBytes(UTF_8);
    Draft draft = new Draft(Outline.ABSENT, Integer.MAX_VALUE);

    for (Edit edit : List.of(new Edit.Assign(path, value), new Edit.Append(path, value))) {
      assertThatThrownBy(() -> BsonMapping.INSTANCE.validateEdit(edit, draft))
          .isInstanceOf(EditException.class)
          .hasMessageContaining("U+0000");
    }
    assertThat(BsonMapping.INSTANCE.validateEdit(new Edit.Unset(path), draft)).isTrue();
  }

  @Test
  void numberIsStoredExactlyIfADecimalHasItsValueAndIsOtherwiseRefused() {
    for (int index = 0; index < 20_000; index++) {
      String text = generateNumber();
      BigDecimal expected = new BigDecimal(text).stripTrailingZeros();
      boolean fitsDecimal =
          expected.precision() <= 34
              && expected.scale() <= 6176
              && expected.precision() - expected.scale() <= 6145;
      BsonValue value;
      try {
        value = parse(text);
      } catch (EditException _) {
        assertThat(fitsDecimal).as(text).isFalse();
        continue;
      }
      assertThat(new BigDecimal(BsonToJson.format(value))).as(text).isEqualByComparingTo(expected);
      assertThat(parse(BsonToJson.format(value))).as(text).isEqualTo(value);
    }
  }

  @Test
  void objectInTheFormOfAWrapperKeepsItsTypeAtAnyOffsetOfALongText() {
    List<BsonValue> values =
        List.of(
            new BsonDocument("$numberInt", new BsonString("5")),
            new BsonDocument("$date", new BsonInt64(5)),
            new BsonDocument("$date", new BsonDocument("$numberLong", new BsonString("5"))),
            new BsonDocument("$type", new BsonString("00")).append("$binary", new BsonString("")),
            new BsonJavaScriptWithScope("x", new BsonDocument("$numberInt", new BsonString("5"))),
            new BsonDateTime(-1),
            new BsonInt64(5));
    BsonArray array =
        new BsonArray(random.ints(50_000, 0, values.size()).mapToObj(values::get).toList());

    assertThat(parse(BsonToJson.format(array)).equals(array)).isTrue();
  }

  @Test
  void recordOfNestedWrapperNamesKeepsItsBytesThroughText() {
    for (int index = 0; index < 20_000; index++) {
      BsonDocument body = new BsonDocument("a", generateValue(4));
      byte[] fields = RecordFormat.toBytes(body);

      byte[] text = RecordFormat.decodeRecord(new RawBsonDocument(fields)).text();

      assertThat(new String(text, UTF_8)).isEqualTo(BsonToJson.format(body));
      assertThat(BsonMapping.INSTANCE.normalize(text)).isEqualTo(text);
      MongoPatch patch = MongoPatch.encode(List.of(new Edit.Replace(text)), 0, null);
      assertThat(((MongoPatch.Replacement) patch).fields()).as("%s", body).isEqualTo(fields);
    }
  }

  @Test
  void wrapperWhoseWholeNameIsEscapedHasItsType() {
    assertThat(parse("{\"\\u0024\\u0064\\u0061\\u0074\\u0065\":5}").isDateTime()).isTrue();
  }

  @Test
  void storedNumberKeepsItsBitsThroughText() {
    for (int index = 0; index < 20_000; index++) {
      BigDecimal decimal =
          BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(-5, 30));
      for (BsonValue value :
          List.of(
              new BsonDouble(Double.longBitsToDouble(random.nextLong())),
              new BsonDouble(decimal.doubleValue()),
              new BsonDecimal128(new Decimal128(decimal)))) {
        assertThat(parse(BsonToJson.format(value))).isEqualTo(value);
      }
    }
  }

  /** Favors objects that have, or almost have, the form of a wrapper. */
  private BsonValue generateValue(int depth) {
    List<BsonValue> scalars =
        List.of(
            new BsonString("04"),
            new BsonString("1234"),
            new BsonInt64(1),
            new BsonDateTime(-1),
            new BsonBinary((byte) 4, new byte[2]),
            new BsonRegularExpression("x", "1"),
            new BsonTimestamp(-1, 1));
    return switch (depth == 0 ? 0 : random.nextInt(8)) {
      case 0, 1, 2 -> scalars.get(random.nextInt(scalars.size()));
      case 3 -> new BsonArray(List.of(generateValue(depth - 1), generateValue(depth - 1)));
      case 4 -> new BsonJavaScriptWithScope("x", generateObject(depth));
      default -> generateObject(depth);
    };
  }

  private BsonDocument generateObject(int depth) {
    String[] shapes =
        "|$code $scope|$scope $code|$scope $code a|$binary|$type $binary|base64 subType|$timestamp|t i|$date|$numberLong|$regularExpression|pattern options|a b c"
            .split("\\|", -1);
    BsonDocument object = new BsonDocument();
    for (String name : shapes[random.nextInt(shapes.length)].split(" ", -1)) {
      object.put(name, generateValue(depth - 1));
    }
    return object;
  }

  /** Favors the bounds of a decimal's digits and of the exponents of doubles and decimals. */
  private String generateNumber() {
    StringBuilder text = new StringBuilder(random.nextBoolean() ? "-" : "");
    int digitsStart = text.length();
    text.append(random.nextInt(1, 10));
    random.ints(random.nextLong(3) * random.nextInt(19), 0, 10).forEach(text::append);
    text.append("0".repeat(random.nextInt(3) * random.nextInt(20)));
    int point = random.nextInt(digitsStart + 1, 2 * text.length());
    if (point < text.length()) {
      text.insert(point, '.');
    }
    int exponent = List.of(0, 308, -324, 6111, -6176).get(random.nextInt(5));
    return text + (random.nextInt(5) == 0 ? "" : "E" + (exponent + random.nextInt(-40, 40)));
  }

  private static BsonValue parse(String json) {
    return JsonToBson.parse(json.getBytes(UTF_8));
  }
}
