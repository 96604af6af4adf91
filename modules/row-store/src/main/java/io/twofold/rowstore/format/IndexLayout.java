package io.twofold.rowstore.format;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.IndexSortTypes;
import io.twofold.model.Limits;
import io.twofold.model.TableIndexes;
import io.twofold.model.Value;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Feature;
import io.twofold.transaction.textheld.SortKey;
import io.twofold.transaction.textheld.TextHeldType;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How a secondary index maps the rows of one version of its table to keys. */
public final class IndexLayout {
  /** Above the size of all values that fit their limit, with their escapes and sort keys. */
  private static final int MAX_ENCODED_BYTES = 5 * Limits.MAX_INDEXED_BYTES;

  private static final Pattern ARRAY_BOUNDS = Pattern.compile("^(?:\\[-?\\d+:-?\\d+])+=");

  private final TableLayout table;
  private final TableIndexes.Index definition;
  private final byte[] prefix;
  private final int[] storedIndexes;

  /** By position: null for a column without a sort type. */
  private final List<@Nullable Function<String, SortKey>> sortKeyEncoders = new ArrayList<>();

  private final IndexLayout unsortedLayout;

  IndexLayout(TableLayout table, int tableId, TableIndexes.Index definition) {
    this.table = table;
    this.definition = definition;
    this.prefix = IndexKeys.encodePrefix(tableId, definition.id());
    this.storedIndexes = definition.columns().stream().mapToInt(table::findStoredIndex).toArray();
    List<String> sortTypes = definition.sortTypes();
    for (int position = 0; position < storedIndexes.length; position++) {
      sortKeyEncoders.add(
          sortTypes.isEmpty() ? null : SortKey.findEncoder(sortTypes.get(position)));
    }
    this.unsortedLayout =
        sortTypes.isEmpty()
            ? this
            : new IndexLayout(table, tableId, definition.withSortTypes(List.of()));
  }

  /** Returns whether the entries have a {@link SortKey} for the column at {@code position}. */
  public boolean hasSortKey(int position) {
    return sortKeyEncoders.get(position) != null;
  }

  /** See {@link IndexSortTypes#isUnordered}. */
  public boolean isUnordered(int position) {
    return IndexSortTypes.isUnordered(table.schema, definition, position);
  }

  /**
   * Returns why a row's entry would be out of order, or null. No PostgreSQL prints the ranges and
   * arrays of a restored or imported column, and their sort keys rely on that spelling.
   */
  public @Nullable String findSpellingError(byte[] rowKey, byte[] row) {
    for (int position = 0; position < definition.sortTypes().size(); position++) {
      Column column = table.getStoredColumn(storedIndexes[position]);
      Function<String, SortKey> encoder = sortKeyEncoders.get(position);
      TextHeldType type = column.traits().isOpaqueCopy() ? TextHeldType.findType(column) : null;
      if (type != null
          && encoder != null
          && IndexSortTypes.isContainer(definition.getSortType(position))
          && table.decodeStoredValue(rowKey, row, storedIndexes[position])
              instanceof Value.Text(String text)
          && (encoder.apply(text).isMalformed()
              || (type.hasCanonicalOutput()
                  && !type.isCanonicalOutput(ARRAY_BOUNDS.matcher(text).replaceFirst(""))))) {
        return "%s cannot order column %s of %s; give the value as PostgreSQL prints the type %s"
            .formatted(describe(), column.name(), table.describeKey(rowKey), type.getName());
      }
    }
    return null;
  }

  /** Returns the layout that this index would have without sort types. */
  public IndexLayout getUnsortedLayout() {
    return unsortedLayout;
  }

  public TableLayout getTable() {
    return table;
  }

  public List<String> getColumnNames() {
    return definition.columns();
  }

  /** The result must not be modified. */
  public byte[] getPrefix() {
    return prefix;
  }

  /** Returns the value key of a row, whose values may exceed {@link #fitsLimit}. */
  public byte[] encodeValueKey(byte[] rowKey, byte[] row) {
    ByteWriter writer = new ByteWriter().writeRaw(prefix);
    for (int position = 0; position < storedIndexes.length; position++) {
      encodeValue(position, table.decodeStoredValue(rowKey, row, storedIndexes[position]), writer);
    }
    return writer.toByteArray();
  }

  /** Returns the value key of a stored value for each column. */
  public byte[] encodeValueKey(List<Value> values) {
    ByteWriter writer = new ByteWriter().writeRaw(prefix);
    for (int position = 0; position < values.size(); position++) {
      encodeValue(position, values.get(position), writer);
    }
    return writer.toByteArray();
  }

  /** Appends a stored value of the column at {@code position}. */
  public void encodeValue(int position, Value value, ByteWriter writer) {
    Function<String, SortKey> encoder = sortKeyEncoders.get(position);
    if (encoder != null && value instanceof Value.Text(String text)) {
      SortKey key = encoder.apply(text);
      IndexKeys.encodeValue(Value.of(key.order()), writer);
      KeyCodec.encode(Value.of(key.text()), writer);
    } else {
      IndexKeys.encodeValue(value, writer);
    }
  }

  private Value decodeValue(int position, ByteReader reader) {
    Value value =
        IndexKeys.decodeValue(table.getStoredColumn(storedIndexes[position]).type(), reader);
    return hasSortKey(position) && value instanceof Value.Text
        ? KeyCodec.decode(ColumnType.STRING, reader)
        : value;
  }

  /** Returns whether the values of a value key, or of its first columns, are within their limit. */
  public boolean fitsLimit(byte[] valueKey) {
    int byteCount = valueKey.length - prefix.length;
    if (byteCount <= Limits.MAX_INDEXED_BYTES || byteCount > MAX_ENCODED_BYTES) {
      return byteCount <= Limits.MAX_INDEXED_BYTES;
    }
    ByteReader reader = new ByteReader(valueKey, prefix.length, byteCount);
    ByteWriter countedValues = new ByteWriter();
    int escapeCount = 0;
    for (int position = 0; reader.hasRemaining(); position++) {
      Value value = decodeValue(position, reader);
      IndexKeys.encodeValue(value, countedValues);
      escapeCount += countEscapes(value);
    }
    return countedValues.size() - escapeCount <= Limits.MAX_INDEXED_BYTES;
  }

  /** Returns whether an entry may be written, which the previous release could not delete. */
  public boolean admitsEntry(byte[] valueKey, int clusterVersion) {
    // The catalog can have sort types before this node has learned of their cluster version.
    return (Feature.SPARSE_INDEX_VALUES.isEnabledAt(clusterVersion)
            || !definition.sortTypes().isEmpty())
        ? fitsLimit(valueKey)
        : valueKey.length - prefix.length <= Limits.MAX_INDEXED_BYTES;
  }

  /** A key has a second byte for each zero byte of a string or bytes value. */
  private static int countEscapes(Value stored) {
    return (int)
        switch (stored) {
          case Value.Text(String text) -> text.chars().filter(unit -> unit == 0).count();
          case Value.Bytes(byte[] bytes) ->
              IntStream.range(0, bytes.length).filter(index -> bytes[index] == 0).count();
          default -> 0;
        };
  }

  /** Returns the stored values of a value key or an entry key, or the text of their sort keys. */
  public List<Value> decodeValues(byte[] key) {
    ByteReader reader = new ByteReader(key, prefix.length, key.length - prefix.length);
    List<Value> values = new ArrayList<>(storedIndexes.length);
    for (int position = 0; position < storedIndexes.length; position++) {
      values.add(decodeValue(position, reader));
    }
    return values;
  }

  /** Returns the encoded partition key among {@code values}, or null if the index lacks a part. */
  public byte @Nullable [] findRoutingKey(List<Value> values) {
    List<Value> partitionKey = new ArrayList<>();
    for (Column column : table.getKeyColumns().subList(0, table.getPartitionColumnCount())) {
      int position = definition.columns().indexOf(column.name());
      if (position < 0) {
        return null;
      }
      partitionKey.add(values.get(position));
    }
    return KeyCodec.encodeValues(partitionKey);
  }

  /** Returns whether writes probe for its constraints. */
  public boolean isEnforced() {
    return definition.isEnforced();
  }

  /** Names the columns and values of a value key in an error message. */
  public String describeValues(byte[] valueKey) {
    return describeValues(valueKey, definition.columns());
  }

  /** Like the other {@code describeValues}, with one of {@code names} for each column. */
  public String describeValues(byte[] valueKey, List<String> names) {
    List<Value> values = decodeValues(valueKey);
    StringJoiner text = new StringJoiner(", ", "(", ")");
    for (int position = 0; position < storedIndexes.length; position++) {
      Column column = table.getStoredColumn(storedIndexes[position]);
      text.add(names.get(position) + "=" + TableLayout.describeValue(column, values.get(position)));
    }
    return text.toString();
  }

  /** Names the index in an error message. */
  public String describe() {
    return "index " + definition.name() + " of table " + table.getName();
  }

  public String describeOversizeRow(byte[] rowKey) {
    return "the values of %s in index %s exceed %d bytes"
        .formatted(table.describeKey(rowKey), definition.name(), Limits.MAX_INDEXED_BYTES);
  }

  public TableIndexes.Index getDefinition() {
    return definition;
  }
}
