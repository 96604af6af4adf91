package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StringDecoderTest {
  /** Stored fingerprints depend on the decoded units. */
  @Test
  void decodesEveryCodePoint() {
    int[] codePoints =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
            .toArray();
    String expected = new String(codePoints, 0, codePoints.length);
    byte[] text =
        ('"' + new String(JsonStringEncoder.getInstance().quoteAsString(expected)) + '"')
            .getBytes(UTF_8);

    assertThat(StringDecoder.decodeString(text, 0).compareTo(expected)).isZero();
    assertThat(StringDecoder.countUnits(text, 0)).isEqualTo(expected.length());
    assertThat(StringDecoder.computeHashCode(text, 0)).isEqualTo(expected.hashCode());
  }

  @ParameterizedTest
  @CsvSource({"\\ud83d\\uDE00😀, false", "\\ud83d, true", "\\ude00, true", "\\ud83d😀, true"})
  void findsUnpairedSurrogates(String content, boolean isUnpaired) {
    assertThat(StringDecoder.hasUnpairedSurrogate(('"' + content + '"').getBytes(UTF_8), 0))
        .isEqualTo(isUnpaired);
  }
}
