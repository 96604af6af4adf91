package io.twofold.server.json;

import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;
class JsonInputTest {
  @Test
  void byteOrderMarkIsIgnored() {
    JsonInput json = JsonInput.parse("file", "\uFEFF{\"value\": [\"é\"]}");

    assertThat(json.asObject().get("value").getSourceText()).isEqualTo("[\"é\"]");
  }
}
