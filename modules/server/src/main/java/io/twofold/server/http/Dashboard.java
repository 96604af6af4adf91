package io.twofold.server.http;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;

/** The dashboard's static files. They hold no data, so they need no credentials. */
final class Dashboard {
  private Dashboard() {}

  static Map<String, Response> loadResponsesByPath() {
    return Map.of(
        "/",
        load("index.html", "text/html"),
        "/dashboard.css",
        load("dashboard.css", "text/css"),
        "/dashboard.js",
        load("dashboard.js", "text/javascript"),
        "/elements.js",
        load("elements.js", "text/javascript"),
        "/traffic.js",
        load("traffic.js", "text/javascript"),
        "/icon.svg",
        load("icon.svg", "image/svg+xml"));
  }

  private static Response load(String fileName, String mediaType) {
    try (InputStream input = Dashboard.class.getResourceAsStream("/dashboard/" + fileName)) {
      byte[] bytes = requireNonNull(input, fileName).readAllBytes();
      return new Response(200, mediaType + "; charset=utf-8", buffer -> buffer.writeBytes(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
