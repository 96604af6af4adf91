package io.twofold.snapshot.cut;

import io.twofold.model.Catalog;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.topology.metadata.CatalogCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of an export's outcomes, on its way into a running cluster. Repeating it has no effect.
 *
 * @param source the catalog under which the outcomes' requests were fingerprinted
 * @param watermarkMs ids with a lower time had expired, so the export may lack their outcomes
 */
public record OutcomeBatch(@Nullable Catalog source, long watermarkMs, List<Entry> entries)
    implements Message {
  /** An id and its outcome in the stored encoding. */
  public record Entry(String id, byte[] outcome) {}

  static OutcomeBatch decode(ByteReader reader) {
    return new OutcomeBatch(
        reader.readOptional(CatalogCodec::decode),
        reader.readLong(),
        reader.readList(input -> new Entry(input.readString(), input.readBytes())));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeOptional(source, CatalogCodec::encode)
        .writeLong(watermarkMs)
        .writeList(
            entries, (entry, output) -> output.writeString(entry.id).writeBytes(entry.outcome));
  }
}
