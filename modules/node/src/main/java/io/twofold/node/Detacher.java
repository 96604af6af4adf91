package io.twofold.node;

import static io.twofold.node.RecordedChanges.finishChange;
import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardMap;
import io.twofold.model.TwofoldException;
import io.twofold.replication.LeaderService;
import io.twofold.replication.external.ExternalStore;
import io.twofold.replication.external.FlushCheck;
import io.twofold.topology.Administration;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Hands a table or collection back to its owner (R51). One catalog change refuses its writes. Once
 * every shard has flushed it, a second one removes it, and a shard leader then removes its guards.
 * The node that made the first change does the rest. In case it fails, the metadata shard's leader
 * does so too. Thread-safe.
 */
record Detacher(SchemaChanger changer) {
  private static final int POLL_INTERVAL_MS = 1_000;

  CompletableFuture<Catalog> detach(
      Administration.Change request, SchemaChange change, Role role, String name) {
    return changer
        .topology()
        .fetchMetadata()
        .thenCompose(
            metadata ->
                request
                    .isRecordedIn(metadata)
                    .thenCompose(
                        isRecorded ->
                            isRecorded
                                ? CompletableFuture.completedFuture(metadata.catalog())
                                : checkDetachment(metadata.catalog(), change, role, name)
                                    .thenCompose(_ -> changer.commitChange(request, change))))
        .thenCompose(
            recorded ->
                finishChange(
                    recorded,
                    catalog -> finishDetachment(catalog, role, findStoreId(catalog, role, name))));
  }

  /** Returns the service of the metadata shard's leader. */
  LeaderService createService() {
    AtomicReference<List<Catalog.Detachment>> finished = new AtomicReference<>(List.of());
    return LeaderService.createPeriodic(
        POLL_INTERVAL_MS,
        () -> {
          Catalog catalog = changer.topology().getMetadata().catalog();
          return catalog.detachments().equals(finished.get())
              ? CompletableFuture.allOf()
              : resumeDetachments(catalog).thenRun(() -> finished.set(catalog.detachments()));
        });
  }

  private CompletableFuture<?> resumeDetachments(Catalog catalog) {
    List<CompletableFuture<?>> results = new ArrayList<>();
    results.add(changer.externalStores().finishDetachments(catalog));
    for (Catalog.Detachment detachment : catalog.detachments()) {
      if (!detachment.isFinished()) {
        results.add(
            finishDetachment(
                catalog, detachment.isTable() ? Role.ROW : Role.DOCUMENT, detachment.storeId()));
      }
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
  }

  /** Refuses no write for a detachment that the database could not finish now. */
  private CompletableFuture<?> checkDetachment(
      Catalog catalog, SchemaChange change, Role role, String name) {
    ExternalStore store = changer.externalStores().requireStore(role, "detach " + name);
    Catalog started = catalog.apply(change);
    return store.checkCatalog(
        catalog, started.withDetached(requireNonNull(findStoreId(catalog, role, name)), List.of()));
  }

  /** {@code storeId} is null if {@code catalog} has already removed the table or collection. */
  private CompletableFuture<Catalog> finishDetachment(
      Catalog catalog, Role role, @Nullable Integer storeId) {
    return (storeId == null
            ? CompletableFuture.completedFuture(catalog)
            : removeWhenFlushed(catalog, role, storeId))
        .thenCompose(changer::activateCatalog)
        .thenCompose(
            active ->
                changer
                    .externalStores()
                    .requireStore(role, "detach")
                    .finishDetachments(active)
                    .thenApply(_ -> active));
  }

  private CompletableFuture<Catalog> removeWhenFlushed(Catalog catalog, Role role, int storeId) {
    Catalog.Detachment detachment = requireDetachment(catalog, storeId);
    return changer
        .gateway()
        .requireCatalogVersion(detachment.startVersion())
        .thenCompose(
            _ ->
                changer
                    .flushChecker()
                    .waitUntilFlushed(role, new FlushCheck(storeId, detachment.startVersion())))
        .thenCompose(minFences -> removeFromCatalog(role, detachment, minFences));
  }

  private CompletableFuture<Catalog> removeFromCatalog(
      Role role, Catalog.Detachment detachment, List<Long> minFences) {
    int storeId = detachment.storeId();
    CompletableFuture<Boolean> changeEnd = new CompletableFuture<>();
    UnaryOperator<Catalog> removal =
        current -> {
          if (!current.detachments().contains(detachment)) {
            return current;
          }
          ShardMap shardMap = current.changedShardMap();
          if (shardMap != null && shardMap.getShardCount(role) != minFences.size()) {
            throw TwofoldException.unavailable(
                "the detachment continues once the new shard of a split has flushed");
          }
          return current.withDetached(storeId, minFences);
        };
    return changer
        .fetchCatalog()
        .thenCompose(
            current ->
                changer
                    .externalStores()
                    .requireStore(role, "detach")
                    .prepareChange(current, removal.apply(current), changeEnd))
        .thenCompose(
            _ ->
                changer
                    .topology()
                    .updateMetadata(
                        metadata -> metadata.withCatalog(removal.apply(metadata.catalog()))))
        .thenApply(ClusterMetadata::catalog)
        .thenCompose(
            current ->
                current.isDetached(storeId)
                    ? changer.activateCatalog(current)
                    : removeWhenFlushed(current, role, storeId))
        .whenComplete((_, _) -> changeEnd.complete(true));
  }

  private static Catalog.Detachment requireDetachment(Catalog catalog, int storeId) {
    return catalog
        .findDetachment(storeId)
        .orElseThrow(
            () ->
                TwofoldException.invalid(
                    ErrorCode.CHANGE_UNDONE,
                    "the detachment began, but a later attachment or drop has undone it"));
  }

  private static @Nullable Integer findStoreId(Catalog catalog, Role role, String name) {
    return role == Role.ROW
        ? Optional.ofNullable(catalog.tables().get(name)).map(Catalog.Table::id).orElse(null)
        : Optional.ofNullable(catalog.collections().get(name))
            .map(Catalog.DocumentCollection::id)
            .orElse(null);
  }

  static boolean isDetaching(Catalog catalog, Role role, String name) {
    Integer id = findStoreId(catalog, role, name);
    return id != null && catalog.findDetachment(id).isPresent();
  }
}
