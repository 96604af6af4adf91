package io.twofold.postgres;

import static io.twofold.postgres.SqlSession.quoteName;
import static java.util.stream.Collectors.joining;

import io.twofold.model.Column;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.transaction.textheld.TextHeldType;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of an existing table that PostgreSQL holds, but would fail to read or to flush.
 */
record StoredRowCheck(SqlSession session, String qualifiedName, TableSchema schema) {
  /** A row that is not compressed has the same index entries in a flush if they are this short. */
  private static final int MAX_UNCHECKED_BYTES = 2_000;

  private static final int SHORT_VALUE_FETCH_COUNT = 2_000;
  private static final int LONG_VALUE_FETCH_COUNT = 4;

  private static final String VIRTUAL_COLUMNS =
      "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND attgenerated = 'v' AND NOT attisdropped";

  /** Only a read computes a virtual column. */
  List<String> listUnreadableColumns() throws SQLException {
    List<String> violations = new ArrayList<>();
    for (String name : session.queryStrings(VIRTUAL_COLUMNS, qualifiedName)) {
      addViolation(
          "a row fails to compute column " + name,
          "SELECT count(%s) FROM %s".formatted(quoteName(name), qualifiedName),
          violations);
    }
    return violations;
  }

  /**
   * A flush sets every column afresh, so an index entry loses the compression that an earlier
   * update has taken from the heap. Writes the rows with long values of {@code indexedNames} so.
   */
  List<String> listOversizedEntries(Set<String> indexedNames) throws SQLException {
    List<String> names =
        schema.columns().stream()
            .filter(
                column -> indexedNames.contains(column.name()) && SqlType.hasVariableLength(column))
            .map(column -> quoteName(column.name()))
            .toList();
    List<String> violations = new ArrayList<>();
    if (!names.isEmpty()) {
      List<Column> columns =
          schema.columns().stream().filter(column -> !column.traits().isGenerated()).toList();
      addViolation(
          "a row would not fit an index once a flush writes all its columns",
          """
          CREATE TABLE pg_temp.twofold_row_check (LIKE %1$s INCLUDING COMPRESSION INCLUDING GENERATED INCLUDING INDEXES INCLUDING STORAGE);
          INSERT INTO pg_temp.twofold_row_check (%2$s) SELECT %3$s FROM %1$s WHERE %4$s > %5$d OR %6$s;
          DROP TABLE pg_temp.twofold_row_check
          """
              .formatted(
                  qualifiedName,
                  columns.stream().map(column -> quoteName(column.name())).collect(joining(", ")),
                  columns.stream().map(StoredRowCheck::formatFreshValue).collect(joining(", ")),
                  names.stream()
                      .map("coalesce(octet_length(%s::text), 0)::int8"::formatted)
                      .collect(joining(" + ")),
                  MAX_UNCHECKED_BYTES,
                  names.stream()
                      .map("pg_column_compression(%s) NOTNULL"::formatted)
                      .collect(joining(" OR "))),
          violations);
    }
    return violations;
  }

  /** A flush checks the whole row again, with other settings than the row's writer may have had. */
  List<String> listViolatedChecks(List<String> failureConditions) throws SQLException {
    List<String> violations = new ArrayList<>();
    if (!failureConditions.isEmpty()) {
      addViolation(
          "a row would fail its flush, which has the time zone UTC",
          """
          CREATE TABLE pg_temp.twofold_row_check (LIKE %1$s INCLUDING CONSTRAINTS);
          INSERT INTO pg_temp.twofold_row_check SELECT * FROM %1$s WHERE %2$s LIMIT 1;
          DROP TABLE pg_temp.twofold_row_check
          """
              .formatted(qualifiedName, String.join(" OR ", failureConditions)),
          violations);
    }
    return violations;
  }

  /** A restored or imported column is text here, but its comparisons rely on its source's form. */
  List<String> listMisspelledValues() throws SQLException {
    List<String> violations = new ArrayList<>();
    for (Column column : schema.columns()) {
      TextHeldType type = column.traits().isOpaqueCopy() ? TextHeldType.findType(column) : null;
      if (type == null) {
        continue;
      }
      String text = findMisspelledValue(column, type, "<=", SHORT_VALUE_FETCH_COUNT);
      text = text == null ? findMisspelledValue(column, type, ">", LONG_VALUE_FETCH_COUNT) : text;
      if (text != null) {
        violations.add(
            "column %s has %s, which is not how PostgreSQL prints its type %s"
                .formatted(column.name(), Value.of(text).describe(), type.getName()));
      }
    }
    return violations;
  }

  private @Nullable String findMisspelledValue(
      Column column, TextHeldType type, String sizeOperator, int fetchCount) throws SQLException {
    session.execute(
        "DECLARE stored_values CURSOR FOR SELECT %1$s FROM %2$s WHERE octet_length(%1$s) %3$s %4$d"
            .formatted(quoteName(column.name()), qualifiedName, sizeOperator, MAX_UNCHECKED_BYTES));
    List<String> texts;
    String misspelled;
    do {
      texts = session.queryStrings("FETCH %d FROM stored_values".formatted(fetchCount));
      misspelled =
          texts.stream()
              .filter(text -> !text.equals(type.findStoredText(text)))
              .findAny()
              .orElse(null);
    } while (misspelled == null && !texts.isEmpty());
    session.execute("CLOSE stored_values");
    return misspelled;
  }

  /** A concatenation decompresses a value. */
  private static String formatFreshValue(Column column) {
    String name = quoteName(column.name());
    return SqlType.hasVariableLength(column)
        ? SqlType.formatInput(column, "(%s::%s || '')".formatted(name, SqlType.getName(column)))
        : name;
  }

  /** Adds {@code problem} to {@code violations} if {@code sql} fails because of a row. */
  private void addViolation(String problem, String sql, List<String> violations)
      throws SQLException {
    try {
      session.runInSavepoint(() -> session.execute(sql));
    } catch (SQLException e) {
      if (!SqlFailures.isDataError(e)) {
        throw e;
      }
      violations.add(
          problem
              + ": "
              + SqlFailures.describeFailure(e).replace("twofold_row_check", schema.name()));
    }
  }
}
