package io.twofold.rowstore.format;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;

/**
 * The keyspaces of a row shard.
 *
 * <p>A row's key is {@link #ROW_KEYSPACE}, the table id, the partition key and the clustering key,
 * in the encoding of {@link KeyCodec}. The prefixes that end after the table id and after the
 * partition key are the lock keys of the table and of the partition.
 */
public final class RowKeys {
  public static final byte ROW_KEYSPACE = 1;

  /** Holds the transient log with a record for each prepared attempt. */
  public static final byte PREPARE_KEYSPACE = 2;

  /**
   * Stores nothing. Its keys name the locks of scanned ranges, and also start with the table id.
   */
  private static final byte RANGE_LOCK_KEYSPACE = 3;

  /** Holds one record: the catalog version that a leader needs. */
  public static final byte CATALOG_VERSION_KEYSPACE = 4;

  /** Holds the entries of secondary indexes; see {@link IndexKeys}. */
  public static final byte INDEX_KEYSPACE = 5;

  /** Holds a record of how far the build of each secondary index has come. */
  public static final byte INDEX_STATE_KEYSPACE = 6;

  /** With an external database: one transient record for each row that it may lack. */
  public static final byte DIRTY_KEYSPACE = 8;

  /** With an external database: how far flushing and loading have come. */
  public static final byte EXTERNAL_STATE_KEYSPACE = 9;

  /** With an external database: one transient record for each row that has prepared adds. */
  public static final byte PINNED_KEYSPACE = 10;

  /** With an external database: one record for each recently flushed batch of rows. */
  public static final byte RETAINED_KEYSPACE = 11;

  private RowKeys() {}

  public static boolean isRowKey(byte[] key) {
    return key.length > 0 && key[0] == ROW_KEYSPACE;
  }

  public static byte[] encodeTablePrefix(int tableId) {
    ByteWriter writer = new ByteWriter(8).writeByte(ROW_KEYSPACE);
    KeyCodec.encodeInteger(tableId, writer);
    return writer.toByteArray();
  }

  /** Returns a writer that holds the prefix of the range locks of {@code key}'s table. */
  public static ByteWriter startRangeLockKey(byte[] key) {
    ByteWriter writer = new ByteWriter().writeByte(RANGE_LOCK_KEYSPACE);
    KeyCodec.encodeInteger(decodeTableId(key), writer);
    return writer;
  }

  /** Returns a reader of what follows the prefix that {@link #startRangeLockKey} wrote. */
  public static ByteReader openRangeLockKey(byte[] lockKey) {
    ByteReader reader = new ByteReader(lockKey, 1, lockKey.length - 1);
    KeyCodec.decodeInteger(reader);
    return reader;
  }

  public static boolean isRangeLockKey(byte[] lockKey) {
    return lockKey[0] == RANGE_LOCK_KEYSPACE;
  }

  /**
   * Returns the table id of a row key, a partition or table prefix, an index key or a range lock.
   */
  public static int decodeTableId(byte[] key) {
    return decodeTableId(new ByteSlice().wrap(key));
  }

  public static int decodeTableId(ByteSlice key) {
    return (int) KeyCodec.decodeInteger(key.array(), key.offset() + 1);
  }
}
