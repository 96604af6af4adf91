package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonValidator;
import io.twofold.document.store.index.ScalarCodec;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.bson.BsonMapping;
import io.twofold.mongodb.bson.JsonToBson;
import io.twofold.runtime.ByteWriter;
import java.util.List;
import java.util.SplittableRandom;
import org.bson.BsonString;
import org.bson.RawBsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No valid JSON value fails a conversion, a comparison or an index key unexpectedly (R27). */
final class ExtremeValuesTest {
  private static final List<String> MANTISSAS =
      List.of(
          "0",
          "0.0",
          "1",
          "1.0",
          "9.99",
          "0.000001",
          "2147483648",
          "9223372036854775807",
          "9223372036854775808",
          "4.9",
          "1.7976931348623157",
          "9".repeat(34),
          "9".repeat(35),
          "1" + "0".repeat(380),
          "0." + "0".repeat(390) + "1",
          "7".repeat(12_000));
  private static final List<String> EXPONENTS =
      List.of(
          "0",
          "1",
          "21",
          "100",
          "101",
          "308",
          "309",
          "324",
          "6111",
          "6144",
          "6145",
          "6176",
          "6177",
          "999999999",
          "2147483646",
          "2147483647",
          "2147483648",
          "2147483649",
          "4294967296",
          "99999999999999999");
  private static final List<String> TEXTS =
      List.of(
          "",
          " ",
          "-",
          "+1",
          ".5",
          "1.",
          "1e",
          "NaN",
          "-NaN",
          "+inf",
          "-Infinity",
          "0x1p3",
          "1d",
          "٣",
          "\\u0000",
          "\\ud800",
          "\\udc00x",
          "\uD83D\uDE00",
          "00",
          "7",
          "8a",
          "ff",
          "-1",
          "AQ",
          "AQ==",
          "=",
          "0123456789abcdefABCDEF01",
          "00112233-4455-6677-8899-aabbccddeeff",
          "2027-01-08T05:00:00Z",
          "2027-01-08t05:00:00.120+18",
          "0000-01-01T00:00:00+18:00",
          "+999999999-12-31T23:59:59.999-18:00",
          "-999999999-01-01T00:00:00.000000001+18:00",
          "2027-02-30T24:00:60Z",
          "1e99999999999999999999");
  private static final List<String> NAMES =
      List.of(
          "a",
          "",
          "0",
          "a.b",
          "_id",
          "_twofold",
          "_twofold_value",
          "\\u0000",
          "$",
          "$binary",
          "$code",
          "$date",
          "$dbPointer",
          "$maxKey",
          "$minKey",
          "$numberDecimal",
          "$numberDouble",
          "$numberInt",
          "$numberLong",
          "$oid",
          "$regularExpression",
          "$symbol",
          "$timestamp",
          "$undefined",
          "$uuid",
          "$type",
          "$scope",
          "$ref",
          "$id",
          "base64",
          "subType",
          "t",
          "i",
          "pattern",
          "options",
          "$\\u0064ate",
          "$b\\u0069nary");
  private static final List<String> PAIRS =
      List.of(
          "{\"$binary\":{\"base64\":%s,\"subType\":%s}}",
          "{\"$binary\":%s,\"$type\":%s}",
          "{\"$timestamp\":{\"t\":%s,\"i\":%s}}",
          "{\"$regularExpression\":{\"pattern\":%s,\"options\":%s}}",
          "{\"$code\":%s,\"$scope\":%s}",
          "{\"$dbPointer\":{\"$ref\":%s,\"$id\":{\"$oid\":%s}}}",
          "{\"a\":%s,\"b\":%s}",
          "[%s,%s]");

  private SplittableRandom random;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void valueIsStoredAsItIsReadBackOrIsRefused(long seed) {
    random = new SplittableRandom(seed);
    int storedCount = 0;
    byte[] previous = "0".getBytes(UTF_8);
    int valueCount = Integer.getInteger("value_count", 10_000);
    for (int index = 0; index < valueCount; index++) {
      String json = generateValue(3);
      byte[] text = json.getBytes(UTF_8);
      try {
        JsonValidator.validate(text, 0, text.length, 0, new ByteWriter());
      } catch (TwofoldException _) {
        continue;
      }
      try {
        storedCount += checkValue(text, previous) ? 1 : 0;
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("value %.500s".formatted(json), e);
      }
      previous = text;
    }
    assertThat(storedCount).isBetween(valueCount / 5, valueCount * 9 / 10);
  }

  /** Returns whether MongoDB can store the value. */
  private static boolean checkValue(byte[] text, byte[] other) {
    BsonMapping mapping = BsonMapping.INSTANCE;
    ScalarCodec.tryEncodeScalar(text, new ByteWriter());
    assertThat(mapping.areEqual(text, other)).isEqualTo(mapping.areEqual(other, text));
    byte[] stored;
    try {
      stored = mapping.normalize(text);
    } catch (EditException _) {
      return false;
    }
    assertThat(mapping.normalize(stored)).isEqualTo(stored);
    assertThat(mapping.areEqual(text, stored)).isTrue();
    ScalarCodec.tryEncodeScalar(stored, new ByteWriter());
    MongoPatch.encode(List.of(new Edit.Append("/a", stored)), 100, null);
    byte[] fields =
        ((MongoPatch.Replacement) MongoPatch.encode(List.of(new Edit.Replace(stored)), 0, null))
            .fields();
    IndexKeySummary.summarizeFields(new RawBsonDocument(fields), _ -> true, true);
    StructureRules.isScalar(JsonToBson.parse(stored));
    RawBsonDocument record =
        RecordFormat.encodeRecord(new BsonString("k"), RecordFormat.encodeMetadata(2, 1), fields);
    assertThat(RecordFormat.decodeRecord(record).text()).isEqualTo(stored);
    return true;
  }

  private String generateValue(int depth) {
    return switch (random.nextInt(depth == 0 ? 4 : 10)) {
      case 0 -> generateNumber();
      case 1 -> '"' + generateNumber() + '"';
      case 2 -> '"' + drawElement(TEXTS) + '"';
      case 3 -> drawElement(List.of("null", "true", "{}", "[]", "1", "4294967295"));
      case 4, 5 ->
          drawElement(PAIRS)
              .formatted(
                  generateValue(random.nextInt(depth)), generateValue(random.nextInt(depth)));
      default -> "{\"%s\":%s}".formatted(drawElement(NAMES), generateValue(random.nextInt(depth)));
    };
  }

  private String generateNumber() {
    return (random.nextBoolean() ? "-" : "")
        + drawElement(MANTISSAS)
        + (random.nextInt(3) == 0
            ? ""
            : drawElement(List.of("e", "E+", "e-")) + drawElement(EXPONENTS));
  }

  private String drawElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
