package io.twofold.rowstore.format;

import io.twofold.model.ColumnType;
import io.twofold.model.Value;
import io.twofold.replication.index.IndexBuilder;
import io.twofold.replication.index.IndexKeyspaces;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/**
 * The keys of secondary indexes.
 *
 * <p>An index's <em>prefix</em> is {@link RowKeys#INDEX_KEYSPACE}, the table id and the index id. A
 * <em>value key</em> adds a marker for each column, followed by its value unless that is null. The
 * value of a column with a sort type is the two strings of its {@code SortKey}. An <em>entry
 * key</em> adds the row's key columns, and their length in two bytes. So it names its row without
 * the index's definition. Prefixes and value keys are also lock keys.
 */
public final class IndexKeys {
  public static final IndexKeyspaces KEYSPACES =
      new IndexKeyspaces(
          RowKeys.INDEX_KEYSPACE,
          RowKeys.INDEX_STATE_KEYSPACE,
          IndexKeys::toPrefix,
          IndexKeys::getEnd);

  private static final int NULL_MARKER = 0;
  private static final int VALUE_MARKER = 1;
  private static final int END_MARKER = 2;
  private static final int TRAILER_BYTES = 2;

  private IndexKeys() {}

  /** The result must not be modified. */
  public static byte[] getEntryValue() {
    return IndexBuilder.getEntryValue();
  }

  public static boolean isIndexKey(byte[] key) {
    return key.length > 0 && key[0] == RowKeys.INDEX_KEYSPACE;
  }

  static byte[] encodePrefix(int tableId, int indexId) {
    ByteWriter writer = new ByteWriter(8).writeByte(RowKeys.INDEX_KEYSPACE);
    KeyCodec.encodeInteger(tableId, writer);
    KeyCodec.encodeInteger(indexId, writer);
    return writer.toByteArray();
  }

  /** Returns the index id of an index key or a state key. */
  public static int decodeIndexId(byte[] key) {
    return (int) KeyCodec.decodeInteger(skipIds(key, 1));
  }

  /** Returns the prefix of the index that an index key or a state key belongs to. */
  public static byte[] toPrefix(byte[] key) {
    return encodePrefix(RowKeys.decodeTableId(key), decodeIndexId(key));
  }

  public static boolean isPrefix(byte[] key) {
    return isIndexKey(key) && !skipIds(key, 2).hasRemaining();
  }

  /** Returns a key above all entries of the index with {@code prefix}, which it starts with. */
  public static byte[] getEnd(byte[] prefix) {
    return new ByteWriter().writeRaw(prefix).writeByte(END_MARKER).toByteArray();
  }

  /** Returns the key of the record that says how far the index of {@code key} is built. */
  public static byte[] toStateKey(byte[] key) {
    return KEYSPACES.toStateKey(key);
  }

  /** Appends a stored value. Null precedes all others. */
  public static void encodeValue(Value value, ByteWriter writer) {
    if (value instanceof Value.Null) {
      writer.writeByte(NULL_MARKER);
    } else {
      KeyCodec.encode(value, writer.writeByte(VALUE_MARKER));
    }
  }

  static Value decodeValue(ColumnType type, ByteReader reader) {
    return reader.readByte() == NULL_MARKER ? Value.NULL : KeyCodec.decode(type, reader);
  }

  public static byte[] toEntryKey(byte[] valueKey, byte[] rowKey) {
    int offset = skipIds(rowKey, 1).position();
    int length = rowKey.length - offset;
    return new ByteWriter(valueKey.length + length + TRAILER_BYTES)
        .writeRaw(valueKey)
        .writeRaw(rowKey, offset, length)
        .writeByte(length >> Byte.SIZE)
        .writeByte(length)
        .toByteArray();
  }

  /** Returns the length of the value key with which {@code entryKey} starts. */
  public static int getValueKeyLength(byte[] entryKey) {
    int end = entryKey.length - TRAILER_BYTES;
    return end
        - (Byte.toUnsignedInt(entryKey[end]) << Byte.SIZE | Byte.toUnsignedInt(entryKey[end + 1]));
  }

  public static byte[] toRowKey(byte[] entryKey) {
    int offset = getValueKeyLength(entryKey);
    return new ByteWriter()
        .writeRaw(RowKeys.encodeTablePrefix(RowKeys.decodeTableId(entryKey)))
        .writeRaw(entryKey, offset, entryKey.length - TRAILER_BYTES - offset)
        .toByteArray();
  }

  /** Returns a reader of what follows the keyspace and the first {@code idCount} ids. */
  private static ByteReader skipIds(byte[] key, int idCount) {
    ByteReader reader = new ByteReader(key);
    reader.skip(1);
    for (int count = 0; count < idCount; count++) {
      KeyCodec.decodeInteger(reader);
    }
    return reader;
  }
}
