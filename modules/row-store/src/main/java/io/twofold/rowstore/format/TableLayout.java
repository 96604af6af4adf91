package io.twofold.rowstore.format;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Bounds;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TableIndexes;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * How one version of a table maps to stored keys and rows. Values are in their stored form ({@link
 * Column#toStored}), except those that are returned by column name.
 */
public final class TableLayout {
  /** Above the tags and lengths around one column in a reply. */
  private static final int FRAMING_BYTES_PER_COLUMN = 16;

  private static final Column DROPPED = Column.of("dropped", ColumnType.BYTES).withNullable();

  private final Catalog.Table table;
  final TableSchema schema;
  private final ByteKey prefix;
  private final List<Column> keyColumns = new ArrayList<>();
  private final List<Column> valueColumns = new ArrayList<>();
  private final Map<String, Integer> keyIndexes = new HashMap<>();
  private final Map<String, Integer> valueIndexes;

  /** For each column of the schema, its index in the key columns followed by the value columns. */
  private final int[] storedIndexes;

  private final BitSet droppedIndexes = new BitSet();
  private final List<Bounds> keyBounds;
  private final List<Bounds> valueBounds;
  private final long[] minIntegers;
  private final long[] maxIntegers;
  private final Value[] defaults;
  private final byte[] defaultRow;
  private final int rowOverheadBytes;
  private final int rowExpansionBytes;
  private final IndexLayouts indexes;
  private final List<Column> lengthLimitedColumns;
  private final DryRunColumns dryRunColumns;

  public TableLayout(Catalog.Table table) {
    this.table = table;
    this.schema = table.schema();
    this.prefix = new ByteKey(RowKeys.encodeTablePrefix(table.id()));
    Map<String, Column> columns = new LinkedHashMap<>();
    schema.columns().forEach(column -> columns.put(column.name(), column));
    for (List<String> names : List.of(schema.partitionKey(), schema.clusteringKey())) {
      for (String name : names) {
        keyIndexes.put(name, keyColumns.size());
        keyColumns.add(requireNonNull(columns.remove(name)));
      }
    }
    this.lengthLimitedColumns =
        schema.columns().stream()
            .filter(column -> column.maxLength() > 0 || column.traits().maxBytes() > 0)
            .toList();
    this.valueIndexes = table.mapValueIndexes();
    this.storedIndexes =
        schema.columns().stream().mapToInt(column -> findStoredIndex(column.name())).toArray();
    table.droppedIndexes().forEach(droppedIndexes::set);
    valueColumns.addAll(
        Collections.nCopies(columns.size() + table.droppedIndexes().size(), DROPPED));
    columns.forEach(
        (name, column) -> valueColumns.set(requireNonNull(valueIndexes.get(name)), column));
    this.keyBounds = keyColumns.stream().map(table::getEnforcedBounds).toList();
    this.valueBounds = valueColumns.stream().map(table::getEnforcedBounds).toList();
    this.minIntegers = new long[valueColumns.size()];
    this.maxIntegers = new long[valueColumns.size()];
    for (int index = 0; index < valueColumns.size(); index++) {
      Column column = valueColumns.get(index);
      minIntegers[index] = toIntegerBound(column, valueBounds.get(index).min(), Long.MIN_VALUE);
      maxIntegers[index] = toIntegerBound(column, valueBounds.get(index).max(), Long.MAX_VALUE);
    }
    this.defaults =
        valueColumns.stream()
            .map(
                column ->
                    column.toStored(Objects.requireNonNullElse(column.defaultValue(), Value.NULL)))
            .toArray(Value[]::new);
    this.defaultRow = RowCodec.encode(defaults);
    this.rowExpansionBytes =
        schema.columns().stream().mapToInt(column -> column.type().getMaxExpansionBytes()).sum();
    this.rowOverheadBytes =
        schema.columns().stream()
            .mapToInt(
                column ->
                    FRAMING_BYTES_PER_COLUMN
                        + column.name().length()
                        + column.getDefaultByteCount())
            .sum();
    this.dryRunColumns = new DryRunColumns(keyColumns, valueColumns);
    this.indexes = new IndexLayouts(this, table.id(), table.indexes());
  }

  /** Returns whether PostgreSQL, and not the catalog, defines the table's defaults. */
  public boolean isAttached() {
    return table.attachedVersion() > 0;
  }

  public DryRunColumns getDryRunColumns() {
    return dryRunColumns;
  }

  public IndexLayouts getIndexes() {
    return indexes;
  }

  /** Returns the most that column names and defaults add to a stored row when it is returned. */
  public int getRowOverheadBytes() {
    return rowOverheadBytes;
  }

  /**
   * Returns the most that values which are sent as text add beyond {@link #getRowOverheadBytes}.
   */
  public int getRowExpansionBytes() {
    return rowExpansionBytes;
  }

  public String getName() {
    return schema.name();
  }

  /** Returns the catalog version below which a request's binding to this table is outdated. */
  public long getAlteredVersion() {
    return table.alteredVersion();
  }

  public long getAttachedVersion() {
    return table.attachedVersion();
  }

  /** Counts dropped columns too, so the number never falls. */
  public int getColumnCount() {
    return keyColumns.size() + valueColumns.size();
  }

  /** Returns the layout without the columns added since the table had {@code columnCount}. */
  public TableLayout limitColumns(int columnCount) {
    if (columnCount == getColumnCount()) {
      return this;
    }
    int valueCount = columnCount - keyColumns.size();
    List<Column> columns =
        schema.columns().stream()
            .filter(column -> findValueIndex(column.name()) < valueCount)
            .toList();
    return new TableLayout(
        new Catalog.Table(
            table.id(),
            new TableSchema(schema.name(), schema.partitionKey(), schema.clusteringKey(), columns),
            table.droppedIndexes().stream().filter(index -> index < valueCount).toList(),
            table.alteredVersion(),
            table.attachedVersion(),
            List.of(),
            TableIndexes.NONE));
  }

  /** Returns the layout without the narrower bounds that are still being checked. */
  public TableLayout withCheckedBounds() {
    return table.checkedColumns().isEmpty()
        ? this
        : new TableLayout(table.withSchema(table.getCheckedSchema()));
  }

  /** Returns the prefix of all keys of the table. */
  public ByteKey getPrefix() {
    return prefix;
  }

  /** Returns the partition key columns followed by the clustering key columns. */
  public List<Column> getKeyColumns() {
    return keyColumns;
  }

  public int getPartitionColumnCount() {
    return schema.partitionKey().size();
  }

  public boolean isClustered() {
    return !schema.clusteringKey().isEmpty();
  }

  public boolean isDropped(int valueIndex) {
    return droppedIndexes.get(valueIndex);
  }

  /** See {@link Catalog.Table#getEnforcedBounds}. */
  public Bounds getKeyBounds(int keyIndex) {
    return keyBounds.get(keyIndex);
  }

  public Bounds getValueBounds(int valueIndex) {
    return valueBounds.get(valueIndex);
  }

  /** Returns the lowest stored value that an int64 or decimal column's min and type allow. */
  public long getMinInteger(int valueIndex) {
    return minIntegers[valueIndex];
  }

  public long getMaxInteger(int valueIndex) {
    return maxIntegers[valueIndex];
  }

  /** Returns whether a stored value is within the precision of its column, if that has one. */
  public boolean fitsPrecision(int valueIndex, long number) {
    Column column = valueColumns.get(valueIndex);
    return number >= toIntegerBound(column, null, Long.MIN_VALUE)
        && number <= toIntegerBound(column, null, Long.MAX_VALUE);
  }

  public boolean allowsInteger(int valueIndex, long number) {
    return number >= minIntegers[valueIndex] && number <= maxIntegers[valueIndex];
  }

  /**
   * Returns the columns outside the key by value index, with a placeholder for each dropped one.
   */
  public List<Column> getValueColumns() {
    return valueColumns;
  }

  /** Returns the index of a key column, or -1. */
  public int findKeyIndex(String columnName) {
    return keyIndexes.getOrDefault(columnName, -1);
  }

  /** Returns the value index of a column, or -1. */
  public int findValueIndex(String columnName) {
    return valueIndexes.getOrDefault(columnName, -1);
  }

  /** Returns a new row in which each column has its default, or null if it has none. */
  public Value[] createDefaultValues() {
    return defaults.clone();
  }

  /** Decodes a stored row by value index. Columns added since it was written take their default. */
  public Value[] decodeValues(byte[] row) {
    return RowCodec.decode(row, defaults);
  }

  /** Returns {@link #createDefaultValues} as a stored row, which must not be modified. */
  public byte[] getDefaultRow() {
    return defaultRow;
  }

  /** Returns a stored row with the defaults of the columns added since it was written. */
  public byte[] addMissingColumns(byte[] row) {
    return RowCodec.encode(decodeValues(row));
  }

  /** Returns a stored row with null in each dropped column. It adds no missing column. */
  public byte[] eraseDroppedColumns(byte[] row) {
    if (droppedIndexes.isEmpty()) {
      return row;
    }
    Value[] values = RowCodec.decode(row, new Value[0]);
    droppedIndexes.stream()
        .filter(index -> index < values.length)
        .forEach(index -> values[index] = Value.NULL);
    return RowCodec.encode(values);
  }

  /** Decodes the values of a row key, or of a prefix that ends at a column boundary. */
  public List<Value> decodeKey(byte[] key) {
    ByteReader reader = openKey(key);
    List<Value> values = new ArrayList<>(keyColumns.size());
    while (reader.hasRemaining()) {
      values.add(KeyCodec.decode(keyColumns.get(values.size()).type(), reader));
    }
    return values;
  }

  /** Decodes a stored key and row into all columns by name, in schema order. */
  public Map<String, Value> decodeColumns(byte[] key, byte[] row) {
    Map<String, Value> columns = LinkedHashMap.newLinkedHashMap(storedIndexes.length);
    decodeEntries(key, row, getColumnCount())
        .forEach(entry -> columns.put(entry.getKey(), entry.getValue()));
    return columns;
  }

  /**
   * Like {@link #decodeColumns}, but retains {@code key} and {@code row} and decodes at each
   * access. The view lacks the columns added since the table had {@code columnCount}.
   */
  public Map<String, Value> viewColumns(byte[] key, byte[] row, int columnCount) {
    return new RowColumns(this, key, row, columnCount);
  }

  /** Returns why a string of the key or the row exceeds its column's length, or null. */
  public @Nullable String findLengthError(byte[] key, byte[] row) {
    if (lengthLimitedColumns.isEmpty()) {
      return null;
    }
    Map<String, Value> values = new HashMap<>(viewColumns(key, row, getColumnCount()));
    for (Column column : lengthLimitedColumns) {
      String error = column.findLengthError(values.getOrDefault(column.name(), Value.NULL));
      if (error != null) {
        return "column %s of %s: %s".formatted(column.name(), describeKey(key), error);
      }
    }
    return null;
  }

  List<Map.Entry<String, Value>> decodeEntries(byte[] key, byte[] row, int columnCount) {
    List<Value> keyValues = decodeKey(key);
    Value[] values = decodeValues(row);
    List<Map.Entry<String, Value>> entries = new ArrayList<>(storedIndexes.length);
    for (int index = 0; index < storedIndexes.length; index++) {
      int storedIndex = storedIndexes[index];
      if (storedIndex < columnCount) {
        Column column = schema.columns().get(index);
        int valueIndex = storedIndex - keyColumns.size();
        Value stored = valueIndex < 0 ? keyValues.get(storedIndex) : values[valueIndex];
        entries.add(Map.entry(column.name(), column.fromStored(stored)));
      }
    }
    return Collections.unmodifiableList(entries);
  }

  @Nullable Value decodeColumn(byte[] key, byte[] row, int columnCount, String columnName) {
    int storedIndex = findStoredIndex(columnName);
    if (storedIndex < 0 || storedIndex >= columnCount) {
      return null;
    }
    return getStoredColumn(storedIndex).fromStored(decodeStoredValue(key, row, storedIndex));
  }

  public Value decodeStoredValue(byte[] key, byte[] row, int storedIndex) {
    int valueIndex = storedIndex - keyColumns.size();
    return valueIndex < 0
        ? decodeKey(key).get(storedIndex)
        : RowCodec.decodeValue(row, valueIndex, defaults[valueIndex]);
  }

  /** Like {@link #decodeStoredValue} by stored index, but walks the row only once. */
  public IntFunction<Value> viewStoredValues(byte[] key, byte[] row) {
    EncodedValues values = new EncodedValues().wrapRow(row);
    List<Value> keyValues = new ArrayList<>();
    return storedIndex -> {
      int valueIndex = storedIndex - keyColumns.size();
      if (valueIndex >= 0) {
        return valueIndex < values.count() ? values.decodeValue(valueIndex) : defaults[valueIndex];
      }
      if (keyValues.isEmpty()) {
        keyValues.addAll(decodeKey(key));
      }
      return keyValues.get(storedIndex);
    };
  }

  public Column getStoredColumn(int storedIndex) {
    int valueIndex = storedIndex - keyColumns.size();
    return valueIndex < 0 ? keyColumns.get(storedIndex) : valueColumns.get(valueIndex);
  }

  int countVisibleColumns(int columnCount) {
    return (int) Arrays.stream(storedIndexes).filter(index -> index < columnCount).count();
  }

  /** Returns the index of a column in the key columns followed by the value columns, or -1. */
  public int findStoredIndex(String columnName) {
    int valueIndex = findValueIndex(columnName);
    return valueIndex < 0 ? findKeyIndex(columnName) : keyColumns.size() + valueIndex;
  }

  /** Returns the length of the prefix of a row key that ends with its partition key. */
  public int getPartitionPrefixLength(ByteSlice key) {
    if (!isClustered()) {
      return key.length();
    }
    ByteReader reader = new ByteReader(key.array(), key.offset(), key.length());
    reader.skip(prefix.bytes().length);
    for (int index = 0; index < getPartitionColumnCount(); index++) {
      KeyCodec.decode(keyColumns.get(index).type(), reader);
    }
    return reader.position() - key.offset();
  }

  public int getPartitionPrefixLength(byte[] key) {
    return getPartitionPrefixLength(new ByteSlice().wrap(key));
  }

  /**
   * Returns the shard of a row key or partition prefix. The table id is not hashed, so equal
   * partition keys of different tables share a shard.
   */
  public ShardId locateKey(byte[] key, ShardMap shardMap) {
    return locatePartition(key, getPartitionPrefixLength(key), shardMap);
  }

  /** Like {@link #locateKey}, given the key's {@link #getPartitionPrefixLength}. */
  public ShardId locatePartition(byte[] key, int partitionPrefixLength, ShardMap shardMap) {
    int offset = prefix.bytes().length;
    return shardMap.locateKey(Role.ROW, key, offset, partitionPrefixLength - offset);
  }

  /** Names a row, a partition or the table in an error message. */
  public String describeKey(byte[] key) {
    List<Value> values = decodeKey(key);
    if (values.isEmpty()) {
      return "table " + getName();
    }
    StringBuilder text = new StringBuilder(values.size() < keyColumns.size() ? "partition" : "row");
    for (int index = 0; index < values.size(); index++) {
      text.append(index == 0 ? " (" : ", ")
          .append(keyColumns.get(index).name())
          .append('=')
          .append(describeValue(keyColumns.get(index), values.get(index)));
    }
    return text.append(") of table ").append(getName()).toString();
  }

  /** Formats a stored value for an error message. */
  public static String describeValue(Column column, Value stored) {
    return column.fromStored(stored).describe();
  }

  private static long toIntegerBound(Column column, @Nullable Value bound, long widest) {
    if (bound != null && column.toStored(bound) instanceof Value.Int64(long number)) {
      return number;
    }
    return column.type() == ColumnType.DECIMAL
        ? Long.signum(widest) * (Math.powExact(10L, column.precision()) - 1)
        : widest;
  }

  private ByteReader openKey(byte[] key) {
    return new ByteReader(key, prefix.bytes().length, key.length - prefix.bytes().length);
  }
}
