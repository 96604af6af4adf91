package io.twofold.s3;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The service's address and the keys for it. Nothing else supplies either. */
public record S3Access(
    URI endpoint,
    String region,
    String accessKeyId,
    String secretAccessKey,
    @Nullable String sessionToken) {
  private static final String ENDPOINT = "AWS_ENDPOINT_URL";
  private static final String S3_ENDPOINT = "AWS_ENDPOINT_URL_S3";
  private static final String REGION = "AWS_REGION";
  private static final String DEFAULT_REGION = "AWS_DEFAULT_REGION";
  public static final String ACCESS_KEY_ID = "AWS_ACCESS_KEY_ID";
  private static final String SECRET_ACCESS_KEY = "AWS_SECRET_ACCESS_KEY";
  private static final String SESSION_TOKEN = "AWS_SESSION_TOKEN";

  public static final List<String> VARIABLE_NAMES =
      List.of(
          ACCESS_KEY_ID,
          SECRET_ACCESS_KEY,
          SESSION_TOKEN,
          ENDPOINT,
          S3_ENDPOINT,
          REGION,
          DEFAULT_REGION);

  /** Supplies the current values, so that keys can be replaced while a node runs. */
  public interface Source {
    S3Access readAccess() throws IOException;
  }

  /** Reads {@link #VARIABLE_NAMES}. An error names {@code sourceName}, and never quotes a value. */
  public static S3Access parse(Map<String, String> variables, String sourceName)
      throws IOException {
    Map<String, String> values = new HashMap<>(variables);
    values.values().removeIf(String::isEmpty);
    for (String name : VARIABLE_NAMES) {
      if (!values.getOrDefault(name, "").matches("[!-~]*")) {
        throw new IOException(
            "%s in %s must be printable ASCII without spaces".formatted(name, sourceName));
      }
    }
    String accessKeyId = values.get(ACCESS_KEY_ID);
    String secretAccessKey = values.get(SECRET_ACCESS_KEY);
    String region = values.containsKey(REGION) ? values.get(REGION) : values.get(DEFAULT_REGION);
    String endpoint =
        values.containsKey(S3_ENDPOINT) ? values.get(S3_ENDPOINT) : values.get(ENDPOINT);
    if (accessKeyId == null || secretAccessKey == null || endpoint == null) {
      throw new IOException(
          "an S3 location needs %s, %s and %s in %s"
              .formatted(ENDPOINT, ACCESS_KEY_ID, SECRET_ACCESS_KEY, sourceName));
    }
    if (!endpoint.matches("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(:\\d{1,5})?(/[\\w./-]*)?")) {
      throw new IOException(
          "%s in %s must have the form https://HOST[:PORT]".formatted(ENDPOINT, sourceName));
    }
    return new S3Access(
        URI.create(endpoint),
        requireNonNullElse(region, "us-east-1"),
        accessKeyId,
        secretAccessKey,
        values.get(SESSION_TOKEN));
  }

  /** Omits the keys. */
  @Override
  public String toString() {
    return endpoint.toString();
  }
}
