package io.twofold.storage;

import io.twofold.runtime.ByteSlice;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The records of one checkpoint, in strictly ascending key order. One thread at a time uses it, and
 * may reuse the arrays after each call.
 */
public interface CheckpointWriter extends AutoCloseable {
  /** A longer value is stored uncompressed, because compression needs two more copies of it. */
  int MAX_BUFFERED_VALUE_BYTES = 16 << 20;

  /** The ordinals are RocksDB's. */
  enum RecordType {
    DELETE,
    PUT,
    /** Appends to a value, or creates it, without reading it. */
    APPEND
  }

  void write(RecordType type, ByteSlice key, ByteSlice value) throws IOException;

  /** Like {@link #write}, for a value above {@link #MAX_BUFFERED_VALUE_BYTES} in any memory. */
  default void writeStreamed(RecordType type, ByteSlice key, ByteBuffer value) throws IOException {
    byte[] bytes = new byte[value.remaining()];
    value.get(bytes);
    write(type, key, ByteSlice.of(bytes));
  }

  default void put(byte[] key, byte[] value) throws IOException {
    write(RecordType.PUT, ByteSlice.of(key), ByteSlice.of(value));
  }

  /** Hints that the earlier and the later records should not share a file. */
  default void finishFile() throws IOException {}

  /**
   * Makes all records durable and visible, atomically.
   *
   * @throws DiskFullException if no record took effect, and a new writer may try again
   */
  void commit() throws IOException;

  /** Discards the records unless they were committed. */
  @Override
  void close();
}
