package io.twofold.server.json;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JsonInputTest {
  @Test
  void byteOrderMarkIsIgnored() {
    JsonInput json = JsonInput.parse("file", "\uFEFF{\"value\": [\"é\"]}");

    assertThat(json.asObject().get("value").getSourceText()).isEqualTo("[\"é\"]");
  }
}
