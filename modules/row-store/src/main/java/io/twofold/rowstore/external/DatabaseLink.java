package io.twofold.rowstore.external;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.EventLoop;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Carries one shard's calls to its database's workers, and their results back to a loop.
 *
 * @param shardMap that of the term's start, since a view outlasts a later split
 */
record DatabaseLink(
    DatabaseWorkers workers,
    String foundingId,
    ShardId shard,
    ShardMap shardMap,
    ClusterContext context,
    EventLoop loop) {
  /** Runs on a worker. */
  interface Call<T> {
    T run() throws DatabaseException;
  }

  DatabaseLink withLoop(EventLoop otherLoop) {
    return new DatabaseLink(workers, foundingId, shard, shardMap, context, otherLoop);
  }

  RowDatabase getDatabase() {
    return workers.database();
  }

  Catalog getCatalog() {
    return context.catalog().get();
  }

  RowDatabase.Caller createCaller() {
    return new RowDatabase.Caller(foundingId, shard.index(), getCatalog());
  }

  /** Returns the test for this shard's keys in a table that other shards share. */
  Predicate<byte[]> createKeyFilter(Catalog.Table table) {
    TableLayout layout = new TableLayout(table);
    return key -> layout.locateKey(key, shardMap).equals(shard);
  }

  String describeProblem(String problem) {
    return "shard %s cannot use %s: %s".formatted(shard, getDatabase().getName(), problem);
  }

  TransactionError createError(String problem) {
    return new TransactionError(ErrorCode.UNAVAILABLE, describeProblem(problem));
  }

  <T> void submit(
      Executor executor,
      Call<T> call,
      Consumer<T> onResult,
      Consumer<DatabaseException> onFailure) {
    executor.execute(
        () -> {
          try {
            T result = call.run();
            loop.execute(() -> onResult.accept(result));
          } catch (DatabaseException e) {
            loop.execute(() -> onFailure.accept(e));
          } catch (RuntimeException e) {
            // A call changes nothing but the database, where any failure leaves it undecided.
            loop.execute(
                () -> {
                  loop.reportDefect(e);
                  onFailure.accept(DatabaseException.ofDefect(e));
                });
          }
        });
  }
}
