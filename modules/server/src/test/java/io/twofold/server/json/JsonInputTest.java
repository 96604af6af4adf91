package io.twofold.server.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Value;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;

class JsonInputTest {
  @Test
  void parametersAreExact() {
    String longNumber = "0.1" + "0".repeat(200);
    JsonInput json =
        JsonInput.parse("parameters", "{\"zero\": -0.0, \"long\": " + longNumber + "}");

    assertThat(json.asParameters())
        .containsEntry("zero", Value.of(new BigDecimal("0.0")))
        .containsEntry("long", Value.of(new BigDecimal(longNumber)));
    assertThat(json.asColumns()).containsEntry("zero", Value.of(-0.0));
  }

  @Test
  void parameterThatIsNoDecimalIsRefused() {
    JsonInput json = JsonInput.parse("parameters", "{\"rate\": 1e-99999999999}");

    assertThatThrownBy(json::asParameters).hasMessageContaining("parameter rate");
  }

  @Test
  void byteOrderMarkIsIgnored() {
    JsonInput json = JsonInput.parse("file", "\uFEFF{\"value\": [\"é\"]}");

    assertThat(json.asObject().get("value").getSourceText()).isEqualTo("[\"é\"]");
  }
}
