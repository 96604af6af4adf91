package io.twofold.postgres;

import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.external.DatabaseException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Finds, by bisection, the rows of one table because of which PostgreSQL has rejected a flush. */
final class RejectedRowSearch {
  /** Suffices for the first rejected row. The rows that remain untried count as rejected. */
  private static final int MAX_STATEMENT_COUNT = 60;

  private final SqlSession session;
  private final SqlTable table;
  private final List<byte[]> rejectedKeys = new ArrayList<>();
  private @Nullable SQLException firstFailure;
  private int statementCount;

  /**
   * Whether the search stops at the first rejected row, and leaves the rest in {@link #laterRows}.
   */
  private boolean isFirstSearch = true;

  private final List<Entry> laterRows = new ArrayList<>();

  /** {@code session} must be in a flush's transaction, which the caller rolls back. */
  RejectedRowSearch(SqlSession session, SqlTable table) {
    this.session = session;
    this.table = table;
  }

  /** Returns the failure that names the rejected ones of {@code rows}. */
  DatabaseException searchRows(List<Entry> rows) throws SQLException {
    tryRows(rows);
    if (firstFailure == null) {
      return new DatabaseException(
          "it has rejected rows of table %s only once".formatted(table.getLayout().getName()),
          null);
    }
    isFirstSearch = false;
    if (!laterRows.isEmpty()) {
      // Each retry starts elsewhere, so that the same rejected rows do not use up all statements.
      Collections.rotate(laterRows, ThreadLocalRandom.current().nextInt(laterRows.size()));
      tryRows(laterRows);
    }

    return DatabaseException.ofRejectedRows(
        "it rejects the committed %s: %s; put or delete that row, or remove the cause"
            .formatted(
                table.getLayout().describeKey(rejectedKeys.getFirst()),
                SqlFailures.describeFailure(firstFailure)),
        firstFailure,
        rejectedKeys);
  }

  private void tryRows(List<Entry> rows) throws SQLException {
    if (isFirstSearch && firstFailure != null) {
      laterRows.addAll(rows);
      return;
    }
    if (++statementCount > MAX_STATEMENT_COUNT && firstFailure != null) {
      rows.forEach(row -> rejectedKeys.add(row.key()));
      return;
    }
    try {
      session.runInSavepoint(() -> table.writeRows(session, rows));
    } catch (SQLException e) {
      if (!SqlFailures.isDataError(e)) {
        throw e;
      }
      if (rows.size() == 1) {
        rejectedKeys.add(rows.getFirst().key());
        firstFailure = firstFailure == null ? e : firstFailure;
      } else {
        tryRows(rows.subList(0, rows.size() / 2));
        tryRows(rows.subList(rows.size() / 2, rows.size()));
      }
    }
  }
}
