package io.twofold.transaction.textheld;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.IndexSortTypes;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored or imported column may hold any text, and each row must keep its index entry. */
class ContainerOrderTest {
  private static final List<String> FRAGMENTS =
      List.of(
          "{",
          "}",
          ",",
          "\"",
          "\\",
          "[",
          "]",
          "(",
          ")",
          ":",
          "=",
          ".",
          "-",
          " ",
          "\0",
          "0",
          "1",
          "-1",
          "1.0",
          "1e999",
          "a",
          "é",
          "NULL",
          "NaN",
          "empty",
          "infinity",
          "2020-01-01",
          " BC",
          "[1,1]",
          "(,)",
          "\"[1,1]\"",
          "[-9999999999:1]",
          "{1}",
          "\"\"");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "array of integer",
        "array of numeric",
        "array of timestamp",
        "array of text",
        "array of enum\0a\0\0numeric",
        "array of range of integer",
        "array of multirange of numeric",
        "range of numeric",
        "range of timestamp",
        "multirange of integer"
      })
  void anyTextHasAKeyOfBoundedSize(String sortType) {
    Function<String, SortKey> encoder = ContainerOrder.createEncoder(sortType);
    Random random = new Random(1);
    for (int iteration = 0; iteration < 5_000; iteration++) {
      String element =
          Stream.generate(() -> FRAGMENTS.get(random.nextInt(FRAGMENTS.size())))
              .limit(1 + random.nextInt(3))
              .collect(joining());
      int depth = random.nextInt(8);
      String list =
          (element + ",").repeat(random.nextBoolean() ? 0 : random.nextInt(500)) + element;
      String text = depth == 0 ? "[" + list + ",)" : "{".repeat(depth) + list + "}".repeat(depth);

      SortKey key = encoder.apply(text);

      assertThat(countEncodedBytes(key.order()))
          .as(text)
          .isLessThanOrEqualTo(2 * text.getBytes(UTF_8).length + 100);
      if (IndexSortTypes.hasNumericElements(sortType)) {
        assertThat(key.text()).hasSizeLessThanOrEqualTo(text.length());
      } else {
        assertThat(key.text()).isEqualTo(text);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          jsonb             | [ | 1,    | 1]
          jsonb             | [ | -1,   | 1]
          jsonb             | [ | 1e-999,| 1]
          jsonb             | [ | [],   | 1]
          jsonb             | [ | "",   | 1]
          array of jsonb    | { | 1,    | 1}
          array of float    | { | 1,    | 1}
          array of interval | { | 9year,| 1day}
          array of citext   | { | a,    | a}
          """)
  void keyWithoutItsTextHasAtMostFourTimesItsSize(
      String sortType, String start, String element, String end) {
    String text = start + element.repeat(100) + end;

    SortKey key = ContainerOrder.createEncoder(sortType).apply(text);

    assertThat(key.text()).isEmpty();
    assertThat(countEncodedBytes(key.order())).isLessThanOrEqualTo(4 * text.length());
  }

  /** A key has two bytes for U+0000. */
  private static int countEncodedBytes(String text) {
    return text.replace("\0", "00").getBytes(UTF_8).length;
  }
}
