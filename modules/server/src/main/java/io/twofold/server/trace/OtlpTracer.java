package io.twofold.server.trace;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigurationException;
import io.opentelemetry.sdk.resources.Resource;
import io.twofold.api.wire.RequestView;
import io.twofold.coordinator.trace.Tracer;
import io.twofold.model.ErrorCode;
import io.twofold.model.Release;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends spans to an OpenTelemetry collector, through a bounded queue that drops the excess. */
public final class OtlpTracer implements Tracer, AutoCloseable {
  private final OpenTelemetrySdk sdk;
  private final io.opentelemetry.api.trace.Tracer tracer;

  private OtlpTracer(OpenTelemetrySdk sdk) {
    this.sdk = sdk;
    this.tracer = sdk.getTracer("twofold", Release.VERSION);
  }

  /**
   * Returns the tracer that the standard {@code OTEL_} variables configure, or null if they name no
   * endpoint.
   */
  public static @Nullable OtlpTracer startIfConfigured(String nodeName) {
    boolean hasEndpoint =
        Stream.of("OTEL_EXPORTER_OTLP_ENDPOINT", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT")
            .anyMatch(name -> !System.getenv().getOrDefault(name, "").isBlank());
    return hasEndpoint ? start(nodeName, Map.of()) : null;
  }

  /** Starts a tracer whose {@code overrides} replace the {@code OTEL_} variables. */
  public static OtlpTracer start(String nodeName, Map<String, String> overrides) {
    try {
      return new OtlpTracer(
          AutoConfiguredOpenTelemetrySdk.builder()
              .addPropertiesSupplier(
                  () -> Map.of("otel.exporter.otlp.protocol", ExporterSettings.PROTOCOL))
              .addPropertiesCustomizer(
                  _ ->
                      Map.of(
                          "otel.metrics.exporter",
                          "none",
                          "otel.logs.exporter",
                          "none",
                          "otel.propagators",
                          "none"))
              .addPropertiesCustomizer(_ -> overrides)
              .addPropertiesCustomizer(
                  properties -> {
                    ExporterSettings.requireValid(properties);
                    return Map.of();
                  })
              .addResourceCustomizer((resource, _) -> addDefaultServiceName(resource))
              .addResourceCustomizer(
                  (resource, _) -> resource.toBuilder().put("twofold.node", nodeName).build())
              .disableShutdownHook()
              .build()
              .getOpenTelemetrySdk());
    } catch (ConfigurationException e) {
      throw new IllegalArgumentException("an OTEL_ variable is invalid: " + e.getMessage(), e);
    }
  }

  private static Resource addDefaultServiceName(Resource resource) {
    AttributeKey<String> key = AttributeKey.stringKey("service.name");
    return Objects.equals(resource.getAttribute(key), Resource.getDefault().getAttribute(key))
        ? resource.toBuilder().put(key, "twofold").build()
        : resource;
  }

  @Override
  public RequestSpan startRequest(String traceParent, RequestView.Kind kind) {
    return new ServerSpan(
        tracer
            .spanBuilder("twofold " + kind.name().toLowerCase(Locale.ROOT))
            .setSpanKind(SpanKind.SERVER)
            .setParent(parseParent(traceParent))
            .startSpan());
  }

  @Override
  public void recordStage(String traceParent, String name, ShardId shard, long durationMs) {
    Instant endTime = Instant.now();
    tracer
        .spanBuilder(name)
        .setParent(parseParent(traceParent))
        .setAttribute("twofold.shard", shard.toString())
        .setStartTimestamp(endTime.minusMillis(Math.max(0, durationMs)))
        .startSpan()
        .end(endTime);
  }

  /** Sends the queued spans, for at most 10 s. */
  @Override
  public void close() {
    sdk.close();
  }

  private static Context parseParent(String traceParent) {
    String[] fields = traceParent.split("-", -1);
    return Context.root()
        .with(
            Span.wrap(
                SpanContext.createFromRemoteParent(
                    fields[1], fields[2], TraceFlags.getSampled(), TraceState.getDefault())));
  }

  private record ServerSpan(Span span) implements RequestSpan {
    @Override
    public @Nullable String getTraceParent() {
      SpanContext context = span.getSpanContext();
      return context.isSampled()
          ? "00-" + context.getTraceId() + "-" + context.getSpanId() + "-01"
          : null;
    }

    @Override
    public void end(@Nullable String id, Status status, @Nullable ErrorCode errorCode) {
      span.setAttribute("twofold.status", status.name());
      if (id != null) {
        span.setAttribute("twofold.id", id);
      }
      if (errorCode != null) {
        span.setAttribute("twofold.error_code", errorCode.name());
      }
      if (status == Status.RETRY || status == Status.UNKNOWN) {
        span.setStatus(StatusCode.ERROR);
      }
      span.end();
    }
  }
}
