package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only invalid UTF-8 and repeated names make a record undecodable. */
final class DecodingLossTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{text: 1}",
        "{a: [{b: 'text'}]}",
        "{a: /text/i}",
        "{a: {$symbol: 'text'}}",
        "{a: {$code: 'text'}}",
        "{a: {$code: 'text', $scope: {}}}",
        "{a: {$code: '', $scope: {b: 'text'}}, c: 1}",
        "{a: DBPointer('text', '000000000000000000000001')}",
        "{a: '\ufffd', b: {$minKey: 1}, c: 'text'}"
      })
  void invalidUtf8IsDetected(String json) {
    assertThat(RecordFormat.isDecodable(RawBsonDocument.parse(json))).isTrue();
    assertThat(RecordFormat.isDecodable(encodeAndReplace(json, "text", "t\u00e9xt"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{a: [{one: 1, two: 2}]}", "{a: {$code: '', $scope: {one: 1, two: 2}}}"})
  void repeatedNameIsDetected(String json) {
    assertThat(RecordFormat.isDecodable(encodeAndReplace(json, "two", "one"))).isFalse();
  }

  @Test
  void arrayWithNonSequentialIndexesIsDecodable() {
    assertThat(RecordFormat.isDecodable(encodeAndReplace("{a: [/x/]}", "0", "7"))).isTrue();
  }

  /** Encodes {@code json}, and replaces {@code text} with Latin-1 bytes of the same length. */
  static RawBsonDocument encodeAndReplace(String json, String text, String replacement) {
    String encoded = new String(RecordFormat.toBytes(BsonDocument.parse(json)), ISO_8859_1);
    return new RawBsonDocument(encoded.replace(text, replacement).getBytes(ISO_8859_1));
  }
}
