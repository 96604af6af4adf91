package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.ColumnsView;
import io.twofold.api.wire.FieldView;
import io.twofold.api.wire.RowOperationView;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Value;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.IndexLayout;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.textheld.NumericText;
import io.twofold.transaction.textheld.TextHeldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The stored keys that a scan covers, before its cursor. Errors are INVALID.
 *
 * @param key see {@link RowCommand.Scan#key}
 */
record ScanRange(byte[] key, byte[] fromKey, byte[] toKey, List<ShardId> shards) {
  ScanRange {
    toKey = Arrays.compareUnsigned(toKey, fromKey) < 0 ? fromKey : toKey;
  }

  static ScanRange bindTable(RowOperationView scan, TableLayout layout, ShardMap shardMap) {
    if (scan.reverse() && scan.key().isEmpty()) {
      throw ColumnBinder.createError(
          layout,
          ErrorCode.MALFORMED,
          "a reverse scan needs the key of one partition, or an index");
    }
    int prefixColumnCount = scan.key().isEmpty() ? 0 : layout.getPartitionColumnCount();
    byte[] prefix = ColumnBinder.bindKey(layout, scan.key(), prefixColumnCount);
    return new ScanRange(
        prefix,
        bindKeyBound(layout, prefix, prefixColumnCount, "from", scan.lowerBound()),
        scan.upperBound().isEmpty()
            ? KeyCodec.getPrefixEnd(prefix)
            : bindKeyBound(layout, prefix, prefixColumnCount, "to", scan.upperBound()),
        scan.key().isEmpty()
            ? shardMap.listShards(Role.ROW)
            : List.of(layout.locateKey(prefix, shardMap)));
  }

  /** Takes the key's strings as they are spelled, which is how a fingerprint has them. */
  static ScanRange bindIndex(RowOperationView scan, IndexLayout index, ShardMap shardMap) {
    IndexLayout unsorted = index.getUnsortedLayout();
    // The limit applies to the entries' encoding, which omits a number's trailing zeros.
    byte[] prefix = appendValues(index, index.getPrefix(), 0, "key", scan.key());
    requireWithinLimit(index, "key", prefix);
    requireOrderedRange(scan, index);
    List<ShardId> shards = locateValues(index.getTable(), scan.key(), shardMap);
    ScanRange range = bindIndex(scan, index, prefix, shards, true);
    return unsorted == index
        ? range
        : bindIndex(
            scan,
            unsorted,
            appendValues(unsorted, index.getPrefix(), 0, "key", scan.key()),
            shards,
            false);
  }

  private static ScanRange bindIndex(
      RowOperationView scan,
      IndexLayout index,
      byte[] prefix,
      List<ShardId> shards,
      boolean checksLimit) {
    int keyCount = scan.key().size();
    byte[] fromKey = appendValues(index, prefix, keyCount, "from", scan.lowerBound());
    byte[] toKey = appendValues(index, prefix, keyCount, "to", scan.upperBound());
    if (checksLimit) {
      requireWithinLimit(index, "from", fromKey);
      requireWithinLimit(index, "to", toKey);
    }
    byte[] end = keyCount == 0 ? IndexKeys.getEnd(prefix) : KeyCodec.getPrefixEnd(prefix);
    return new ScanRange(
        keyCount == index.getColumnNames().size() ? prefix : index.getPrefix(),
        fromKey,
        scan.upperBound().isEmpty() ? end : toKey,
        shards);
  }

  /** Returns this range of a lookup for the stored spellings of its key's values. */
  ScanRange selectStoredSpellings(RowOperationView scan, IndexLayout index) {
    TableLayout layout = index.getTable();
    if (layout.getDryRunColumns().isEmpty()) {
      return this;
    }
    ColumnBinder.requireComparable(layout, "key", scan.key());
    requireOrderedColumns(scan, index);
    List<Value> values = new ArrayList<>();
    for (String name : index.getColumnNames().subList(0, scan.key().size())) {
      Value value = bindNullableValue(layout, requireNonNull(scan.key().find(name)));
      Column column = layout.getStoredColumn(layout.findStoredIndex(name));
      TextHeldType type = TextHeldType.findType(column);
      boolean isNumberKey = type != null && type.isNumeric() && index.hasSortKey(values.size());
      if (type != null && !isNumberKey && value instanceof Value.Text(String text)) {
        String key = requireNonNull(type.findKey(text));
        // The spellings would otherwise take precedence over a later column's order.
        if (type.hasVariableScale() && values.size() == index.getColumnNames().size() - 1) {
          return new ScanRange(
              index.getPrefix(),
              encodeBound(index, values, key),
              encodeBound(index, values, NumericText.getSpellingsEnd(key)),
              shards);
        }
        requireOneSpelling(layout, column, type);
        // A number that the column would round or refuse equals no stored text in any spelling.
        String stored = type.findStoredText(text);
        value = Value.of(stored != null && type.isEqual(stored, text) ? stored : key);
      }
      values.add(value);
    }
    return bindIndex(scan, index, index.encodeValueKey(values), shards, true);
  }

  /** A null bound asks for the entries in their stored order. */
  private static void requireOrderedColumns(RowOperationView scan, IndexLayout index) {
    if (scan.lowerBound().toMap().containsValue(Value.NULL)
        || scan.upperBound().toMap().containsValue(Value.NULL)) {
      return;
    }
    List<String> names = index.getColumnNames();
    for (int position = Math.max(1, scan.key().size()); position < names.size(); position++) {
      if (index.isUnordered(position)) {
        ColumnBinder.requireOrdered(
            index.getTable(),
            names.get(position),
            "an index does not order its values",
            "use an index without it, or give it as null in from to list the rows in the order of the text");
      }
    }
  }

  private static void requireOneSpelling(TableLayout layout, Column column, TextHeldType type) {
    if (!type.hasOneSpelling(column.traits())) {
      throw ColumnBinder.createError(
          layout,
          ErrorCode.TYPE_MISMATCH,
          "column %s holds the type %s as text, so its equal values differ in an index; %s"
              .formatted(
                  column.name(),
                  type.getName(),
                  type.isNumeric()
                      ? "use an index that ends with it, or finalize the upgrade"
                      : "give it in filter"));
    }
  }

  private static byte[] encodeBound(IndexLayout index, List<Value> firstValues, String lastValue) {
    return index.encodeValueKey(
        Stream.concat(firstValues.stream(), Stream.of(Value.of(lastValue))).toList());
  }

  /**
   * A null bound asks for the entries in their stored order, whatever the column's type. A forward
   * lookup with a key is left to {@link #requireOrderedColumns}, so that its resend can be
   * compared.
   */
  private static void requireOrderedRange(RowOperationView scan, IndexLayout index) {
    TableLayout layout = index.getTable();
    ColumnBinder.requireOrderedBounds(layout, "from", scan.lowerBound());
    ColumnBinder.requireOrderedBounds(layout, "to", scan.upperBound());
    int keyCount = scan.key().size();
    if (keyCount < index.getColumnNames().size()
        && !index.hasSortKey(keyCount)
        && (keyCount == 0 || scan.reverse())
        && scan.lowerBound().isEmpty()
        && scan.upperBound().isEmpty()) {
      ColumnBinder.requireOrdered(
          layout,
          index.getColumnNames().get(keyCount),
          "an index does not order its values",
          "give it in key, or give it as null in from to list the rows in the order of the text");
    }
  }

  private static byte[] bindKeyBound(
      TableLayout layout, byte[] prefix, int fromIndex, String fieldName, ColumnsView bound) {
    ByteWriter key = new ByteWriter().writeRaw(prefix);
    ColumnBinder.appendKeyColumns(
        layout, fieldName, bound, fromIndex, fromIndex + bound.size(), key);
    return key.toByteArray();
  }

  /** Appends {@code values}, which must be the index's next columns from {@code fromIndex} on. */
  private static byte[] appendValues(
      IndexLayout index, byte[] prefix, int fromIndex, String fieldName, ColumnsView values) {
    TableLayout layout = index.getTable();
    List<String> names = index.getColumnNames().subList(fromIndex, index.getColumnNames().size());
    ByteWriter writer = new ByteWriter().writeRaw(prefix);
    for (int position = 0; position < values.size(); position++) {
      FieldView field = position < names.size() ? values.find(names.get(position)) : null;
      if (field == null) {
        throw ColumnBinder.createError(
            layout,
            ErrorCode.MALFORMED,
            "%s must have the first of the index's columns %s, got %s"
                .formatted(fieldName, names, new TreeSet<>(values.toMap().keySet())));
      }
      index.encodeValue(fromIndex + position, bindNullableValue(layout, field), writer);
    }
    return writer.toByteArray();
  }

  private static void requireWithinLimit(IndexLayout index, String fieldName, byte[] key) {
    if (!index.fitsLimit(key)) {
      throw ColumnBinder.createError(
          index.getTable(),
          ErrorCode.TOO_LARGE,
          fieldName + " exceeds " + Limits.MAX_INDEXED_BYTES + " bytes");
    }
  }

  /** Returns one shard if {@code values} have the whole partition key, and otherwise all. */
  private static List<ShardId> locateValues(
      TableLayout layout, ColumnsView values, ShardMap shardMap) {
    ByteWriter partition = new ByteWriter().writeRaw(layout.getPrefix().bytes());
    for (Column column : layout.getKeyColumns().subList(0, layout.getPartitionColumnCount())) {
      FieldView field = values.find(column.name());
      Value value = field == null ? Value.NULL : bindNullableValue(layout, field);
      if (value instanceof Value.Null) {
        return shardMap.listShards(Role.ROW);
      }
      KeyCodec.encode(value, partition);
    }
    return List.of(layout.locatePartition(partition.array(), partition.size(), shardMap));
  }

  /** Accepts null for any column, since it also serves as the lowest bound. */
  private static Value bindNullableValue(TableLayout layout, FieldView field) {
    return field.getValue() instanceof Value.Null
        ? Value.NULL
        : ColumnBinder.bindValue(layout, field, false);
  }
}
