package io.twofold.archive.format;

import io.twofold.objectstore.ObjectStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * The object that makes a location the archive of one history of one cluster.
 *
 * @param archiveId the directory of all other objects: the history id and a random number
 */
public record ArchiveHeader(String historyId, String archiveId) implements Message {
  static final String OBJECT_NAME = "twofold-archive";

  /** Returns the location's header, which is a new one unless it already had one. */
  public static ArchiveHeader createIfAbsent(ObjectStore store, String historyId, int randomNumber)
      throws IOException {
    ArchiveHeader existing = find(store);
    if (existing != null) {
      return existing;
    }
    ArchiveHeader header =
        new ArchiveHeader(historyId, "%s-%08x".formatted(historyId, randomNumber));
    store.createTopDirectory(header.archiveId);
    store.putObjectIfAbsent(
        OBJECT_NAME, ObjectCodec.encodeObject(OBJECT_NAME, header).toByteArray());
    return ObjectCodec.readObject(store, OBJECT_NAME, ArchiveHeader::decode);
  }

  public static @Nullable ArchiveHeader find(ObjectStore store) throws IOException {
    try {
      return ObjectCodec.decodeObject(
          OBJECT_NAME, store.openObject(OBJECT_NAME), ArchiveHeader::decode);
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  static ArchiveHeader decode(ByteReader reader) {
    return new ArchiveHeader(
        ObjectCodec.readPathComponent(reader), ObjectCodec.readPathComponent(reader));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeString(historyId).writeString(archiveId);
  }
}
