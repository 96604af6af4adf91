package io.twofold.server.json;

import io.twofold.model.ColdStatus;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON of the cold tier's status. */
public final class ColdJson {
  private ColdJson() {}

  /** Returns the fields of the object in their order. Some values may be null. */
  public static Map<String, @Nullable Object> listFields(ColdStatus status) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("state", status.state().name().toLowerCase(Locale.ROOT));
    fields.put("url", status.url());
    fields.put("cold_documents", status.countColdDocuments());
    fields.put("cold_bytes", status.countColdBytes());
    fields.put(
        "erased_until", status.erasedUntil() == null ? null : status.erasedUntil().toString());
    fields.put("lowest_pin", status.lowestPin());
    fields.put("foreign_pins", status.foreignPins());
    fields.put("problem", status.problem());
    fields.put("collections", status.collections().stream().map(ColdJson::listFields).toList());
    return fields;
  }

  private static Map<String, Object> listFields(ColdStatus.TieredCollection collection) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", collection.name());
    fields.put("after", collection.after());
    fields.put("cold_documents", collection.coldDocuments());
    fields.put("cold_bytes", collection.coldBytes());
    return fields;
  }
}
