package io.twofold.storage.state;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.KeyRange;
import io.twofold.storage.memory.Key;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The record that describes a checkpoint. It is committed together with the checkpoint's data.
 *
 * @param metadata the caller's description of the applied position; null for an empty database
 * @param transientKeyspaces the keyspaces whose keys are loaded on opening
 * @param highestKeys for each keyspace, a key that no stored key exceeds; empty if there is none
 */
record CheckpointHeader(
    byte @Nullable [] metadata, BitSet transientKeyspaces, List<byte[]> highestKeys) {
  static final byte[] KEY = {(byte) KeyRange.RESERVED_KEYSPACE};
  static final CheckpointHeader EMPTY =
      new CheckpointHeader(null, new BitSet(), Collections.nCopies(256, new byte[0]));
  private static final int FORMAT_VERSION = 1;

  static CheckpointHeader read(Checkpoint checkpoint) throws IOException {
    byte[] encoded = checkpoint.getAll(List.of(KEY)).getFirst();
    if (encoded == null) {
      return EMPTY;
    }
    ByteReader reader = new ByteReader(encoded);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new IOException("checkpoint has unsupported format version " + version);
    }
    return new CheckpointHeader(
        reader.readBytes(),
        BitSet.valueOf(reader.readBytes()),
        reader.readList(ByteReader::readBytes));
  }

  byte[] encode() {
    return new ByteWriter()
        .writeByte(FORMAT_VERSION)
        .writeBytes(requireNonNull(metadata))
        .writeBytes(transientKeyspaces.toByteArray())
        .writeList(highestKeys, (key, writer) -> writer.writeBytes(key))
        .toByteArray();
  }

  /** Returns false if the checkpoint holds no key of this keyspace at or above {@code key}. */
  boolean mayContain(Key key) {
    return !key.isAbove(highestKeys.get(key.getKeyspace()));
  }
}
