package io.twofold.snapshot.cut;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.List;

/**
 * What a backup of a salvaged cluster may lack (R40).
 *
 * @param clusterId that cluster's, whose clients may know transactions that the backup lacks
 */
public record Salvage(String clusterId, List<String> losses) {
  public static Salvage decode(ByteReader reader) {
    return new Salvage(reader.readString(), reader.readList(ByteReader::readString));
  }

  public void encode(ByteWriter writer) {
    writer.writeString(clusterId).writeList(losses, (text, output) -> output.writeString(text));
  }

  /** Returns a paragraph for operators. */
  public String describeLosses() {
    return "The backup is of a salvaged cluster, so it may lack transactions or hold parts of them:\n  "
        + String.join("\n  ", losses);
  }
}
