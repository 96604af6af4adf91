package io.twofold.server.json;

import io.twofold.model.ArchiveStatus;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON of the archive's status. */
public final class ArchiveJson {
  private ArchiveJson() {}

  /** Returns the fields of the object in their order. Some values may be null. */
  public static Map<String, @Nullable Object> listFields(ArchiveStatus status) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("state", status.state().name().toLowerCase(Locale.ROOT));
    fields.put("url", status.url());
    fields.put("retention", status.retention());
    fields.put(
        "earliest_time", status.earliestTime() == null ? null : status.earliestTime().toString());
    fields.put("latest_time", status.latestTime() == null ? null : status.latestTime().toString());
    fields.put("lag_ms", status.lagMs());
    fields.put("shards_without_base", status.shardsWithoutBase());
    fields.put("problem", status.problem());
    return fields;
  }

  public static JsonOutput encodeStatus(ArchiveStatus status) {
    return RecordJson.encode(listFields(status));
  }
}
