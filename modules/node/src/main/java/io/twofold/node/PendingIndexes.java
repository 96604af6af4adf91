package io.twofold.node;

import io.twofold.model.Catalog;
import io.twofold.model.CollectionIndexChanges;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportLog;
import io.twofold.model.IndexChanges;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes.Index;
import io.twofold.model.TableIndexes.Phase;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.node.imports.IndexSettler;
import io.twofold.replication.LeaderService;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Finishes the addition of a recorded index. The shards build it by themselves (R112), so this
 * looks up an empty range until all of them serve that, and then takes a constraint through its
 * phases (R164). The node that got the request does so, and in case it fails, the metadata shard's
 * leader too. Thread-safe.
 *
 * @param recorded the index as it was recorded in the store with the id {@code storeId}
 */
record PendingIndexes(
    SchemaChanger changer,
    TransactionService reads,
    StoreName store,
    int storeId,
    Index recorded,
    boolean stopsAfterPhase) {
  private static final int POLL_INTERVAL_MS = 100;
  private static final int SERVICE_INTERVAL_MS = 5_000;

  /** After so many lookups the caller gets UNKNOWN, and its resend continues to wait. */
  private static final int MAX_POLL_COUNT = 6_000;

  static IndexSettler createSettler(SchemaChanger changer) {
    return (catalog, addition, reads) ->
        changer
            .activateCatalog(catalog)
            .thenCompose(active -> settleAddition(changer, reads, active, addition));
  }

  /** Returns the service of the metadata shard's leader. */
  static LeaderService createService(SchemaChanger changer) {
    ConstraintService service =
        new ConstraintService(changer, new BackgroundChecks(changer.gateway(), changer.loop()));
    return LeaderService.createPeriodic(SERVICE_INTERVAL_MS, service::runRound);
  }

  /**
   * Completes once the index that {@code change} adds serves, or fails with CHANGE_UNDONE. After a
   * resend, {@code catalog} may have another index of that name.
   */
  static CompletableFuture<Catalog> settleAddition(
      SchemaChanger changer, TransactionService reads, Catalog catalog, SchemaChange change) {
    StoreName store = change.findStore().orElseThrow();
    SchemaChange.AddIndex addition =
        change instanceof SchemaChange.AddCollectionIndex add
            ? new SchemaChange.AddIndex(
                add.collection(), add.name(), add.paths(), add.isUnique(), null)
            : (SchemaChange.AddIndex) change;
    Index index =
        findNamedIndex(catalog, store, addition.name())
            .filter(found -> isResultOf(addition, found, store, catalog))
            .orElseThrow(() -> createReplacedError(addition.name()));
    int storeId = store.getId(catalog);
    return changer
        .runningChecks()
        .joinAddition(
            storeId,
            index.id(),
            () ->
                new PendingIndexes(changer, reads, store, storeId, index, false)
                    .settleIndex(catalog));
  }

  /** A rename since the addition has given the index other column names. */
  private static boolean isResultOf(
      SchemaChange.AddIndex addition, Index index, StoreName store, Catalog catalog) {
    return Stream.concat(Stream.of(catalog), catalog.formerDefinitions().stream())
        .filter(version -> store.existsIn(version) && store.getId(version) == store.getId(catalog))
        .flatMap(version -> findNamedIndex(version, store, index.name()).stream())
        .anyMatch(
            named -> named.id() == index.id() && named.toAddition(store.name()).equals(addition));
  }

  private CompletableFuture<Catalog> settleIndex(Catalog catalog) {
    return pollShards(catalog, MAX_POLL_COUNT);
  }

  /** Takes an index to its next phase, if it is built. A deposed leader does not ask again. */
  static CompletableFuture<?> advanceOnce(
      SchemaChanger changer, Catalog catalog, StoreName store, Index index) {
    return new PendingIndexes(
            changer, changer.gateway()::submitPoll, store, store.getId(catalog), index, true)
        .pollShards(catalog, 1);
  }

  /**
   * Checks the constraints that an attachment of {@code stores} has made pending, one at a time.
   * Fails with BOUND_VIOLATED at the first that the data violates. A foreign key whose other table
   * is stopped stays pending until that table's attachment. Any other stopped table prevents the
   * snapshot of a check, and leaves the constraints to the {@link ConstraintService}.
   */
  static CompletableFuture<Catalog> revalidateConstraints(
      SchemaChanger changer, Catalog catalog, Predicate<StoreName> stores) {
    return revalidateConstraints(changer, catalog, stores, new HashSet<>())
        .exceptionallyCompose(
            failure ->
                (isUnavailable(failure)
                        ? hasStoppedTable(changer, catalog, stores.negate())
                        : CompletableFuture.completedFuture(false))
                    .thenCompose(
                        isStopped ->
                            isStopped
                                ? changer.fetchCatalog()
                                : CompletableFuture.failedFuture(failure)));
  }

  private static boolean isUnavailable(Throwable failure) {
    return failure.getCause() instanceof TwofoldException cause
        && cause.getStatus() == Status.RETRY;
  }

  private static CompletableFuture<Boolean> hasStoppedTable(
      SchemaChanger changer, Catalog catalog, Predicate<StoreName> stores) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
    for (String name : catalog.tables().keySet()) {
      if (stores.test(StoreName.ofTable(name))) {
        result =
            result.thenCompose(
                isFound ->
                    isFound
                        ? CompletableFuture.completedFuture(true)
                        : changer.externalStores().isChanged(Role.ROW, catalog, name));
      }
    }
    return result;
  }

  private static CompletableFuture<Catalog> revalidateConstraints(
      SchemaChanger changer,
      Catalog catalog,
      Predicate<StoreName> stores,
      Set<StoreName> stoppedTables) {
    for (StoreName store : catalog.listStores()) {
      for (Index index : store.getIndexes(catalog).definitions()) {
        String parentName = index.parentTable();
        StoreName parent = parentName == null ? store : StoreName.ofTable(parentName);
        StoreName other = stores.test(store) ? parent : store;
        if (index.phase() != Phase.REVALIDATING
            || !parent.existsIn(catalog)
            || !(stores.test(store) || stores.test(parent))
            || stoppedTables.contains(other)) {
          continue;
        }
        return (stores.test(other)
                ? CompletableFuture.completedFuture(false)
                : changer.externalStores().isChanged(Role.ROW, catalog, other.name()))
            .thenCompose(
                isStopped ->
                    isStopped && stoppedTables.add(other)
                        ? CompletableFuture.completedFuture(catalog)
                        : revalidateIndex(changer, catalog, store, index))
            .thenCompose(current -> revalidateConstraints(changer, current, stores, stoppedTables));
      }
    }
    return CompletableFuture.completedFuture(catalog);
  }

  private static CompletableFuture<Catalog> revalidateIndex(
      SchemaChanger changer, Catalog catalog, StoreName store, Index index) {
    return new PendingIndexes(
            changer, changer.gateway()::submitPoll, store, store.getId(catalog), index, false)
        .settleIndex(catalog)
        .exceptionallyCompose(
            failure ->
                isUndone(failure)
                    ? changer.fetchCatalog()
                    : CompletableFuture.failedFuture(failure));
  }

  private static boolean isUndone(Throwable failure) {
    return failure.getCause() instanceof TwofoldException cause
        && cause.getError().code() == ErrorCode.CHANGE_UNDONE;
  }

  private CompletableFuture<Catalog> pollShards(Catalog catalog, int remainingCount) {
    Operation lookup = createEmptyLookup(store, getIndex(catalog));
    return reads
        .submit(new Request.OneShot(null, List.of(lookup)))
        .thenCompose(reply -> handleReply(catalog, reply, remainingCount - 1));
  }

  /** No value is below null. */
  static Operation createEmptyLookup(StoreName store, Index index) {
    String first = index.columns().getFirst();
    return store.isTable()
        ? new Operation.RowScan(
                store.name(), Map.of(), Map.of(), Map.of(first, Value.NULL), 1, null)
            .withIndex(index.name())
        : new Operation.DocumentScan(store.name(), "", "", "", "", 1, null)
            .withIndex(
                new Operation.DocumentIndexRange(
                    index.name(), Map.of(), Map.of(), Map.of(first, "null")));
  }

  private CompletableFuture<Catalog> handleReply(Catalog catalog, Reply reply, int remainingCount) {
    TransactionError error = reply.error();
    if (error == null) {
      return advancePhase(catalog);
    }
    if (reply.status() == Status.ABORTED && error.code() == ErrorCode.TOO_LARGE) {
      return handleViolation(catalog, error.message());
    }
    if (remainingCount == 0) {
      throw TwofoldException.unavailable(error.message());
    }
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    changer
        .loop()
        .execute(() -> changer.loop().schedule(POLL_INTERVAL_MS, () -> delay.complete(true)));
    return delay.thenCompose(
        _ -> pollShards(changer.topology().getMetadata().catalog(), remainingCount));
  }

  private CompletableFuture<Catalog> advancePhase(Catalog catalog) {
    Index index = getIndex(catalog);
    if (!index.isPending()) {
      return CompletableFuture.completedFuture(catalog);
    }
    if (index.phase() == Phase.BUILDING) {
      return changePhase(catalog, Phase.VALIDATING);
    }
    return changer
        .gateway()
        .requireCatalogVersion(catalog.version())
        .thenCompose(_ -> findViolation(catalog, index))
        .thenCompose(
            violation ->
                violation.isPresent()
                    ? handleViolation(catalog, violation.get())
                    : changePhase(catalog, Phase.VALID));
  }

  private CompletableFuture<Optional<String>> findViolation(Catalog catalog, Index index) {
    return changer
        .runningChecks()
        .joinOrResume(
            RunningChecks.Key.of(catalog, store, index),
            catalog.version(),
            () ->
                store.isTable()
                    ? new ConstraintCheck(reads, catalog, store.name(), index)
                    : new DuplicateDocumentCheck(
                        reads, catalog.getCollection(store.name()), index));
  }

  private CompletableFuture<Catalog> changePhase(Catalog catalog, Phase phase) {
    return updateIfUnchanged(
            catalog,
            current ->
                store.isTable()
                    ? IndexChanges.changePhase(current, store.name(), recorded.name(), phase)
                    : CollectionIndexChanges.changePhase(
                        current, store.name(), recorded.name(), phase))
        .thenCompose(
            current ->
                stopsAfterPhase
                    ? CompletableFuture.completedFuture(current)
                    : settleIndex(current));
  }

  private CompletableFuture<Catalog> handleViolation(Catalog catalog, String cause) {
    if (getIndex(catalog).phase() != Phase.REVALIDATING) {
      return dropIndex(catalog, cause);
    }
    throw TwofoldException.invalid(
        ErrorCode.BOUND_VIOLATED,
        "%s is in use, but violates its index %s: %s. The index checks new writes and stays pending; correct the data and attach it again, or drop the index"
            .formatted(store, recorded.name(), cause));
  }

  private CompletableFuture<Catalog> dropIndex(Catalog catalog, String cause) {
    SchemaChange drop = store.createIndexDrop(recorded.name());
    return updateIfUnchanged(
            catalog, current -> ImportLog.applyUnderLock(current, unlocked -> unlocked.apply(drop)))
        .thenCompose(
            current ->
                findIndex(current).isEmpty()
                    ? CompletableFuture.failedFuture(createUndoneError(cause))
                    : settleIndex(current));
  }

  /**
   * Applies {@code update}, unless the index, its store or its parent differs from {@code
   * examined}.
   */
  private CompletableFuture<Catalog> updateIfUnchanged(
      Catalog examined, UnaryOperator<Catalog> update) {
    return changer
        .topology()
        .updateMetadata(
            metadata -> {
              Catalog current = metadata.catalog();
              return findIndex(current).isPresent()
                      && createKey(current).equals(createKey(examined))
                  ? metadata.withCatalog(update.apply(current))
                  : metadata;
            })
        .thenCompose(metadata -> changer.activateCatalog(metadata.catalog()));
  }

  private RunningChecks.Key createKey(Catalog catalog) {
    return RunningChecks.Key.of(catalog, store, getIndex(catalog));
  }

  private Index getIndex(Catalog catalog) {
    return findIndex(catalog).orElseThrow(() -> createReplacedError(recorded.name()));
  }

  /** An attachment gives the index another id, and a rename gives it other column names. */
  private Optional<Index> findIndex(Catalog catalog) {
    return findNamedIndex(catalog, store, recorded.name())
        .filter(
            index ->
                (index.id() == recorded.id() && store.getId(catalog) == storeId)
                    || index.toAddition(store.name()).equals(recorded.toAddition(store.name())));
  }

  private static Optional<Index> findNamedIndex(Catalog catalog, StoreName store, String name) {
    return store.existsIn(catalog) ? store.getIndexes(catalog).findIndex(name) : Optional.empty();
  }

  private static TwofoldException createReplacedError(String name) {
    return TwofoldException.invalid(
        ErrorCode.CHANGE_UNDONE,
        "index %s was added, but the data violated it or a later change replaced it"
            .formatted(name));
  }

  private static TwofoldException createUndoneError(String cause) {
    return TwofoldException.invalid(
        ErrorCode.CHANGE_UNDONE, cause + "; the index has been dropped");
  }
}
