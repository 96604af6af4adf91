package io.twofold.server;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Properties;

/** Creates a node's registry, which takes each help text from {@code metric-help.properties}. */
public final class MetricRegistries {
  private static final Properties HELP_TEXTS = loadHelpTexts();

  private MetricRegistries() {}

  public static PrometheusMeterRegistry createRegistry() {
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    meters.config().meterFilter(new HelpTextFilter());
    return meters;
  }

  static Properties loadHelpTexts() {
    try (InputStream input =
        MetricRegistries.class.getResourceAsStream("/metric-help.properties")) {
      Properties helpTexts = new Properties();
      helpTexts.load(Objects.requireNonNull(input, "metric-help.properties is missing"));
      return helpTexts;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class HelpTextFilter implements MeterFilter {
    @Override
    public Meter.Id map(Meter.Id id) {
      String helpText = HELP_TEXTS.getProperty(id.getName());
      return helpText == null
          ? id
          : new Meter.Id(
              id.getName(), Tags.of(id.getTags()), id.getBaseUnit(), helpText, id.getType());
    }
  }
}
