package io.twofold.archive;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/**
 * One archive.
 *
 * @param url the text of an {@link io.twofold.objectstore.StoreUrl}
 * @param archiveId tells it from an earlier or later archive at the same URL
 */
public record ArchiveTarget(String url, String archiveId) implements Message {
  public static ArchiveTarget decode(ByteReader reader) {
    return new ArchiveTarget(reader.readString(), reader.readString());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeString(url).writeString(archiveId);
  }
}
