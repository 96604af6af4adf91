package io.twofold.postgres;

import static io.twofold.postgres.SqlSession.quoteName;
import static java.util.stream.Collectors.joining;

import io.twofold.model.Column;
import io.twofold.model.TableSchema;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Finds the rows of an existing table that PostgreSQL holds, but would fail to read or to flush.
 */
record StoredRowCheck(SqlSession session, String qualifiedName, TableSchema schema) {
  /** A row that is not compressed has the same index entries in a flush if they are this short. */
  private static final int MAX_UNCHECKED_BYTES = 2_000;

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
