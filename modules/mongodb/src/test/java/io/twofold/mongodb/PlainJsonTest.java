package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.mongodb.bson.BsonToJson;
import io.twofold.mongodb.bson.JsonToBson;
import io.twofold.mongodb.bson.PlainJson;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the fast path with the general one. */
class PlainJsonTest {
  private static final List<String> NAMES =
      List.of("a", "b", "id", "0", "x y", "a$", "e", "$date", "_id", "a.b", "", "é", "\\u0000");
  private static final List<String> SCALARS =
      List.of(
          "true",
          "false",
          "null",
          "1e5",
          "1.5E-3",
          "2147483647",
          "2147483648",
          "-2147483648",
          "-2147483649",
          "\"\"",
          "\"$a.b:/<~\"",
          "\"1e5\"",
          "\"\\\"\"",
          "\"é\"",
          "\"\u007f\"");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void plainValueKeepsItsSpellingAndGetsTheSameEncoding() {
    int plainCount = 0;
    for (int round = 0; round < 100_000; round++) {
      String json = drawValue(2);
      byte[] text = json.getBytes(UTF_8);
      if (!PlainJson.isPlain(text)) {
        continue;
      }
      plainCount++;
      assertThat(BsonToJson.formatStream(sink -> JsonToBson.streamValue(text, sink), text.length))
          .as(json)
          .isEqualTo(text);
      FieldEncoder array = new FieldEncoder("$each", 0);
      JsonToBson.streamValue(("[" + json + "," + json + "]").getBytes(UTF_8), array);
      assertThat(array.hasOnlyPlainNames()).isTrue();
      assertThat(PlainJson.encodeArrayField("$each", List.of(text, text), 0))
          .as(json)
          .isEqualTo(array.finishDocument());
      if (json.startsWith("{")) {
        FieldEncoder object = new FieldEncoder(RecordFormat.VALUE, 0);
        JsonToBson.streamValue(text, object);
        assertThat(PlainJson.encodeObject(text)).as(json).isEqualTo(object.finishDocument());
      }
    }
    assertThat(plainCount).isBetween(30_000, 90_000);
  }

  private String drawValue(int depth) {
    return switch (random.nextInt(depth == 0 ? 4 : 6)) {
      case 0 -> SCALARS.get(random.nextInt(SCALARS.size()));
      case 1, 2, 3 -> drawNumber();
      case 4 ->
          IntStream.range(0, random.nextInt(3))
              .mapToObj(_ -> drawValue(depth - 1))
              .collect(joining(",", "[", "]"));
      default ->
          random
              .ints(random.nextInt(3), 0, NAMES.size())
              .mapToObj(index -> "\"" + NAMES.get(index) + "\":" + drawValue(depth - 1))
              .collect(joining(",", "{", "}"));
    };
  }

  private String drawNumber() {
    return (random.nextBoolean() ? "-" : "")
        + (random.nextInt(3) == 0 ? "0" : random.nextInt(1, 10) + drawDigits(random.nextInt(14)))
        + (random.nextInt(4) == 0
            ? ""
            : "." + drawDigits(random.nextInt(1, 1 + random.nextInt(1, 14))));
  }

  private String drawDigits(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> String.valueOf(random.nextBoolean() ? 0 : random.nextInt(10)))
        .collect(joining());
  }
}
