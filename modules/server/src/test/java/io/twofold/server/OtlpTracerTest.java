package io.twofold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.twofold.server.trace.OtlpTracer;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.SetSystemProperty;

/** No span is recorded, so nothing is sent. */
class OtlpTracerTest {
  @ParameterizedTest
  @CsvSource({
    "otel.exporter.otlp.headers, 'Authorization=Basic secret\nsecret', OTEL_EXPORTER_OTLP_HEADERS",
    "otel.exporter.otlp.headers, 'Authorization=secret%0Asecret', OTEL_EXPORTER_OTLP_HEADERS",
    "otel.exporter.otlp.traces.headers, 'Basic secret', OTEL_EXPORTER_OTLP_TRACES_HEADERS",
    "otel.exporter.otlp.endpoint, 'user:secret@127.0.0.1:4318', OTEL_EXPORTER_OTLP_ENDPOINT",
    "otel.exporter.otlp.endpoint, 'http://127.0.0.1:4318/?key=secret', OTEL_EXPORTER_OTLP_ENDPOINT",
    "otel.exporter.otlp.traces.endpoint, 'http://127.0.0.1:4318/#secret', OTEL_EXPORTER_OTLP_TRACES_ENDPOINT",
    "otel.exporter.otlp.protocol, grpc, OTEL_EXPORTER_OTLP_PROTOCOL"
  })
  void invalidVariableIsNamedWithoutItsValue(String property, String value, String variable) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> OtlpTracer.start("node", Map.of(property, value)).close())
        .withMessageContaining(variable)
        .satisfies(failure -> assertThat(failure).hasNoCause().message().doesNotContain("secret"));
  }

  @Test
  @SetSystemProperty(key = "otel.propagators", value = "tracecontext,b3")
  void propagatorsOfOtherApplicationsAreIgnored() {
    assertThatCode(() -> OtlpTracer.start("node", Map.of()).close()).doesNotThrowAnyException();
  }
}
