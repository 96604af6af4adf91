package io.twofold.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.twofold.server.json.JsonInput;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class LargeJsonInputTest {
  private static final List<String> VALUES =
      List.of("1", "-12.5e3", "true", "null", "\"é€😀\\n\"", "{\"😀\": [1,\r\n\"€\"]}", "[]");

  @Test
  void parsesBodyWithoutCopyingIt() {
    byte[] body = ("{\"value\":[\"€" + "x".repeat(4 << 20) + "\"]}").getBytes(UTF_8);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    JsonInput.parse("body", body); // Loads the classes.
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    JsonInput.parse("body", body);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(body.length / 4);
  }

  @Test
  void keepsSourceTextAcrossBufferBoundaries() {
    List<String> expected =
        new Random(1).ints(100_000, 0, VALUES.size()).mapToObj(VALUES::get).toList();
    String objects =
        expected.stream()
            .map(value -> "{\"é😀\":0,\"value\": " + value + "}")
            .collect(Collectors.joining(",", "[", "]"));

    assertThat(
            JsonInput.parse("body", expected.toString()).asList().stream()
                .map(JsonInput::getSourceText))
        .isEqualTo(expected);
    assertThat(
            JsonInput.parse("body", objects).asList().stream()
                .map(element -> element.asObject().get("value").getSourceText()))
        .isEqualTo(expected);
  }

  @Test
  void keepsSourceTextOfValueAtEndOfInput() {
    for (String value : VALUES) {
      for (int padding = 319_990; padding <= 320_001; padding++) {
        assertThat(JsonInput.parse("body", " ".repeat(padding) + value).getSourceText())
            .isEqualTo(value);
      }
    }
  }

  @Test
  void refusesInvalidUtf8() {
    for (int length : List.of(10, 1 << 20)) {
      for (int index : List.of(1, length, length + 1)) {
        byte[] body = ('"' + "x".repeat(length) + '"').getBytes(UTF_8);
        body[index] = (byte) 0xe2;

        assertThatThrownBy(() -> JsonInput.parse("body", body))
            .hasMessageContaining("body is not valid UTF-8");
      }
    }
  }
}
