package io.twofold.storage.state;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.CheckpointWriter;
import io.twofold.storage.Database;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Passes a checkpoint's records on, and derives the header that follows them. */
public final class HeaderWriter implements CheckpointWriter {
  private final CheckpointWriter target;
  private final List<byte[]> highestKeys;
  private final Consumer<ByteSlice> keyListener;
  private final ByteWriter lastKey = new ByteWriter();

  HeaderWriter(CheckpointWriter target, CheckpointHeader previous) {
    this(target, previous, _ -> {});
  }

  /**
   * @param keyListener receives each key that gets a value
   */
  HeaderWriter(
      CheckpointWriter target, CheckpointHeader previous, Consumer<ByteSlice> keyListener) {
    this.keyListener = keyListener;
    this.target = target;
    this.highestKeys = new ArrayList<>(previous.highestKeys());
  }

  /** Begins the first checkpoint of a database, which must be empty. */
  public static HeaderWriter beginFirstCheckpoint(Database database) throws IOException {
    try (Checkpoint checkpoint = database.openCheckpoint()) {
      if (CheckpointHeader.read(checkpoint).metadata() != null) {
        throw new IOException("the database already holds a checkpoint");
      }
    }
    return new HeaderWriter(database.beginUpdate(List.of(), false), CheckpointHeader.EMPTY);
  }

  /** Commits a checkpoint that has no transient record. */
  public void commitWithMetadata(byte[] metadata) throws IOException {
    writeHeader(metadata, new BitSet());
    commit();
  }

  @Override
  public void write(RecordType type, ByteSlice key, ByteSlice value) throws IOException {
    if (type != RecordType.DELETE) {
      recordKey(key);
    }
    target.write(type, key, value);
  }

  @Override
  public void writeStreamed(RecordType type, ByteSlice key, ByteBuffer value) throws IOException {
    recordKey(key);
    target.writeStreamed(type, key, value);
  }

  @Override
  public void finishFile() throws IOException {
    target.finishFile();
  }

  /** Writes the header, which must be the last record, and returns it. */
  CheckpointHeader writeHeader(byte[] metadata, BitSet transientKeyspaces) throws IOException {
    raiseHighestKey();
    CheckpointHeader header = new CheckpointHeader(metadata, transientKeyspaces, highestKeys);
    target.put(CheckpointHeader.KEY, header.encode());
    return header;
  }

  @Override
  public void commit() throws IOException {
    target.commit();
  }

  @Override
  public void close() {
    target.close();
  }

  private void recordKey(ByteSlice key) {
    keyListener.accept(key);
    if (lastKey.array()[0] != key.array()[key.offset()]) {
      raiseHighestKey();
    }
    lastKey.truncate(0);
    lastKey.writeRaw(key.array(), key.offset(), key.length());
  }

  /** Runs at the end of each keyspace, whose last key is its highest here. */
  private void raiseHighestKey() {
    byte[] key = lastKey.toByteArray();
    if (key.length > 0 && Arrays.compareUnsigned(key, highestKeys.get(key[0] & 0xFF)) > 0) {
      highestKeys.set(key[0] & 0xFF, key);
    }
  }
}
