package io.twofold.document.external;

import io.twofold.document.json.Outline;
import io.twofold.document.json.PathCache;
import io.twofold.document.store.Versions;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows of one version of a record.
 *
 * @param storedSize an upper bound of the body's size in the database
 * @param document holds this version's body, or is null if that has not been read
 */
record RecordState(
    long version,
    byte[] attachment,
    Outline outline,
    int storedSize,
    @Nullable StoredDocument document) {

  static RecordState of(StoredDocument document) {
    return new RecordState(
        document.version(),
        document.attachment(),
        document.outline(),
        document.storedSize(),
        document);
  }

  static RecordState decode(ByteReader reader, PathCache paths) {
    return new RecordState(
        Versions.decode(reader),
        reader.readBytes(),
        Outline.decode(reader, paths),
        reader.readVarintAsInt(),
        null);
  }

  /** Writes all but {@code document}. */
  void encode(ByteWriter writer) {
    outline.encode(Versions.encode(version, writer).writeBytes(attachment));
    writer.writeVarint(storedSize);
  }
}
