package io.twofold.postgres;

import static io.twofold.postgres.SqlSession.quoteName;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.IndexSortTypes;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.rowstore.external.RowRange;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteWriter;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The statements that read and write the rows of one version of a table. Thread-safe. */
final class SqlTable {
  /** Ends {@link #getColumnList} if the table is partitioned. */
  static final String PARTITIONED_SUFFIX = " partitioned";

  private static final String DATA_EXCEPTION_STATE = "22000";
  private static final int FIRST_PAGE_KEY_COUNT = 1024;
  private static final int MAX_PAGE_KEY_COUNT = 16_384;

  /** Bounds the rows that a scan reads beyond the end of its page. */
  private static final int VARIABLE_LENGTH_ROW_COUNT = 32;

  /** A result ends with the row with which its variable-length values reach this size. */
  static final int MAX_RESULT_BYTES = 2 << 20;

  private final Catalog.Table table;
  private final TableLayout layout;
  private final Set<String> formerXmlArrays;
  private final String name;

  /** Excludes child tables, but not partitions. */
  private final String source;

  private final List<Column> keyColumns;
  private final List<Column> valueColumns;
  private final boolean hasVariableLengthValues;

  /** The key columns, then the value columns. */
  private final List<Column> columns;

  private final String columnList;
  private final String readSql;
  private final String writeSql;

  /**
   * Rows, and the state of the database in the statement that read them.
   *
   * @param unreadKeys the keys after the row that reached {@link #MAX_RESULT_BYTES}
   */
  record Result(FencingToken fence, List<Entry> rows, List<byte[]> unreadKeys) {}

  /** A stored value that its column's type in Twofold cannot hold. */
  static final class UnreadableValueException extends SQLException {
    private static final long serialVersionUID = 1;

    UnreadableValueException(String message) {
      super(message, DATA_EXCEPTION_STATE);
    }
  }

  SqlTable(String qualifiedName, Catalog.Table table, boolean isPartitioned) {
    this.source = isPartitioned ? qualifiedName : "ONLY " + qualifiedName;
    this.table = table;
    this.layout = new TableLayout(table);
    this.formerXmlArrays = IndexSortTypes.listFormerXmlArrays(table);
    this.name = qualifiedName;
    this.keyColumns = layout.getKeyColumns();
    this.valueColumns =
        table.schema().columns().stream()
            .filter(column -> layout.findKeyIndex(column.name()) < 0)
            .toList();
    this.hasVariableLengthValues = valueColumns.stream().anyMatch(SqlType::hasVariableLength);
    this.columns = Stream.concat(keyColumns.stream(), valueColumns.stream()).toList();
    this.columnList =
        String.join(",", TableDefinition.listColumnNames(table))
            + (isPartitioned ? PARTITIONED_SUFFIX : "");
    this.readSql = formatRead();
    this.writeSql = formatWrite();
  }

  /** Returns a key column as an expression that sorts as its encoding does. */
  static String formatSortKey(Column column) {
    return quoteName(column.name()) + (column.type() == ColumnType.STRING ? " COLLATE \"C\"" : "");
  }

  Catalog.Table getTable() {
    return table;
  }

  String getQualifiedName() {
    return name;
  }

  /** Returns {@link TableDefinition#listColumnNames}, joined with commas, and the kind. */
  String getColumnList() {
    return columnList;
  }

  TableLayout getLayout() {
    return layout;
  }

  /** Returns the select list for {@link #readRow}, from the alias {@code t}. */
  String formatOutputs() {
    return join(columns, this::formatOutput);
  }

  /**
   * Returns the size of the variable-length values in {@code alias}, a row of {@link
   * #formatOutputs}.
   */
  String formatValueBytes(String alias) {
    return hasVariableLengthValues
        ? valueColumns.stream()
            .filter(SqlType::hasVariableLength)
            .map(
                column ->
                    "coalesce(octet_length(%s.%s), 0)::int8"
                        .formatted(alias, quoteName(column.name())))
            .collect(joining(" + "))
        : "0";
  }

  Entry readRow(ResultSet row, int firstIndex) throws SQLException {
    return new Entry(readKey(row, firstIndex), readValues(row, firstIndex + keyColumns.size()));
  }

  /** Returns the rows that exist for a prefix of {@code keys}, in their order. */
  Result readRows(SqlSession session, RowDatabase.Caller caller, List<byte[]> keys)
      throws SQLException {
    List<byte[]> storableKeys = new ArrayList<>(keys.size());
    List<List<Value>> decodedKeys = new ArrayList<>(keys.size());
    for (byte[] key : keys) {
      List<Value> decodedKey = decodeKey(key);
      if (isStorableKey(decodedKey)) {
        storableKeys.add(key);
        decodedKeys.add(decodedKey);
      }
    }
    List<Object> parameters = new ArrayList<>(FencingToken.listParameters(caller, List.of(this)));
    addArrays(session, keyColumns, decodedKeys, parameters);
    List<Entry> rows = new ArrayList<>(keys.size());
    List<byte[]> unreadKeys = new ArrayList<>();
    List<FencingToken> fences =
        session.query(
            readSql,
            row -> {
              int firstIndex = FencingToken.COLUMN_COUNT + 1;
              if (row.getObject(firstIndex) != null) {
                rows.add(readRow(row, firstIndex));
                int ordinalIndex = firstIndex + columns.size();
                if (hasVariableLengthValues && row.getLong(ordinalIndex + 1) >= MAX_RESULT_BYTES) {
                  unreadKeys.addAll(
                      storableKeys.subList(row.getInt(ordinalIndex), storableKeys.size()));
                }
              }
              return FencingToken.readFrom(row);
            },
            parameters.toArray());
    return new Result(fences.getFirst(), rows, unreadKeys);
  }

  /** Inserts, replaces or deletes each row. A key that cannot be stored needs no deletion. */
  void writeRows(SqlSession session, List<Entry> rows) throws SQLException {
    List<List<Value>> storableRows = new ArrayList<>(rows.size());
    List<Boolean> deletionFlags = new ArrayList<>(rows.size());
    for (Entry row : rows) {
      List<Value> values = decodeRow(row);
      String validationError = findValidationError(values);
      if (validationError == null && isStorableKey(values)) {
        storableRows.add(values);
        deletionFlags.add(row.value().length == 0);
      } else if (row.value().length > 0) {
        throw new SQLException(
            "a row of table " + layout.getName() + ": " + validationError, DATA_EXCEPTION_STATE);
      }
    }
    List<Object> parameters = new ArrayList<>();
    addArrays(session, columns, storableRows, parameters);
    parameters.add(session.createArray("bool", deletionFlags.toArray(Boolean[]::new)));
    session.update(writeSql, parameters.toArray());
  }

  /**
   * Implements {@link RowDatabase.Snapshot#scan}. It reads pages of keys from the index, and then
   * the rows of those that the shard owns. A page that ends in another shard's partition skips the
   * rest of it.
   */
  void scanRows(
      SqlSession session,
      RowDatabase.Caller caller,
      RowRange range,
      int expectedCount,
      Predicate<byte[]> keyFilter,
      BooleanSupplier isCancelled,
      Predicate<Entry> consumer)
      throws SQLException {
    KeyBound lower = KeyBound.createLower(layout, range.fromKey());
    KeyBound upper = KeyBound.createUpper(layout, range.toKey());
    int limit = Math.min(expectedCount, FIRST_PAGE_KEY_COUNT) + 1;
    while (!isCancelled.getAsBoolean()) {
      List<byte[]> keys = readKeys(session, List.of(lower, upper), range.isReversed(), limit);
      List<byte[]> ownKeys = keys.stream().filter(range::contains).filter(keyFilter).toList();
      if (!passRows(session, caller, ownKeys, consumer.and(_ -> !isCancelled.getAsBoolean()))
          || keys.size() < limit
          || range.endsBefore(keys.getLast())) {
        return;
      }
      List<Value> last =
          keyFilter.test(keys.getLast())
              ? decodeKey(keys.getLast())
              : decodePartitionKey(keys.getLast());
      if (range.isReversed()) {
        upper = new KeyBound("<", last);
      } else {
        lower = new KeyBound(">", last);
      }
      // If a skipped partition has filled half of the page, a larger one would only read more of
      // the next.
      if (!decodePartitionKey(keys.get((keys.size() - 1) / 2)).equals(last)) {
        limit = Math.min(4 * limit, MAX_PAGE_KEY_COUNT);
      }
    }
  }

  private List<Value> decodePartitionKey(byte[] key) {
    return decodeKey(key).subList(0, layout.getPartitionColumnCount());
  }

  /** Returns whether {@code consumer} accepts more. */
  private boolean passRows(
      SqlSession session, RowDatabase.Caller caller, List<byte[]> keys, Predicate<Entry> consumer)
      throws SQLException {
    int step = hasVariableLengthValues ? VARIABLE_LENGTH_ROW_COUNT : FIRST_PAGE_KEY_COUNT;
    for (int start = 0; start < keys.size(); start += step) {
      List<byte[]> part = keys.subList(start, Math.min(keys.size(), start + step));
      while (!part.isEmpty()) {
        Result result = readRows(session, caller, part);
        for (Entry row : result.rows()) {
          if (!consumer.test(row)) {
            return false;
          }
        }
        part = result.unreadKeys();
      }
    }
    return true;
  }

  private List<byte[]> readKeys(
      SqlSession session, List<KeyBound> bounds, boolean isReversed, int limit)
      throws SQLException {
    StringBuilder condition = new StringBuilder("true");
    List<Object> parameters = new ArrayList<>();
    for (KeyBound bound : bounds) {
      List<Column> bounded = keyColumns.subList(0, bound.values().size());
      if (!bounded.isEmpty()) {
        condition.append(
            " AND (%s) %s (%s)"
                .formatted(
                    join(bounded, SqlTable::formatSortKey),
                    bound.operator(),
                    join(bounded, SqlType::formatParameter)));
        bound.values().forEach(value -> parameters.add(requireNonNull(SqlType.toJdbc(value))));
      }
    }
    parameters.add(limit);
    String order =
        join(keyColumns, column -> "t." + formatSortKey(column) + (isReversed ? " DESC" : ""));
    return session.query(
        "SELECT %s FROM %s t WHERE %s ORDER BY %s LIMIT ?"
            .formatted(join(keyColumns, this::formatOutput), source, condition, order),
        row -> readKey(row, 1),
        parameters.toArray());
  }

  /**
   * The outer join yields the fence even if no row exists. With variable-length values, each row is
   * followed by the ordinal of its key and by the running total of their sizes, which PostgreSQL
   * computes without fetching or decompressing them.
   */
  private String formatRead() {
    String lookup =
        """
        ROWS FROM (%s) WITH ORDINALITY s(%s, "#")
        CROSS JOIN LATERAL (SELECT %s FROM %s t WHERE %s LIMIT 1) found
        """
            .formatted(
                join(keyColumns, SqlTable::formatUnnest),
                joinNames("", keyColumns),
                formatOutputs(),
                source,
                formatKeyEquality());
    if (!hasVariableLengthValues) {
      return """
          SELECT fence.*, found.* FROM (%s) fence LEFT JOIN (%s) ON true ORDER BY s."#"
          """
          .formatted(FencingToken.QUERY, lookup);
    }
    String rowBytes = formatValueBytes("found");
    return """
        SELECT fence.*, sized.* FROM (%1$s) fence
        LEFT JOIN (
          SELECT found.*, s."#", sum(%3$s) OVER (ORDER BY s."#" ROWS UNBOUNDED PRECEDING) "total bytes",
            %3$s "row bytes"
          FROM %2$s
        ) sized ON "total bytes" - "row bytes" < %4$s ORDER BY sized."#"
        """
        .formatted(FencingToken.QUERY, lookup, rowBytes, MAX_RESULT_BYTES);
  }

  private String formatWrite() {
    List<Column> updatedColumns = listWritableColumns(valueColumns);
    List<Column> insertedColumns = listWritableColumns(columns);
    String update =
        updatedColumns.isEmpty()
            ? "DO NOTHING"
            : "UPDATE SET "
                + join(
                    updatedColumns,
                    column -> quoteName(column.name()) + " = " + formatSource(column));
    return """
        MERGE INTO %s t USING ROWS FROM (%s, unnest(?::bool[])) s(%s, "is deleted") ON %s
        WHEN MATCHED AND s."is deleted" THEN DELETE
        WHEN MATCHED THEN %s
        WHEN NOT MATCHED AND NOT s."is deleted" THEN INSERT (%s) OVERRIDING SYSTEM VALUE VALUES (%s)
        """
        .formatted(
            name,
            join(columns, SqlTable::formatUnnest),
            joinNames("", columns),
            formatKeyEquality(),
            update,
            joinNames("", insertedColumns),
            join(insertedColumns, SqlTable::formatSource));
  }

  private String formatKeyEquality() {
    return "(%s) = (%s)"
        .formatted(joinNames("t.", keyColumns), join(keyColumns, SqlTable::formatSource));
  }

  private static String formatSource(Column column) {
    return SqlType.formatInput(column, "s." + quoteName(column.name()));
  }

  private static List<Column> listWritableColumns(List<Column> columns) {
    return columns.stream().filter(column -> !column.traits().isGenerated()).toList();
  }

  private boolean isStorableKey(List<Value> values) {
    return IntStream.range(0, keyColumns.size())
        .allMatch(index -> SqlType.isStorableKey(keyColumns.get(index), values.get(index)));
  }

  private List<Value> decodeKey(byte[] key) {
    List<Value> values = new ArrayList<>(columns.size());
    for (Value stored : layout.decodeKey(key)) {
      values.add(keyColumns.get(values.size()).fromStored(stored));
    }
    return values;
  }

  /** Returns a value for each of {@link #columns}. */
  private List<Value> decodeRow(Entry row) {
    List<Value> values = decodeKey(row.key());
    Value[] stored = row.value().length == 0 ? null : layout.decodeValues(row.value());
    for (Column column : valueColumns) {
      values.add(
          stored == null
              ? Value.NULL
              : column.fromStored(stored[layout.findValueIndex(column.name())]));
    }
    return values;
  }

  private byte[] readKey(ResultSet row, int firstIndex) throws SQLException {
    ByteWriter key = new ByteWriter(32).writeRaw(layout.getPrefix().bytes());
    for (int index = 0; index < keyColumns.size(); index++) {
      Column column = keyColumns.get(index);
      KeyCodec.encode(readStoredValue(row, firstIndex + index, column), key);
    }
    return key.toByteArray();
  }

  private byte[] readValues(ResultSet row, int firstIndex) throws SQLException {
    Value[] values = new Value[layout.getValueColumns().size()];
    // An attempt may have prepared an add to a column that has been dropped since.
    Arrays.fill(values, Value.of(0));
    for (int index = 0; index < valueColumns.size(); index++) {
      Column column = valueColumns.get(index);
      values[layout.findValueIndex(column.name())] =
          readStoredValue(row, firstIndex + index, column);
    }
    return RowCodec.encode(values);
  }

  /** Fails the read, and not the node, on a value that no flush can have written (R27). */
  private Value readStoredValue(ResultSet row, int index, Column column) throws SQLException {
    Value value = SqlType.readValue(row, index, column);
    if (value == null || (value instanceof Value.Null && !column.nullable())) {
      throw new UnreadableValueException(
          "column %s of table %s has a value outside its type %s"
              .formatted(column.name(), layout.getName(), column.describeType()));
    }
    return column.toStored(value);
  }

  private static @Nullable String findValidationError(List<Value> values) {
    for (Value value : values) {
      String validationError = SqlType.findValidationError(value);
      if (validationError != null) {
        return validationError;
      }
    }
    return null;
  }

  private static void addArrays(
      SqlSession session, List<Column> columns, List<List<Value>> rows, List<Object> parameters)
      throws SQLException {
    for (int index = 0; index < columns.size(); index++) {
      int columnIndex = index;
      parameters.add(
          SqlType.createArray(
              session, columns.get(index), rows.size(), row -> rows.get(row).get(columnIndex)));
    }
  }

  private String formatOutput(Column column) {
    if (PrintedTypes.isMarked(column)) {
      return "CASE WHEN t.%1$s NOTNULL THEN concat(t.%1$s) END AS %1$s"
          .formatted(quoteName(column.name()));
    }
    return "t.%s%s::%s"
        .formatted(
            quoteName(column.name()),
            formerXmlArrays.contains(column.name()) ? "" : PrintedTypes.getExactCast(column),
            SqlType.getName(column));
  }

  private static String formatUnnest(Column column) {
    return "unnest(" + SqlType.formatArrayParameter(column) + ")";
  }

  private static String joinNames(String qualifier, List<Column> columns) {
    return join(columns, column -> qualifier + quoteName(column.name()));
  }

  private static String join(List<Column> columns, Function<Column, String> formatter) {
    return columns.stream().map(formatter).collect(joining(", "));
  }
}
