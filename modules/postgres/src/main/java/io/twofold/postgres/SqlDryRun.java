package io.twofold.postgres;

import static io.twofold.postgres.SqlSession.quoteText;
import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.RowDryRun;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteKey;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** One dry run on a {@link TableCopy} (R170). Nothing commits its transaction. */
final class SqlDryRun {
  private static final int TIMEOUT_MS = 2_000;

  /**
   * PL/pgSQL keeps a compiled function for each trigger until its session ends, and behind a pooler
   * each dry run creates its triggers. No count would outlast a pooler's reset of that session.
   */
  private static final int MEAN_POOLED_RUNS_PER_SESSION = 32;

  private final TableCopy copy;
  private final SqlSession session;
  private final RowDryRun dryRun;
  private boolean runsUserCode;

  /** Whether the server's session must end, for what the user's code has left in it. */
  private boolean endsSession;

  SqlDryRun(TableCopy copy, RowDryRun dryRun) {
    this.copy = copy;
    this.session = copy.session();
    this.dryRun = dryRun;
  }

  /** Leaves the session closed, or in a transaction that the caller rolls back. */
  RowDryRun.Outcome tryWrite() throws SQLException {
    RowDryRun.Outcome outcome = null;
    try {
      outcome = runOnCopy();
      return outcome;
    } finally {
      if (endsSession || (outcome == null && runsUserCode)) {
        session.terminate();
      } else if (session.isPooled()) {
        copy.dropCopy();
      }
    }
  }

  private RowDryRun.Outcome runOnCopy() throws SQLException {
    boolean hasTriggers = copy.beginTransaction() && !dryRun.skipsTriggers();
    if (dryRun.skipsTriggers()) {
      copy.deleteRowsAndSkipTriggers();
    }
    runsUserCode = hasTriggers || !dryRun.omittedIndexes().isEmpty();
    endsSession =
        hasTriggers
            && session.isPooled()
            && ThreadLocalRandom.current().nextInt(MEAN_POOLED_RUNS_PER_SESSION) == 0;
    applySettings();
    try {
      copy.requirePrintableValues(dryRun);
    } catch (SQLException e) {
      return toRejection(e);
    }

    boolean isUpdate = hasTriggers && dryRun.oldRow() != null;
    ObservedWrite write = new ObservedWrite(session);
    RowDryRun.Outcome outcome = runsUserCode ? runUserCode(write, isUpdate) : insertRow();
    // An update keeps the stored form of the other columns, whereas a flush sets each afresh.
    return outcome instanceof RowDryRun.Accepted(ByteKey row)
            && (isUpdate
                || hasChangedText(row)
                || (write.hasChangedSettings() && !dryRun.computesOnlyDefaults()))
        ? tryFlush(row)
        : outcome;
  }

  /**
   * An exception handler would hide the refusal of a write. So the user's code may write, even the
   * cluster's tables, and waits for its locks until a timeout that {@code OTHERS} does not catch.
   * Behind a pooler, another client may have left a plan with the result of an {@code IMMUTABLE}
   * function that reads a table.
   */
  private void applySettings() throws SQLException {
    session.execute(
        "SET LOCAL statement_timeout = %d; SET LOCAL client_min_messages = error; "
                .formatted(TIMEOUT_MS)
            + (runsUserCode
                ? "SET LOCAL lock_timeout = 0; SELECT set_config('twofold.founding_id', %s || '/' || pg_current_xact_id(), true)%s"
                    .formatted(
                        quoteText(copy.foundingId()), session.isPooled() ? "; DISCARD PLANS" : "")
                : "SET TRANSACTION READ ONLY"));
  }

  private RowDryRun.Outcome insertRow() throws SQLException {
    try {
      return toOutcome(copy.insertRow(dryRun.key(), dryRun.newRow()));
    } catch (SQLException e) {
      return toRejection(e);
    }
  }

  private List<Entry> insertNewRow(ObservedWrite write) throws SQLException {
    return dryRun.computesOnlyDefaults()
        ? copy.computeDefaults(dryRun, write)
        : copy.insertRow(dryRun, write);
  }

  /** Leaves the copy as it was. A verdict counts only if the code has used no other table. */
  private RowDryRun.Outcome runUserCode(ObservedWrite write, boolean isUpdate) throws SQLException {
    session.execute("SAVEPOINT empty_copy");
    String rowId;
    try {
      rowId = isUpdate ? insertOldRow() : null;
    } catch (SQLException e) {
      return toRejection(e);
    }
    TableAccesses accesses = TableAccesses.beginObservation(session);
    long startNanos = System.nanoTime();
    RowDryRun.Outcome outcome;
    try {
      copy.planDefaults(dryRun, write);
      outcome =
          toOutcome(rowId == null ? insertNewRow(write) : copy.updateRow(rowId, dryRun, write));
    } catch (SQLException e) {
      outcome = toRejection(e);
      // A plan may hold the result of a handler, which a failed write does not report.
      session.execute("ROLLBACK TO empty_copy; DISCARD PLANS");
    }
    if (System.nanoTime() - startNanos >= TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS)) {
      // A handler for query_canceled may have hidden a write that waited for its lock.
      throw new SQLException("it has taken over %d ms".formatted(TIMEOUT_MS));
    }
    String usedTable = accesses.findUsedTable();
    if (usedTable != null) {
      // A cached plan may hold what was read, and later dry runs would then show no access.
      endsSession = true;
      return new RowDryRun.Rejected(
          ErrorCode.TYPE_MISMATCH,
          "a trigger or a default reads or writes table %s, which Twofold cannot lock for it"
              .formatted(usedTable));
    }
    List<String> functions = write.listSuspectedFunctions();
    if (!functions.isEmpty()) {
      session.execute("DISCARD PLANS");
      return new RowDryRun.Rejected(
          ErrorCode.TYPE_MISMATCH,
          "a trigger or a default catches an error, and so may discard a write; avoid the error, or catch only errors in the data in functions such as %s"
              .formatted(String.join(", ", functions)));
    }
    if (isUpdate) {
      session.execute("ROLLBACK TO empty_copy");
    }
    return outcome;
  }

  /** A write may repair a committed row that a check or an index rejects. Returns the row's id. */
  private String insertOldRow() throws SQLException {
    ByteKey oldRow = requireNonNull(dryRun.oldRow());
    try {
      return copy.insertWithoutTriggers(dryRun.key(), oldRow);
    } catch (SQLException e) {
      if (!SqlFailures.isDataError(e)) {
        throw e;
      }
      session.execute("ROLLBACK TO empty_copy");
      copy.dropChecksAndIndexes();
      return copy.insertWithoutTriggers(dryRun.key(), oldRow);
    }
  }

  private RowDryRun.Outcome toOutcome(List<Entry> rows) {
    if (rows.isEmpty()) {
      return dryRun.newRow().equals(dryRun.oldRow())
          ? new RowDryRun.Accepted(dryRun.newRow())
          : new RowDryRun.Rejected(ErrorCode.BOUND_VIOLATED, "a trigger skips the write");
    }
    return Arrays.equals(rows.getFirst().key(), dryRun.key().bytes())
        ? new RowDryRun.Accepted(new ByteKey(rows.getFirst().value()))
        : new RowDryRun.Rejected(ErrorCode.TYPE_MISMATCH, "a trigger or a type changes the key");
  }

  private boolean hasChangedText(ByteKey returnedRow) {
    TableLayout layout = copy.table().getLayout();
    Value[] given = layout.decodeValues(dryRun.newRow().bytes());
    Value[] returned = layout.decodeValues(returnedRow.bytes());
    return IntStream.range(0, layout.getValueColumns().size())
        .anyMatch(
            index ->
                layout.getValueColumns().get(index).traits().isOpaque()
                    && !given[index].equals(returned[index]));
  }

  /** Writes {@code row} as a flush does. PostgreSQL cannot parse its own text of some values. */
  private RowDryRun.Outcome tryFlush(ByteKey row) throws SQLException {
    copy.deleteRowsAndSkipTriggers();
    try {
      return Arrays.equals(copy.insertRow(dryRun.key(), row).getFirst().value(), row.bytes())
          ? new RowDryRun.Accepted(row)
          : new RowDryRun.Rejected(
              ErrorCode.TYPE_MISMATCH, "a value differs once its text is parsed again");
    } catch (SQLException e) {
      return toRejection(e);
    }
  }

  /** Throws {@code failure} if it is no verdict on the row. */
  private RowDryRun.Rejected toRejection(SQLException failure) throws SQLException {
    ErrorCode code = DryRunErrors.findAbortCode(failure, runsUserCode);
    if (code == null) {
      throw failure;
    }
    return new RowDryRun.Rejected(
        code,
        copy.replaceCopyName(SqlFailures.describeFailure(failure).replaceFirst("^ERROR: ", "")));
  }
}
