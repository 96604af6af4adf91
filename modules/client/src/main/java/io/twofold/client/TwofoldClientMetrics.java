package io.twofold.client;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a client's metrics through Micrometer, which the application supplies.
 *
 * <pre>{@code
 * new TwofoldClientMetrics(client).bindTo(registry);
 * }</pre>
 */
public final class TwofoldClientMetrics implements MeterBinder {
  private final TwofoldClient client;
  private final Tags tags;

  private record TimerKey(Class<?> kind, Status status, @Nullable ErrorCode code) {
    Tags toTags() {
      String kindName =
          kind.getSimpleName().replaceAll("\\B(?=[A-Z])", "_").toLowerCase(Locale.ROOT);
      return Tags.of(
          "request",
          kindName,
          "status",
          status.name(),
          "code",
          code == null ? "NONE" : code.name());
    }
  }

  /** {@code tags} are keys and values, alternating, that tell several clients apart. */
  public TwofoldClientMetrics(TwofoldClient client, String... tags) {
    this.client = client;
    this.tags = Tags.of(tags);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("twofold.client.in.flight", client, TwofoldClient::countInFlight)
        .description("Unanswered requests, as maxInFlight counts them")
        .tags(tags)
        .register(registry);
    FunctionCounter.builder(
            "twofold.client.resends", client, each -> each.getStatistics().resends())
        .description("Sends of a request after its first")
        .tags(tags)
        .register(registry);
    Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();
    Function<TimerKey, Timer> createTimer =
        key ->
            Timer.builder("twofold.client.requests")
                .description("From a request's submission to its final reply, through every resend")
                .tags(tags.and(key.toTags()))
                .register(registry);
    client.addObserver(
        (request, future) -> {
          Class<?> kind = request.getClass();
          Timer.Sample sample = Timer.start(registry);
          future.thenAccept(
              reply -> {
                ErrorCode code = reply.error() == null ? null : reply.error().code();
                sample.stop(
                    timers.computeIfAbsent(new TimerKey(kind, reply.status(), code), createTimer));
              });
        });
  }
}
