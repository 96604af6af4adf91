package io.twofold.postgres;

import static java.util.Objects.requireNonNull;

import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.rowstore.external.RowRange;
import io.twofold.rowstore.format.RowKeys;
import java.sql.SQLException;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A read-only REPEATABLE READ transaction. */
record SqlSnapshot(
    SqlSession session,
    SnapshotLocks locks,
    SessionPool pool,
    RowDatabase.Caller caller,
    Map<Integer, SqlTable> tablesById,
    ShardFence fence)
    implements RowDatabase.Snapshot {
  @Override
  public long getFence() {
    return fence.batchNumber();
  }

  @Override
  public void scan(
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
      throw PostgresDatabase.convertFailure(e);
    }
  }

  @Override
  public void close() {
    pool.rollBackAndRelease(session);
  }
}
