package io.twofold.postgres;

import static io.twofold.postgres.SqlSession.quoteName;
import static java.util.stream.Collectors.joining;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.rowstore.format.TableLayout;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The statements that give a PostgreSQL table the columns of a table of the catalog. */
final class TableDefinition {
  private static final int MAX_NAME_LENGTH = 63;

  /**
   * A heap tuple has at most 8,160 bytes, and its header up to 224, since dropped columns stay in
   * the bitmap of nulls.
   */
  private static final int MAX_INLINE_BYTES = 8_160 - 224;

  /** The indexes that equal a table's primary key, but have no collation other than "C". */
  private static final String SELECT_KEY_ORDER_INDEX =
      """
      SELECT FROM pg_index p JOIN pg_index i USING (indrelid, indclass, indoption)
      WHERE indrelid = ?::regclass AND p.indisprimary AND i.indisvalid AND i.indpred ISNULL
        AND (i.indkey::int2[])[0:i.indnkeyatts - 1] = (p.indkey::int2[])[0:p.indnkeyatts - 1]
        AND NOT EXISTS (SELECT FROM pg_collation WHERE oid = ANY (i.indcollation) AND collname <> 'C')
      """;

  private final SqlSession session;
  private final String qualifiedName;
  private final Catalog.Table table;
  private final TableSchema schema;
  private final TableLayout layout;

  TableDefinition(SqlSession session, String qualifiedName, Catalog.Table table) {
    this.session = session;
    this.qualifiedName = qualifiedName;
    this.table = table;
    this.schema = table.schema();
    this.layout = new TableLayout(table);
  }

  /** PostgreSQL would cut a longer name without an error. */
  static void requireShortName(String name) {
    if (name.length() > MAX_NAME_LENGTH) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "the name %s exceeds PostgreSQL's limit of %d characters"
              .formatted(name, MAX_NAME_LENGTH));
    }
  }

  /**
   * Returns the names of the key columns, and then of the others by value index, with an empty one
   * for a dropped column. A column keeps its index in this list when it is renamed.
   */
  static List<String> listColumnNames(Catalog.Table table) {
    TableLayout layout = new TableLayout(table);
    int keyCount = layout.getKeyColumns().size();
    List<String> names =
        new ArrayList<>(Collections.nCopies(keyCount + layout.createDefaultValues().length, ""));
    for (Column column : table.schema().columns()) {
      int keyIndex = layout.findKeyIndex(column.name());
      names.set(
          keyIndex >= 0 ? keyIndex : keyCount + layout.findValueIndex(column.name()),
          column.name());
    }
    return names;
  }

  /** The free space lets an update stay in its page, and so leave the index alone. */
  void createTable() throws SQLException {
    requireRowsFitPage();
    session.execute(
        "CREATE TABLE %s (%s, PRIMARY KEY (%s)) WITH (fillfactor = 90)"
            .formatted(
                qualifiedName,
                schema.columns().stream()
                    .map(TableDefinition::omitUnreadableDefault)
                    .map(this::formatColumn)
                    .collect(joining(", ")),
                layout.getKeyColumns().stream()
                    .map(column -> quoteName(column.name()))
                    .collect(joining(", "))));
  }

  /** Adds an index in key order, unless the primary key or another index has that order. */
  void prepareAttachedTable() throws SQLException {
    requireRowsFitPage();
    if (!session.hasResult(SELECT_KEY_ORDER_INDEX, qualifiedName)) {
      session.execute(
          "CREATE INDEX ON %s (%s)"
              .formatted(
                  qualifiedName,
                  layout.getKeyColumns().stream()
                      .map(SqlTable::formatSortKey)
                      .collect(joining(", "))));
    }
  }

  /** {@code oldNames} is {@link #listColumnNames} of any earlier version of the table. */
  void alterColumns(List<String> oldNames) throws SQLException {
    requireRowsFitPage();
    List<String> newNames = listColumnNames(table);
    newNames.forEach(TableDefinition::requireShortName);
    // Columns may have swapped names, so each goes through a name that no column can have.
    Map<String, String> newNamesByTemporaryName = new TreeMap<>();
    for (int index = 0; index < oldNames.size(); index++) {
      if (newNames.get(index).equals(oldNames.get(index))) {
        continue;
      }
      if (newNames.get(index).isEmpty()) {
        alterTable("DROP COLUMN " + quoteName(oldNames.get(index)));
      } else {
        renameColumn(oldNames.get(index), "#" + index);
        newNamesByTemporaryName.put("#" + index, newNames.get(index));
      }
    }
    for (Map.Entry<String, String> names : newNamesByTemporaryName.entrySet()) {
      requireUnusedName(names.getValue());
      renameColumn(names.getKey(), names.getValue());
    }
    Set<String> addedNames = Set.copyOf(newNames.subList(oldNames.size(), newNames.size()));
    for (Column column : schema.columns()) {
      if (addedNames.contains(column.name())) {
        requireUnusedName(column.name());
        alterTable("ADD COLUMN " + formatColumn(column));
      }
    }
  }

  /**
   * Release 0.2.0 attached tables with a default such as {@code 'infinity'}, which its backups
   * hold. No row has that value, because a write that would take it aborts.
   */
  private static Column omitUnreadableDefault(Column column) {
    return column.defaultValue() instanceof Value.Timestamp(Instant time)
            && !SqlType.isInRange(time)
        ? column.withDefault(Value.NULL)
        : column;
  }

  private void requireUnusedName(String columnName) throws SQLException {
    if (session.hasResult(
        "SELECT FROM pg_attribute WHERE attrelid = ?::regclass AND attname = ? AND attnum > 0",
        qualifiedName,
        columnName)) {
      throw TwofoldException.invalid(
          ErrorCode.ALREADY_EXISTS,
          "table %s already has a column %s in PostgreSQL; to use that, detach the table and attach it again"
              .formatted(schema.name(), columnName));
    }
  }

  private void renameColumn(String oldName, String newName) throws SQLException {
    alterTable("RENAME COLUMN %s TO %s".formatted(quoteName(oldName), quoteName(newName)));
  }

  private void alterTable(String action) throws SQLException {
    session.execute("ALTER TABLE " + qualifiedName + " " + action);
  }

  private String formatColumn(Column column) {
    requireShortName(column.name());
    String validationError =
        SqlType.findValidationError(Objects.requireNonNullElse(column.defaultValue(), Value.NULL));
    if (validationError != null) {
      throw TwofoldException.invalid(
          ErrorCode.TYPE_MISMATCH,
          "the default of column " + column.name() + ": " + validationError);
    }
    boolean isTextKey =
        column.type() == ColumnType.STRING && layout.findKeyIndex(column.name()) >= 0;
    return quoteName(column.name())
        + " "
        + SqlType.formatType(column)
        + (isTextKey ? " COLLATE \"C\"" : "")
        + (column.nullable() ? "" : " NOT NULL")
        + (column.defaultValue() == null
            ? ""
            : " DEFAULT " + SqlType.formatLiteral(column.defaultValue()));
  }

  /** A row that does not fit would fail its flush, after its transaction has committed (R9). */
  private void requireRowsFitPage() {
    int byteCount = schema.columns().stream().mapToInt(SqlType::getMaxInlineBytes).sum();
    if (byteCount > MAX_INLINE_BYTES) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "table %s has too many columns for PostgreSQL: a row could take %d bytes of a page, the limit is %d"
              .formatted(schema.name(), byteCount, MAX_INLINE_BYTES));
    }
  }
}
