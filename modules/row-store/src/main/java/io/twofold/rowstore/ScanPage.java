package io.twofold.rowstore;

import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a scan.
 *
 * @param rows every row of the shard from the start of the range up to {@code resumeKey}
 * @param resumeKey the lowest key that was not examined, or null if the range was exhausted. A
 *     reverse scan descends, and this is the lowest key that it did examine.
 */
record ScanPage(List<Entry> rows, byte @Nullable [] resumeKey) implements Message {
  static ScanPage decode(ByteReader reader) {
    return new ScanPage(
        reader.readList(input -> new Entry(input.readBytes(), input.readBytes())),
        reader.readOptional(ByteReader::readBytes));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeList(rows, (row, output) -> output.writeBytes(row.key()).writeBytes(row.value()))
        .writeOptional(resumeKey, (key, output) -> output.writeBytes(key));
  }
}
