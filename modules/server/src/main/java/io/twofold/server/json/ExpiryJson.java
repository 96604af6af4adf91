package io.twofold.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.ExpiryStatus;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.runtime.Setting;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads and writes expiry policies and their progress. */
public final class ExpiryJson {
  /** The period that removes a policy. */
  private static final String NO_PERIOD = "none";

  private ExpiryJson() {}

  public static SchemaChange readChange(StoreName store, JsonInput input) {
    JsonFields fields = input.asObject().allowOnly("column", "after");
    return parseChange(
        store,
        fields.find("column").map(JsonInput::asString).orElse(null),
        fields.getString("after"));
  }

  /** Parses {@code after}, which is a duration such as {@code 180d}, or {@code none}. */
  public static SchemaChange parseChange(StoreName store, @Nullable String column, String after) {
    if (after.equals(NO_PERIOD)) {
      return new SchemaChange.RemoveExpiry(store);
    }
    try {
      return new SchemaChange.SetExpiry(
          store, column, Duration.ofMillis(Setting.parseDurationMs(after)), false);
    } catch (IllegalArgumentException e) {
      throw JsonInput.malformed(
          "after is %s, %s, or %s"
              .formatted(JsonInput.abbreviate(after), e.getMessage(), NO_PERIOD));
    }
  }

  public static JsonOutput encodePolicy(Catalog catalog, StoreName store) {
    return JsonOutput.ofObject(
        json -> writePolicy(json, store, catalog.mapExpiryPolicies().get(store)));
  }

  public static JsonOutput encodePolicies(Catalog catalog) {
    return JsonOutput.ofObject(
        json ->
            JsonOutput.writeArrayField(
                json, "expiry", catalog.mapExpiryPolicies().entrySet(), ExpiryJson::encodeEntry));
  }

  private static JsonOutput encodeEntry(Map.Entry<StoreName, ExpiryPolicy> entry) {
    return JsonOutput.ofObject(json -> writePolicy(json, entry.getKey(), entry.getValue()));
  }

  public static JsonOutput encodeStatuses(ClusterStatus cluster) {
    return JsonOutput.ofObject(
        json ->
            JsonOutput.writeArrayField(json, "expiry", cluster.expiry(), ExpiryJson::encodeStatus));
  }

  static JsonOutput encodeStatus(ExpiryStatus status) {
    return JsonOutput.ofObject(
        json -> {
          writePolicy(json, status.store(), status.policy());
          json.writeNumberField("scanned_count", status.scannedCount());
          json.writeNumberField("deleted_count", status.deletedCount());
          if (status.sweptUntilMs() != 0) {
            json.writeStringField(
                "swept_until", Instant.ofEpochMilli(status.sweptUntilMs()).toString());
          }
        });
  }

  private static void writePolicy(
      JsonGenerator json, StoreName store, @Nullable ExpiryPolicy policy) throws IOException {
    json.writeStringField(store.isTable() ? "table" : "collection", store.name());
    json.writeStringField(
        "after", policy == null ? NO_PERIOD : Setting.formatDuration(policy.afterMs()));
    if (policy != null) {
      if (policy.column() != null) {
        json.writeStringField("column", policy.column());
      }
      json.writeBooleanField("paused", policy.isPaused());
    }
  }
}
