package io.twofold.postgres;

import static java.util.Objects.requireNonNull;

import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.rowstore.external.RowRange;
import io.twofold.rowstore.format.RowKeys;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A read-only REPEATABLE READ transaction. Its monitor excludes the keepalive from the session. */
final class SqlSnapshot implements RowDatabase.Snapshot {
  private final SqlSession session;
  private final SnapshotLocks locks;
  private final SessionPool pool;
  private final RowDatabase.Caller caller;
  private final Map<Integer, SqlTable> tablesById;
  private final FencingToken fence;
  private boolean isClosed;

  SqlSnapshot(
      SqlSession session,
      SnapshotLocks locks,
      SessionPool pool,
      RowDatabase.Caller caller,
      Map<Integer, SqlTable> tablesById,
      FencingToken fence) {
    this.session = session;
    this.locks = locks;
    this.pool = pool;
    this.caller = caller;
    this.tablesById = tablesById;
    this.fence = fence;
  }

  /** Restarts the server's idle timeout every {@code intervalMs}, until {@link #close}. */
  void scheduleKeepalive(int intervalMs) {
    CompletableFuture.delayedExecutor(intervalMs, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(() -> sendKeepalive(intervalMs));
  }

  private synchronized void sendKeepalive(int intervalMs) {
    if (!isClosed) {
      try {
        session.execute("SELECT");
        scheduleKeepalive(intervalMs);
      } catch (SQLException _) {
        // The transaction has failed, which the next scan reports.
      }
    }
  }

  @Override
  public long getFence() {
    return fence.batchNumber();
  }

  @Override
  public synchronized void scan(
      RowRange range,
      int expectedCount,
      Predicate<byte[]> keyFilter,
      BooleanSupplier isCancelled,
      Predicate<Entry> consumer)
      throws DatabaseException {
    SqlTable table = requireNonNull(tablesById.get(RowKeys.decodeTableId(range.fromKey())));
    try {
      locks.readTable(
          caller.foundingId(),
          table,
          () ->
              table.scanRows(
                  session, caller, range, expectedCount, keyFilter, isCancelled, consumer));
    } catch (SQLException e) {
      throw SqlFailures.convertReadFailure(e, table);
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    pool.rollBackAndRelease(session);
  }
}
