package io.twofold.node;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableIndexes;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.topology.Administration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Serves one request to add an index. The shards build it by themselves (R112), so this only
 * records it, and looks up an empty range until all of them serve that. Thread-safe.
 */
record IndexAdder(SchemaChanger changer, SchemaChange.AddIndex change) {
  private static final int POLL_INTERVAL_MS = 100;

  /** After so many lookups the caller gets UNKNOWN, and its resend continues to wait. */
  private static final int MAX_POLL_COUNT = 6_000;

  CompletableFuture<Catalog> addIndex(Administration.Change request) {
    return changer
        .commitChange(request, change)
        .thenCompose(
            recorded ->
                RecordedChanges.finishChange(
                    recorded, catalog -> pollShards(catalog, MAX_POLL_COUNT)));
  }

  private CompletableFuture<Catalog> pollShards(Catalog catalog, int remainingCount) {
    TableIndexes.Index index =
        findIndex(catalog)
            .orElseThrow(() -> createUndoneError("index " + change.name() + " was added"));
    // No value is below null.
    Map<String, Value> upperBound = Map.of(index.columns().getFirst(), Value.NULL);
    Operation probe =
        new Operation.RowScan(change.table(), Map.of(), Map.of(), upperBound, 1, null)
            .withIndex(index.name());
    return changer
        .gateway()
        .submit(new Request.OneShot(null, List.of(probe)))
        .thenCompose(reply -> handleReply(catalog, reply, remainingCount - 1));
  }

  private CompletableFuture<Catalog> handleReply(Catalog catalog, Reply reply, int remainingCount) {
    TransactionError error = reply.error();
    if (error == null) {
      return CompletableFuture.completedFuture(catalog);
    }
    if (remainingCount == 0) {
      throw TwofoldException.unavailable(error.message());
    }
    if (reply.status() == Status.ABORTED && error.code() == ErrorCode.TOO_LARGE) {
      return dropIndex(catalog.getTable(change.table()))
          .thenCompose(
              current ->
                  findIndex(current).isEmpty()
                      ? CompletableFuture.failedFuture(createUndoneError(error.message()))
                      : pollShards(current, remainingCount));
    }
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    changer
        .loop()
        .execute(() -> changer.loop().schedule(POLL_INTERVAL_MS, () -> delay.complete(true)));
    return delay.thenCompose(
        _ -> pollShards(changer.topology().getMetadata().catalog(), remainingCount));
  }

  /** Drops the index, unless {@code table} has changed since its lookup. */
  private CompletableFuture<Catalog> dropIndex(Catalog.Table table) {
    SchemaChange drop = new SchemaChange.DropIndex(change.table(), change.name());
    return changer
        .topology()
        .updateMetadata(
            metadata ->
                table.equals(metadata.catalog().tables().get(change.table()))
                    ? metadata.withCatalog(metadata.catalog().apply(drop))
                    : metadata)
        .thenCompose(metadata -> changer.activateCatalog(metadata.catalog()));
  }

  private Optional<TableIndexes.Index> findIndex(Catalog catalog) {
    return Optional.ofNullable(catalog.tables().get(change.table()))
        .flatMap(table -> table.indexes().findIndex(change.name()));
  }

  private static TwofoldException createUndoneError(String cause) {
    return TwofoldException.invalid(
        ErrorCode.CHANGE_UNDONE, cause + "; the index has been dropped");
  }
}
