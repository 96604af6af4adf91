package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ParsedJsonTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "123456789012345678901234567890123456789",
        "0.1000000000000000055511151231257827021181583404541015625",
        "-0.0",
        "1.50E+400",
        "\"a \\\" \\\\\"",
        "\"é 漢 😀 \\u0000 \\ud800\"",
        "{\"b\":[],\"a\":{\"\":null}}"
      })
  void keepsNumbersAndTextAsWritten(String json) {
    assertThat(new String(ParsedJson.parse(" \n" + json + "\t", 0).text(), UTF_8)).isEqualTo(json);
  }

  @Test
  void removesWhitespaceOutsideStrings() {
    byte[] text = ParsedJson.parse("{ \"a b\" : [ 1 , \"é ]\" ] }", 0).text();
    assertThat(new String(text, UTF_8)).isEqualTo("{\"a b\":[1,\"é ]\"]}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"a":1,"b":{"c":2,"d":3}} | { "b": {"d":3, "c":2}, "a": 1 } | true
          "A/é"                     | "\\u0041\\/\\u00e9"             | true
          {"\\u0061":1}             | {"a":1}                         | true
          1200                      | 1.20e3                          | true
          0.012                     | 12E-3                           | true
          -0.0                      | 0e5                             | true
          [1,2]                     | [2,1]                           | false
          [1,2]                     | [12]                            | false
          1                         | "1"                             | false
          1                         | -1                              | false
          101                       | 11                              | false
          9007199254740993          | 9007199254740992                | false
          {"a":[]}                  | {"a":{}}                        | false
          "\\ud800"                 | "?"                             | false
          """)
  void comparesByValue(String left, String right, boolean isEqual) {
    assertThat(ParsedJson.areEqual(left.getBytes(UTF_8), right.getBytes(UTF_8))).isEqualTo(isEqual);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{",
        "[1,]",
        "01",
        "1.",
        "NaN",
        "'a'",
        "1 2",
        "{} x",
        "\"\n\"",
        "\"\ud800\"",
        "\ufeff1",
        "{\"a\":1,\"a\":1}",
        "[{\"a\":1,\"b\":2,\"\\u0061\":3}]"
      })
  void refusesMalformedJsonAndDuplicateKeys(String json) {
    assertInvalid(() -> ParsedJson.parse(json, 0), ErrorCode.MALFORMED);
  }

  @Test
  void nestingLimitIncludesTheParents() {
    String json = "[".repeat(60) + "1" + "]".repeat(60);
    assertThat(ParsedJson.parse(json, 40).text()).hasSize(json.length());
    assertInvalid(() -> ParsedJson.parse(json, 41), ErrorCode.TOO_LARGE);
    assertInvalid(() -> ParsedJson.parse("1", 101), ErrorCode.TOO_LARGE);
    assertInvalid(() -> ParsedJson.parse("[".repeat(100_000), 0), ErrorCode.TOO_LARGE);
  }

  @Test
  void refusesAnOversizedValueOrExponent() {
    String json = '"' + "x".repeat(Limits.MAX_DOCUMENT_BYTES - 1) + '"';
    assertInvalid(() -> ParsedJson.parse(json, 0), ErrorCode.TOO_LARGE);
    assertInvalid(() -> ParsedJson.parse("1e" + "9".repeat(19), 0), ErrorCode.TOO_LARGE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "/a~", "/a~2", "/\ud800"})
  void refusesMalformedPointers(String path) {
    assertInvalid(() -> JsonPointers.validate(path), ErrorCode.MALFORMED);
  }

  private static void assertInvalid(Runnable call, ErrorCode code) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            TwofoldException.class,
            error -> {
              assertThat(error.getStatus()).isEqualTo(Status.INVALID);
              assertThat(error.getError().code()).isEqualTo(code);
            });
  }

  /** The expected bytes are from release 0.1.0, whose stored fingerprints depend on them. */
  @Test
  void canonicalFormIsStable() {
    String json =
        "{\"é\":[true,null,-0.0],\"b\":120.50e-3,\"\\uffff\":{\"ab\":\"😀\\n\",\"a\":-100}}";

    assertThat(HexFormat.of().formatHex(ParsedJson.parse(json, 0).canonicalForm()))
        .isEqualTo(
            "7b2201622b3132303565072201e9015b746e305d2201ffff037b2201612d316504220261622203bdb00380bc030a7d7d");
  }
}
