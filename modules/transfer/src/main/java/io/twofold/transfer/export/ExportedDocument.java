package io.twofold.transfer.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.server.json.JsonOutput;
import java.time.Instant;

/** A document in an export. {@code writeTimeMs} is 0 if it is unknown or omitted. */
public record ExportedDocument(String key, byte[] text, long writeTimeMs, boolean hasLongId) {
  /** Returns its line in JSON Lines. */
  public JsonOutput encodeJson() {
    return JsonOutput.ofObject(
        json -> {
          json.writeStringField("key", key);
          json.writeFieldName("value");
          json.writeRawValue(new String(text, UTF_8));
          if (hasLongId) {
            json.writeStringField("id_type", "long");
          }
          if (writeTimeMs != 0) {
            json.writeStringField("write_time", Instant.ofEpochMilli(writeTimeMs).toString());
          }
        });
  }
}
