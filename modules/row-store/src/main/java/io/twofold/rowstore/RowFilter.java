package io.twofold.rowstore;

import io.twofold.api.wire.ColumnsView;
import io.twofold.api.wire.FieldView;
import io.twofold.api.wire.RowFilterView;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ValueCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a scan, which its shards evaluate.
 *
 * @param allowsRows false if the filter asks for absent rows, which a scan never finds
 * @param conditions ordered by relation and column, so equal filters have equal encodings (R15)
 */
record RowFilter(boolean allowsRows, List<Condition> conditions) {
  /** How many rows a shard examines for one page, unless its share of the limit is larger. */
  static final int EXAMINED_ROW_COUNT = 2_000;

  /** Likewise in an index, where each row takes a read and a lock of its own. */
  static final int EXAMINED_ENTRY_COUNT = 500;

  /** Bounds the time for which one page occupies the event loop. */
  private static final int MAX_PAGE_COMPARISON_COUNT = 500_000;

  private static final Relation[] RELATIONS = Relation.values();

  /** {@code storedIndex} is that of {@link TableLayout#findStoredIndex}. */
  record Condition(Relation relation, int storedIndex, Value expected) {}

  /** Validates a scan's filter, or throws an INVALID {@link TwofoldException}. */
  static @Nullable RowFilter bind(@Nullable RowFilterView filter, TableLayout layout) {
    if (filter == null) {
      return null;
    }
    ColumnBinder.requireComparable(layout, "filter", filter.values());
    ColumnBinder.requireOrderedBounds(layout, "min", filter.min());
    ColumnBinder.requireOrderedBounds(layout, "max", filter.max());
    List<Condition> conditions = new ArrayList<>();
    bindConditions(layout, Relation.EQUAL, filter.values(), conditions);
    bindConditions(layout, Relation.AT_LEAST, filter.min(), conditions);
    bindConditions(layout, Relation.AT_MOST, filter.max(), conditions);
    conditions.sort(
        Comparator.comparing(Condition::relation).thenComparingInt(Condition::storedIndex));
    RowFilter bound = new RowFilter(!Boolean.FALSE.equals(filter.exists()), conditions);
    if (bound.encode(new ByteWriter()).size() > Limits.MAX_FILTER_BYTES) {
      throw ColumnBinder.createError(
          layout, ErrorCode.TOO_LARGE, "filter exceeds " + Limits.MAX_FILTER_BYTES + " bytes");
    }
    return bound;
  }

  static RowFilter decode(ByteReader reader) {
    return new RowFilter(
        reader.readBoolean(),
        reader.readList(
            input ->
                new Condition(
                    input.readEnum(RELATIONS), input.readVarintAsInt(), ValueCodec.decode(input))));
  }

  ByteWriter encode(ByteWriter writer) {
    return writer
        .writeBoolean(allowsRows)
        .writeList(
            conditions,
            (condition, output) ->
                ValueCodec.encode(
                    condition.expected,
                    output.writeEnum(condition.relation).writeVarint(condition.storedIndex)));
  }

  /** Returns how many rows to examine for one page, given those that it could use. */
  int limitRowCount(int rowCount) {
    return Math.min(rowCount, MAX_PAGE_COMPARISON_COUNT / Math.max(1, conditions.size()));
  }

  boolean matchesRow(TableLayout layout, ReplicatedStore.Entry row) {
    IntFunction<Value> values = layout.viewStoredValues(row.key(), row.value());
    for (Condition condition : conditions) {
      Value actual = values.apply(condition.storedIndex);
      if (!condition.relation.isSatisfied(
          layout.getStoredColumn(condition.storedIndex), actual, condition.expected)) {
        return false;
      }
    }
    return allowsRows;
  }

  private static void bindConditions(
      TableLayout layout, Relation relation, ColumnsView values, List<Condition> conditions) {
    for (int position = 0; position < values.size(); position++) {
      FieldView field = values.get(position);
      conditions.add(
          new Condition(
              relation,
              layout.findStoredIndex(field.name().toString()),
              ColumnBinder.bindValue(layout, field, relation == Relation.EQUAL)));
    }
  }
}
