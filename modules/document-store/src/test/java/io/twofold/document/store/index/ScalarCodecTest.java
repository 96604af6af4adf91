package io.twofold.document.store.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.json.JsonTree;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.TableIndexes;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScalarCodecTest {
  /** Ascending values, each in all of its spellings. */
  private static final List<List<String>> VALUES =
      List.of(
          List.of("null"),
          List.of("false"),
          List.of("true"),
          List.of("-1e999999999999"),
          List.of("-1e101"),
          List.of("-10.5"),
          List.of("-10", "-1E+1", "{\"$numberLong\":\"-10\"}"),
          List.of("-1e-200"),
          List.of("0", "-0.0", "0e7"),
          List.of("1e-300"),
          List.of("1e-103"),
          List.of("0.012", "12e-3", "{\"$numberDecimal\":\"0.0120\"}"),
          List.of("9007199254740992"),
          List.of("9007199254740993"),
          List.of("1e99"),
          List.of("1e100"),
          List.of("1e300"),
          List.of("\"\""),
          List.of("\"\\u0000\""),
          List.of("\"a\"", "\"\\u0061\""),
          List.of("\"a\\u0000\""),
          List.of("\"é\""),
          List.of("\"\\ud800\""),
          List.of("\"\\uffff\""),
          List.of("\"😀\"", "\"\\ud83d\\ude00\""),
          List.of("{\"$binary\":{\"base64\":\"AA==\",\"subType\":\"00\"}}"),
          List.of(
              "{\"$oid\":\"0a0000000000000000000000\"}", "{\"$oid\":\"0A0000000000000000000000\"}"),
          List.of(
              "{\"$date\":{\"$numberLong\":\"-1\"}}", "{\"$date\":\"1969-12-31T23:59:59.999Z\"}"),
          List.of(
              "{\"$date\":\"1970-01-01T00:00:01Z\"}",
              "{\"$date\":1000}",
              "{\"$date\":\"1970-01-01T01:00:01+01:00\"}"),
          List.of("{\"$date\":\"1970-01-01T00:00:01.120Z\"}"));

  @Test
  void encodingsHaveTheOrderOfTheirValues() {
    assertThat(VALUES)
        .map(spellings -> new ByteKey(encodeValues(spellings.getFirst()).toByteArray()))
        .isSorted()
        .doesNotHaveDuplicates();
    for (List<String> spellings : VALUES) {
      byte[] expected = encodeValues(spellings.getFirst()).toByteArray();
      assertThat(expected).doesNotContain(0x00, 0xFF);
      assertThat(spellings)
          .allSatisfy(
              json -> assertThat(encodeValues(json).toByteArray()).as(json).isEqualTo(expected));
    }
  }

  @Test
  void findsANullOnlyWhereThereIsOne() {
    for (List<String> spellings : VALUES.subList(1, VALUES.size())) {
      assertThat(ScalarCodec.containsNull(encodeValues(spellings.getFirst(), "\"\\u000e\"")))
          .isFalse();
      assertThat(ScalarCodec.containsNull(encodeValues(spellings.getFirst(), "null"))).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[]",
        "{}",
        "{\"a\":1}",
        "{\"$oid\":1}",
        "{\"$date\":\"x\"}",
        "{\"$numberDouble\":\"NaN\"}",
        "{\"$oid\":\"a\",\"b\":1}"
      })
  void containerIsNoScalar(String json) {
    assertThat(ScalarCodec.tryEncodeScalar(json.getBytes(UTF_8), new ByteWriter())).isFalse();
  }

  @Test
  void pathDoesNotEnterAnArray() {
    DocumentIndex index =
        new DocumentIndex(
            1,
            new TableIndexes.Index(
                0, "i", List.of("/a/0"), false, null, TableIndexes.Phase.BUILDING));
    ByteKey key = DocumentKeys.encode(1, "k");

    assertThat(index.getReadPath()).isEqualTo("/a");
    assertThat(index.findEntry(key, new JsonTree("{\"a\":[1]}".getBytes(UTF_8)))).isNull();
    assertThat(
            EntryKeys.toDocumentKey(
                index.findEntry(key, new JsonTree("{\"a\":{\"0\":1}}".getBytes(UTF_8))).bytes()))
        .isEqualTo(key);
  }

  private static ByteWriter encodeValues(String... values) {
    ByteWriter writer = new ByteWriter();
    for (String json : values) {
      assertThat(ScalarCodec.tryEncodeScalar(json.getBytes(UTF_8), writer)).as(json).isTrue();
    }
    return writer;
  }
}
