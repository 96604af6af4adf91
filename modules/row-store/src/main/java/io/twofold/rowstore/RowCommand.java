package io.twofold.rowstore;

import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.rowstore.format.DryRunColumns;
import io.twofold.rowstore.format.EncodedValues;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.expression.BoundExpression;
import io.twofold.transaction.lock.LockMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of a validated row operation, as a coordinator sends it to a shard: its {@link
 * Type}, its key, and what the type names. Lists of columns are in index order, so equal operations
 * have equal encodings. Those are fingerprinted (R15) and must not change.
 */
final class RowCommand {
  /** Ordinals are encoded. */
  enum Type {
    /** Whether it is for update, and the column count of its {@link RowResult}. */
    GET,
    /** A {@link WriteKind} and a list of values. */
    WRITE,
    /** A list of deltas. */
    ADD,
    DELETE,
    /** Whether the row must exist (optional), and lists of values, minimums and maximums. */
    CHECK,
    /** The fields of {@link Scan}. */
    SCAN,
    REVERSE_SCAN,
    /** A list of values, then the arguments that {@link RuleBinder} describes. */
    EXPRESSION_UPDATE,
    /** A list of deltas, likewise. */
    BOUNDED_ADD,
    /** Has an empty key. See {@link ProbeLister}. */
    LIST_PROBES,
    /** The arguments of both are those of {@link ProbeExecution}. */
    PROBE_VALUE,
    PROBE_PARENT,
    /** Only locks its key, which names no stored record. */
    ORDERING_LOCK;

    boolean addsData() {
      return this == ADD || this == WRITE || this == EXPRESSION_UPDATE || this == BOUNDED_ADD;
    }
  }

  /** Ordinals are encoded. */
  enum WriteKind {
    INSERT,
    PUT,
    UPDATE
  }

  /**
   * Reads one shard's first or last rows from {@code fromKey} up to but excluding {@code toKey}.
   *
   * @param key the prefix that the scan covers: of a table, a partition, an index or its value
   */
  record Scan(
      byte[] key,
      byte[] fromKey,
      byte[] toKey,
      int maxRowCount,
      int maxBytes,
      int columnCount,
      boolean reverse,
      @Nullable RowFilter filter) {
    /**
     * The pages of all shards fit the limit on results if none exceeds its share by this factor.
     */
    private static final long MAX_OVERRUN_FACTOR = 3;

    /**
     * Cuts {@code page} before a row that is too large for this shard's share of a table or index
     * scan. The row at the start of the range, which only one shard has, is exempt, so that the
     * next page returns it.
     */
    ScanPage cutBeforeLargeRow(ScanPage page) {
      if (!isRangeScan() && !isIndexScan()) {
        return page;
      }
      long byteCount = 0;
      for (int index = 0; index < page.entries().size(); index++) {
        ReplicatedStore.Entry row = page.entries().get(index);
        byteCount += row.key().length + row.value().length;
        if (byteCount > MAX_OVERRUN_FACTOR * maxBytes) {
          byte[] resumeKey = reverse ? KeyCodec.getSuccessor(row.key()) : row.key();
          if (!Arrays.equals(resumeKey, reverse ? toKey : fromKey)) {
            return new ScanPage(List.copyOf(page.entries().subList(0, index)), resumeKey);
          }
        }
      }
      return page;
    }

    /** Returns how many rows to read. One more than a page tells whether that is the last. */
    int getExaminedRowCount() {
      return filter == null
          ? maxRowCount + 1
          : filter.limitRowCount(Math.max(maxRowCount + 1, RowFilter.EXAMINED_ROW_COUNT));
    }

    /**
     * Returns this shard's page of the examined {@code rows}. It applies the limits again, since
     * own writes add to the stored rows, and a filter examines more rows than it may return.
     */
    ScanPage createPage(
        TableLayout layout, List<ReplicatedStore.Entry> rows, byte @Nullable [] resumeKey) {
      List<ReplicatedStore.Entry> selectedRows = new ArrayList<>();
      long byteCount = 0;
      for (ReplicatedStore.Entry row : rows) {
        if (filter != null && !filter.matchesRow(layout, row)) {
          continue;
        }
        if (selectedRows.size() > maxRowCount || byteCount > maxBytes) {
          return cutBeforeLargeRow(
              new ScanPage(
                  selectedRows, ScanPage.getResumeKey(selectedRows.getLast().key(), reverse)));
        }
        selectedRows.add(row);
        byteCount += row.key().length + row.value().length;
      }
      return cutBeforeLargeRow(new ScanPage(selectedRows, resumeKey));
    }

    ShardView.Query toQuery() {
      return new ShardView.Query(fromKey, toKey, reverse, getExaminedRowCount(), maxBytes);
    }

    byte[] encodeResult(ScanPage page) {
      return new RowResult(columnCount, page.toBytes()).toBytes();
    }

    boolean isIndexScan() {
      return IndexKeys.isIndexKey(key);
    }

    /** Returns whether the scan locks a range of keys, rather than {@link #key}. */
    boolean isRangeScan() {
      return IndexKeys.isPrefix(key)
          || Arrays.equals(key, RowKeys.encodeTablePrefix(RowKeys.decodeTableId(key)));
    }

    /** Returns the part of the scan that precedes {@code resumeKey} in its order. */
    Scan endAt(byte[] resumeKey) {
      return new Scan(
          key,
          reverse ? resumeKey : fromKey,
          reverse ? toKey : resumeKey,
          maxRowCount,
          maxBytes,
          columnCount,
          reverse,
          filter);
    }

    /** Returns the scan that lists the entries whose rows this index scan examines. */
    Scan toEntryScan() {
      int entryCount =
          filter == null
              ? maxRowCount
              : filter.limitRowCount(Math.max(maxRowCount, RowFilter.EXAMINED_ENTRY_COUNT));
      return new Scan(key, fromKey, toKey, entryCount, maxBytes, columnCount, reverse, null);
    }

    void encode(ByteWriter writer) {
      writer
          .writeEnum(reverse ? Type.REVERSE_SCAN : Type.SCAN)
          .writeBytes(key)
          .writeBytes(fromKey)
          .writeBytes(toKey)
          .writeVarint(maxRowCount)
          .writeVarint(maxBytes)
          .writeVarint(columnCount);
      // A scan without a filter keeps the fingerprint of earlier releases.
      if (filter != null) {
        filter.encode(writer);
      }
    }
  }

  /** Marks the row of an export, which fires no trigger and which the feed omits. */
  static final int EXPORTED_FLAG = 2;

  /** Is added to the last byte of a write that {@link #appendForbiddenParents} has extended. */
  private static final int FORBIDDEN_PARENTS_FLAG = 4;

  private static final Type[] TYPES = Type.values();
  private static final WriteKind[] WRITE_KINDS = WriteKind.values();

  private final ByteReader reader = new ByteReader(new byte[0]);
  private final ByteSlice key = new ByteSlice();
  private final EncodedValues values = new EncodedValues();
  private int startOffset;
  private int argumentOffset;
  private int endOffset;

  static Type readType(ByteSlice command) {
    return TYPES[command.array()[command.offset()]];
  }

  /** Moves {@code view} to the key of {@code command}. */
  static ByteSlice readKey(ByteSlice command, ByteSlice view) {
    return new ByteReader(command.array(), command.offset() + 1, command.length() - 1)
        .readBytes(view);
  }

  /**
   * Extends a write that ends with the flag of {@link #reportsWrite} by {@code tables}, their
   * length in bytes, and that flag again.
   */
  static void appendForbiddenParents(List<String> tables, ByteWriter command) {
    int listOffset = command.size();
    int flags = command.array()[listOffset - 1];
    command.writeList(tables, (table, output) -> output.writeString(table));
    command.writeInt(command.size() - listOffset).writeByte(flags | FORBIDDEN_PARENTS_FLAG);
  }

  RowCommand wrap(byte[] command) {
    return wrap(new ByteSlice().wrap(command));
  }

  RowCommand wrap(ByteSlice command) {
    startOffset = command.offset();
    endOffset = startOffset + command.length();
    Type type = reader.wrap(command.array(), startOffset, command.length()).readEnum(TYPES);
    reader.readBytes(key);
    argumentOffset = reader.position();
    if (type == Type.WRITE) {
      reader.readEnum(WRITE_KINDS);
      values.readList(reader);
    } else if (type.addsData()) {
      values.readList(reader);
    }
    return this;
  }

  /** Returns a view of a copy, for a command that must wait. */
  RowCommand copy() {
    return new RowCommand()
        .wrap(
            new ByteSlice().wrap(key.array(), startOffset, endOffset - startOffset).toByteArray());
  }

  Type getType() {
    return TYPES[key.array()[startOffset]];
  }

  /** Returns the key that the command locks: a row key, or the prefix that a scan covers. */
  ByteSlice getKey() {
    return key;
  }

  boolean isWrite() {
    Type type = getType();
    return type.addsData() || type == Type.DELETE;
  }

  boolean isScan() {
    return getType() == Type.SCAN || getType() == Type.REVERSE_SCAN;
  }

  boolean isProbe() {
    return getType() == Type.PROBE_VALUE
        || getType() == Type.PROBE_PARENT
        || getType() == Type.ORDERING_LOCK;
  }

  /** Returns whether the command's effect depends on the stored row. */
  boolean needsRow() {
    return getType() == Type.WRITE ? getWriteKind() != WriteKind.PUT : getType() != Type.DELETE;
  }

  LockMode getLockMode() {
    return switch (getType()) {
      case ADD -> hasOnlyIntegers() ? LockMode.ESCROW : LockMode.EXCLUSIVE;
      case GET -> openArguments().readBoolean() ? LockMode.EXCLUSIVE : LockMode.SHARED;
      case WRITE, DELETE, EXPRESSION_UPDATE, BOUNDED_ADD, ORDERING_LOCK -> LockMode.EXCLUSIVE;
      case CHECK, SCAN, REVERSE_SCAN, LIST_PROBES, PROBE_VALUE -> LockMode.SHARED;
      case PROBE_PARENT -> LockMode.ESCROW;
    };
  }

  /**
   * Returns whether a write of a table with {@link io.twofold.rowstore.format.DryRunColumns} must
   * report its effect for the feed. Each such command ends with that flag.
   */
  boolean reportsWrite() {
    return (key.array()[endOffset - 1] & ~FORBIDDEN_PARENTS_FLAG) == 1;
  }

  /** Returns whether such a write has {@link #EXPORTED_FLAG} in place of that flag. */
  boolean isExported() {
    return key.array()[endOffset - 1] == EXPORTED_FLAG;
  }

  /** Returns the tables to which the triggers of such a write must set no reference (R150). */
  List<String> listForbiddenParents() {
    if ((key.array()[endOffset - 1] & FORBIDDEN_PARENTS_FLAG) == 0) {
      return List.of();
    }
    int lengthOffset = endOffset - 1 - Integer.BYTES;
    int length = new ByteReader(key.array(), lengthOffset, Integer.BYTES).readInt();
    return new ByteReader(key.array(), lengthOffset - length, length)
        .readList(ByteReader::readString);
  }

  WriteKind getWriteKind() {
    return openArguments().readEnum(WRITE_KINDS);
  }

  /** Returns the value indexes of the columns that a write names, also by an expression. */
  BitSet listWrittenIndexes() {
    BitSet indexes = DryRunColumns.listIndexes(values);
    if (getType() == Type.EXPRESSION_UPDATE) {
      ByteReader arguments = openArguments();
      new EncodedValues().readList(arguments);
      arguments.readOptional(BoundExpression::decode);
      for (int remaining = arguments.readVarintAsInt(); remaining > 0; remaining--) {
        indexes.set(arguments.readVarintAsInt());
        BoundExpression.decode(arguments);
      }
    }
    return indexes;
  }

  /** Returns the values of a write, or the deltas of an add. */
  EncodedValues getValues() {
    return values;
  }

  /**
   * Returns the result of a get that finds {@code row}, with at least {@code minColumnCount}
   * columns.
   */
  byte[] encodeResult(byte @Nullable [] row, int minColumnCount) {
    openArguments().readBoolean();
    return row == null
        ? CommandResults.EMPTY
        : new RowResult(Math.max(reader.readVarintAsInt(), minColumnCount), row).toBytes();
  }

  Scan decodeScan() {
    return new Scan(
        key.toByteArray(),
        openArguments().readBytes(),
        reader.readBytes(),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        getType() == Type.REVERSE_SCAN,
        reader.hasRemaining() ? RowFilter.decode(reader) : null);
  }

  /** Returns a reader of what follows the key, which is valid until the next call of this view. */
  ByteReader openArguments() {
    return reader.wrap(key.array(), argumentOffset, endOffset - argumentOffset);
  }

  /** Floating-point adds do not commute, so they cannot use escrow (R10). */
  private boolean hasOnlyIntegers() {
    for (int position = 0; position < values.count(); position++) {
      if (!values.isInteger(position)) {
        return false;
      }
    }
    return true;
  }
}
