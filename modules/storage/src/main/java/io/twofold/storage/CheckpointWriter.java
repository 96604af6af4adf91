package io.twofold.storage;

import java.io.IOException;

/**
 * The records of one checkpoint, in strictly ascending key order. One thread at a time uses it, and
 * may reuse the arrays after each call.
 */
public interface CheckpointWriter extends AutoCloseable {
  void put(byte[] key, byte[] value) throws IOException;

  /** Appends to a value, or creates it, without reading it. */
  void append(byte[] key, byte[] suffix) throws IOException;

  void delete(byte[] key) throws IOException;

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
