package io.twofold.rowstore;

import io.twofold.model.Value;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import io.twofold.transaction.lock.LockMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A validated row operation, as a coordinator sends it to a shard. Column lists are in index order,
 * so equal operations have equal encodings. Those are fingerprinted (R15) and must not change.
 */
sealed interface RowCommand extends Message {
  int GET = 0;
  int WRITE = 1;
  int ADD = 2;
  int DELETE = 3;
  int CHECK = 4;

  /** Returns the key that the command locks: a row key, or the prefix that a scan covers. */
  byte[] key();

  LockMode getLockMode();

  default boolean isWrite() {
    return this instanceof Write || this instanceof Add || this instanceof Delete;
  }

  enum WriteKind {
    INSERT,
    PUT,
    UPDATE;

    private static final WriteKind[] VALUES = values();
  }

  /** Reads a row. The result repeats {@code columnCount}, see {@link RowResult}. */
  record Get(byte[] key, boolean forUpdate, int columnCount) implements RowCommand {
    @Override
    public LockMode getLockMode() {
      return forUpdate ? LockMode.EXCLUSIVE : LockMode.SHARED;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(0).writeBytes(key).writeBoolean(forUpdate).writeVarint(columnCount);
    }
  }

  record Write(byte[] key, WriteKind kind, List<ColumnValue> values) implements RowCommand {
    @Override
    public LockMode getLockMode() {
      return LockMode.EXCLUSIVE;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(1).writeBytes(key).writeEnum(kind).writeList(values, ColumnValue::encode);
    }
  }

  record Add(byte[] key, ColumnValue[] deltas) implements RowCommand {
    /** Returns escrow unless a delta is floating-point, because those do not commute (R10). */
    @Override
    public LockMode getLockMode() {
      for (ColumnValue delta : deltas) {
        if (!(delta.value() instanceof Value.Int64)) {
          return LockMode.EXCLUSIVE;
        }
      }
      return LockMode.ESCROW;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(2).writeBytes(key).writeVarint(deltas.length);
      for (ColumnValue delta : deltas) {
        delta.encode(writer);
      }
    }
  }

  record Delete(byte[] key) implements RowCommand {
    @Override
    public LockMode getLockMode() {
      return LockMode.EXCLUSIVE;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(3).writeBytes(key);
    }
  }

  record Check(
      byte[] key,
      @Nullable Boolean exists,
      List<ColumnValue> values,
      List<ColumnValue> min,
      List<ColumnValue> max)
      implements RowCommand {
    @Override
    public LockMode getLockMode() {
      return LockMode.SHARED;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(4)
          .writeBytes(key)
          .writeOptional(exists, (flag, output) -> output.writeBoolean(flag))
          .writeList(values, ColumnValue::encode)
          .writeList(min, ColumnValue::encode)
          .writeList(max, ColumnValue::encode);
    }
  }

  /**
   * Reads one shard's first or last rows from {@code fromKey} up to but excluding {@code toKey}.
   */
  record Scan(
      byte[] key,
      byte[] fromKey,
      byte[] toKey,
      int maxRowCount,
      int maxBytes,
      int columnCount,
      boolean reverse)
      implements RowCommand {
    Scan withToKey(byte[] newToKey) {
      return new Scan(key, fromKey, newToKey, maxRowCount, maxBytes, columnCount, reverse);
    }

    @Override
    public LockMode getLockMode() {
      return LockMode.SHARED;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(reverse ? 6 : 5)
          .writeBytes(key)
          .writeBytes(fromKey)
          .writeBytes(toKey)
          .writeVarint(maxRowCount)
          .writeVarint(maxBytes)
          .writeVarint(columnCount);
    }
  }

  static byte[] decodeKey(byte[] command) {
    return new ByteReader(command, 1, command.length - 1).readBytes();
  }

  static RowCommand decode(ByteReader reader) {
    int type = reader.readByte();
    byte[] key = reader.readBytes();
    return switch (type) {
      case 0 -> new Get(key, reader.readBoolean(), reader.readVarintAsInt());
      case 1 ->
          new Write(key, reader.readEnum(WriteKind.VALUES), reader.readList(ColumnValue::decode));
      case 2 -> new Add(key, ColumnValue.decodeArray(reader));
      case 3 -> new Delete(key);
      case 4 ->
          new Check(
              key,
              reader.readOptional(ByteReader::readBoolean),
              reader.readList(ColumnValue::decode),
              reader.readList(ColumnValue::decode),
              reader.readList(ColumnValue::decode));
      case 5, 6 ->
          new Scan(
              key,
              reader.readBytes(),
              reader.readBytes(),
              reader.readVarintAsInt(),
              reader.readVarintAsInt(),
              reader.readVarintAsInt(),
              type == 6);
      default -> throw new DecodingException("unknown row command type " + type);
    };
  }
}
