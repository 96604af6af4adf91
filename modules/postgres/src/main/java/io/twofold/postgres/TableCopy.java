package io.twofold.postgres;

import static io.twofold.postgres.SqlSession.quoteName;
import static io.twofold.postgres.SqlSession.quoteText;
import static java.util.Objects.requireNonNull;

import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.RowDryRun;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteKey;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An empty temporary table with a managed table's types, defaults, checks, indexes and adopted
 * triggers, on which a session runs dry runs (R170). No rule depends on its lifetime (R140): each
 * dry run first creates it, unless the session has a current one.
 */
record TableCopy(SqlSession session, String foundingId, String schemaName, SqlTable table) {
  /** Rolled-back rows stay, since nothing vacuums a temporary table. */
  private static final int MAX_COPY_BYTES = 2 << 20;

  private static final String COPY_PREFIX = "twofold_copy_";

  private static final String STATE =
      """
      SELECT version, obj_description(c.oid, 'pg_class') = version AND pg_total_relation_size(c.oid) < %d, relhastriggers
      FROM to_regclass(?) relation CROSS JOIN md5(%s) version LEFT JOIN pg_class c ON c.oid = to_regclass(?)
      """
          .formatted(MAX_COPY_BYTES, TableMonitor.DEFINITION_VERSION);

  /** A dry run takes no lock in Twofold on what it reads. */
  private static final String OTHER_TABLES =
      """
      SELECT oid::regclass::text FROM pg_locks JOIN pg_class ON oid = relation
      WHERE pid = pg_backend_pid() AND locktype = 'relation' AND oid >= 16384 AND relpersistence <> 't' ORDER BY oid LIMIT 1
      """;

  /** Unlike its locks, these counts outlast a subtransaction that an exception has ended. */
  private static final String SCAN_COUNTS =
      """
      SELECT oid::regclass::text, pg_stat_get_xact_numscans(oid) FROM pg_class
      WHERE oid >= 16384 AND relpersistence <> 't' AND relnamespace <> 'pg_toast'::regnamespace
        AND pg_stat_get_xact_numscans(oid) > 0
      """;

  /** The SQLSTATEs, or their classes, of failures that say nothing about the row. */
  private static final List<String> TRANSIENT_STATES =
      List.of(
          "08", "26", "3F", "40", "53", "55", "57", "58", "XX", "25P", "42501", "42703", "42704",
          "42883", "42P01");

  private record State(String version, boolean isCurrent, boolean hasTriggers) {}

  /** Runs in a transaction that the caller rolls back. */
  RowDryRun.Outcome tryWrite(RowDryRun dryRun) throws SQLException {
    try {
      return runOnCopy(dryRun);
    } finally {
      if (session.isPooled()) {
        dropCopy();
      }
    }
  }

  /**
   * In a pooler's server session the copy would keep users from dropping their types and functions.
   * A pooler discards a session whose client leaves within a transaction.
   */
  private void dropCopy() {
    try {
      session.execute(
          "ROLLBACK AND CHAIN; SET TRANSACTION READ WRITE; DROP TABLE IF EXISTS " + getCopyName());
      session.commit();
    } catch (SQLException _) {
      session.close();
    }
  }

  private RowDryRun.Outcome runOnCopy(RowDryRun dryRun) throws SQLException {
    boolean hasTriggers = beginDryRun();
    boolean runsUserCode = hasTriggers || !dryRun.omittedIndexes().isEmpty();
    List<Map.Entry<String, Long>> scanCounts = runsUserCode ? queryScanCounts() : List.of();
    List<Entry> rows;
    try {
      rows =
          hasTriggers && dryRun.oldRow() != null
              ? updateRow(dryRun)
              : insertRow(dryRun.key(), dryRun.newRow(), dryRun.omittedIndexes());
    } catch (SQLException e) {
      return toRejection(e);
    }
    if (runsUserCode) {
      List<String> otherTables = new ArrayList<>(session.queryStrings(OTHER_TABLES));
      queryScanCounts().stream()
          .filter(count -> !scanCounts.contains(count))
          .forEach(count -> otherTables.add(count.getKey()));
      if (!otherTables.isEmpty()) {
        return new RowDryRun.Rejected(
            ErrorCode.TYPE_MISMATCH,
            "a trigger or a default reads table %s, which Twofold cannot lock for it"
                .formatted(otherTables.getFirst()));
      }
    }
    if (rows.isEmpty()) {
      return dryRun.newRow().equals(dryRun.oldRow())
          ? new RowDryRun.Accepted(dryRun.newRow())
          : new RowDryRun.Rejected(ErrorCode.BOUND_VIOLATED, "a trigger skips the write");
    }
    if (!Arrays.equals(rows.getFirst().key(), dryRun.key().bytes())) {
      return new RowDryRun.Rejected(ErrorCode.TYPE_MISMATCH, "a trigger or a type changes the key");
    }
    ByteKey row = new ByteKey(rows.getFirst().value());
    return hasChangedText(dryRun.newRow(), row)
        ? tryFlush(dryRun.key(), row)
        : new RowDryRun.Accepted(row);
  }

  private boolean hasChangedText(ByteKey givenRow, ByteKey returnedRow) {
    TableLayout layout = table.getLayout();
    Value[] given = layout.decodeValues(givenRow.bytes());
    Value[] returned = layout.decodeValues(returnedRow.bytes());
    return IntStream.range(0, layout.getValueColumns().size())
        .anyMatch(
            index ->
                layout.getValueColumns().get(index).traits().isOpaque()
                    && !given[index].equals(returned[index]));
  }

  /** A flush writes the returned text, which PostgreSQL cannot parse for some extreme values. */
  private RowDryRun.Outcome tryFlush(ByteKey key, ByteKey row) throws SQLException {
    session.execute(
        "SET LOCAL %s = on; DELETE FROM %s".formatted(RowTrigger.SKIP_SETTING, getCopyName()));
    try {
      return Arrays.equals(insertRow(key, row, new BitSet()).getFirst().value(), row.bytes())
          ? new RowDryRun.Accepted(row)
          : new RowDryRun.Rejected(
              ErrorCode.TYPE_MISMATCH, "a value differs once its text is parsed again");
    } catch (SQLException e) {
      return toRejection(e);
    }
  }

  private List<Map.Entry<String, Long>> queryScanCounts() throws SQLException {
    return session.query(SCAN_COUNTS, row -> Map.entry(row.getString(1), row.getLong(2)));
  }

  /** Begins a read-only transaction, and returns whether the copy has triggers. */
  private boolean beginDryRun() throws SQLException {
    session.extendSearchPath(schemaName);
    session.begin();
    State state =
        session
            .query(
                STATE,
                row -> new State(row.getString(1), row.getBoolean(2), row.getBoolean(3)),
                table.getQualifiedName(),
                getCopyName())
            .getFirst();
    boolean hasTriggers = state.isCurrent() ? state.hasTriggers() : createCopy(state.version());
    session.execute("SET TRANSACTION READ ONLY; SET LOCAL statement_timeout = '2s'");
    return hasTriggers;
  }

  /** Returns whether the copy has triggers. */
  private boolean createCopy(@Nullable String version) throws SQLException {
    List<String> statements = new ArrayList<>();
    statements.add(
        "DROP TABLE IF EXISTS %1$s; CREATE TABLE %1$s (LIKE %2$s INCLUDING ALL EXCLUDING IDENTITY EXCLUDING STATISTICS); COMMENT ON TABLE %1$s IS %3$s"
            .formatted(
                getCopyName(), table.getQualifiedName(), quoteText(String.valueOf(version))));
    for (Column column : table.getTable().schema().columns()) {
      // A dependency on the sequence of a serial column would keep its table from being dropped.
      if (!column.traits().isComputed()) {
        statements.add(
            "ALTER TABLE %s ALTER %s DROP DEFAULT"
                .formatted(getCopyName(), quoteName(column.name())));
      }
    }
    List<RowTrigger> triggers =
        RowTrigger.queryAdopted(
            session, foundingId, table.getQualifiedName(), table.getLayout().getName());
    for (RowTrigger trigger : triggers) {
      statements.add(trigger.formatCopy(getCopyName()));
    }
    session.execute(String.join("; ", statements));
    session.commitAndChain();
    return !triggers.isEmpty();
  }

  private List<Entry> insertRow(ByteKey key, ByteKey newRow, BitSet omittedIndexes)
      throws SQLException {
    List<@Nullable Object> parameters = new ArrayList<>();
    String insert = formatInsert(key, newRow, omittedIndexes, parameters);
    return session.query(
        insert + " RETURNING " + table.formatOutputs(),
        row -> table.readRow(row, 1),
        parameters.toArray());
  }

  private List<Entry> updateRow(RowDryRun dryRun) throws SQLException {
    List<@Nullable Object> parameters = new ArrayList<>();
    session.execute("SET LOCAL %s = on".formatted(RowTrigger.SKIP_SETTING));
    String rowId =
        session
            .queryStrings(
                formatInsert(
                        dryRun.key(), requireNonNull(dryRun.oldRow()), new BitSet(), parameters)
                    + " RETURNING ctid::text, set_config('%s', 'off', true)"
                        .formatted(RowTrigger.SKIP_SETTING),
                parameters.toArray())
            .getFirst();
    parameters.clear();
    Map<String, String> expressions = new LinkedHashMap<>();
    addValues(
        dryRun.newRow(),
        dryRun.writtenIndexes()::get,
        dryRun.omittedIndexes(),
        expressions,
        parameters);
    if (expressions.isEmpty()) {
      String keyName = quoteName(table.getLayout().getKeyColumns().getFirst().name());
      expressions.put(keyName, keyName);
    }
    parameters.add(rowId);
    return session.query(
        "UPDATE %s t SET (%s) = ROW(%s) WHERE ctid = ?::tid RETURNING %s"
            .formatted(
                getCopyName(),
                String.join(", ", expressions.keySet()),
                String.join(", ", expressions.values()),
                table.formatOutputs()),
        row -> table.readRow(row, 1),
        parameters.toArray());
  }

  private String formatInsert(
      ByteKey key, ByteKey row, BitSet omittedIndexes, List<@Nullable Object> parameters) {
    Map<String, String> expressions = new LinkedHashMap<>();
    Iterator<Value> keyValues = table.getLayout().decodeKey(key.bytes()).iterator();
    for (Column column : table.getLayout().getKeyColumns()) {
      expressions.put(quoteName(column.name()), SqlType.formatParameter(column));
      parameters.add(SqlType.toJdbc(column.fromStored(keyValues.next())));
    }
    addValues(row, _ -> true, omittedIndexes, expressions, parameters);
    return "INSERT INTO %s AS t (%s) VALUES (%s)"
        .formatted(
            getCopyName(),
            String.join(", ", expressions.keySet()),
            String.join(", ", expressions.values()));
  }

  /**
   * Adds an expression, by quoted column name, for each value index that {@code filter} accepts.
   */
  private void addValues(
      ByteKey row,
      IntPredicate filter,
      BitSet omittedIndexes,
      Map<String, String> expressions,
      List<@Nullable Object> parameters) {
    TableLayout layout = table.getLayout();
    Value[] values = layout.decodeValues(row.bytes());
    for (int index = 0; index < layout.getValueColumns().size(); index++) {
      Column column = layout.getValueColumns().get(index);
      if (!filter.test(index) || layout.isDropped(index) || column.traits().isGenerated()) {
        continue;
      }
      expressions.put(
          quoteName(column.name()),
          omittedIndexes.get(index) ? "DEFAULT" : SqlType.formatParameter(column));
      if (!omittedIndexes.get(index)) {
        parameters.add(SqlType.toJdbc(column.fromStored(values[index])));
      }
    }
  }

  /**
   * A function with its own search path finds temporary tables first, so no table has this name.
   */
  private String getCopyName() {
    return "pg_temp." + COPY_PREFIX + table.getTable().id();
  }

  /** A trigger can raise any SQLSTATE. Throws {@code failure} if it is no verdict on the row. */
  private RowDryRun.Rejected toRejection(SQLException failure) throws SQLException {
    String message =
        "%.500s"
            .formatted(
                String.valueOf(failure.getMessage())
                    .lines()
                    .findFirst()
                    .orElse("")
                    .replaceFirst("^ERROR: ", "")
                    .replace(COPY_PREFIX + table.getTable().id(), table.getLayout().getName()));
    if (failure instanceof SqlTable.UnreadableValueException) {
      return new RowDryRun.Rejected(ErrorCode.TYPE_MISMATCH, message);
    }
    String state = failure.getSQLState();
    if (state == null || TRANSIENT_STATES.stream().anyMatch(state::startsWith)) {
      throw failure;
    }
    if (state.startsWith("54")) {
      return new RowDryRun.Rejected(ErrorCode.TOO_LARGE, message);
    }
    return new RowDryRun.Rejected(
        state.equals("23514") || state.startsWith("P0")
            ? ErrorCode.BOUND_VIOLATED
            : ErrorCode.TYPE_MISMATCH,
        message);
  }
}
