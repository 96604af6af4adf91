package io.twofold.server.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.opentelemetry.sdk.autoconfigure.spi.ConfigProperties;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigurationException;
import java.net.URI;
import java.net.URLDecoder;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Checks the exporter's variables ahead of the libraries, whose errors quote credentials. */
final class ExporterSettings {
  static final String PROTOCOL = "http/protobuf";

  private ExporterSettings() {}

  /** Throws an {@link IllegalArgumentException} that names the variable, and not its value. */
  static void requireValid(ConfigProperties properties) {
    for (String prefix : List.of("otel.exporter.otlp.", "otel.exporter.otlp.traces.")) {
      requireParsable(
          prefix + "endpoint",
          "an http:// or https:// URL without a query or fragment",
          name -> checkEndpoint(URI.create(getString(properties, name, "http://host"))));
      requireParsable(
          prefix + "headers",
          "NAME=VALUE pairs without a line break, separated by commas",
          name -> properties.getMap(name).forEach(ExporterSettings::checkHeader));
    }
    String tracesName = "otel.exporter.otlp.traces.protocol";
    String name =
        getString(properties, tracesName, "").isEmpty()
            ? "otel.exporter.otlp.protocol"
            : tracesName;
    if (!getString(properties, name, PROTOCOL).equals(PROTOCOL)) {
      throw createError(name, PROTOCOL);
    }
  }

  private static String getString(ConfigProperties properties, String name, String defaultValue) {
    String value = properties.getString(name, "");
    return value.isBlank() ? defaultValue : value;
  }

  private static void checkEndpoint(URI endpoint) {
    HttpRequest.newBuilder(endpoint);
    if (endpoint.getRawQuery() != null || endpoint.getRawFragment() != null) {
      throw new IllegalArgumentException("endpoint has a query or fragment");
    }
  }

  private static void checkHeader(String name, String encodedValue) {
    HttpRequest.newBuilder().header(name, URLDecoder.decode(encodedValue, UTF_8));
  }

  private static void requireParsable(String name, String expected, Consumer<String> parser) {
    try {
      parser.accept(name);
    } catch (IllegalArgumentException | ConfigurationException _) {
      throw createError(name, expected);
    }
  }

  private static IllegalArgumentException createError(String name, String expected) {
    return new IllegalArgumentException(
        name.toUpperCase(Locale.ROOT).replace('.', '_') + " must be " + expected);
  }
}
