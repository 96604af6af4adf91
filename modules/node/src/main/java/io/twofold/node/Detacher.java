package io.twofold.node;

import static io.twofold.node.RecordedChanges.finishChange;

import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardMap;
import io.twofold.model.TwofoldException;
import io.twofold.replication.LeaderService;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.replication.external.ExternalStore;
import io.twofold.replication.external.FlushCheck;
import io.twofold.topology.Administration;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    return detachStores(request, change, role, List.of(name), List.of());
  }

  /** The request is stale if any of the tables has changed since its token. */
  CompletableFuture<Catalog> detachTables(
      Administration.Change request,
      SchemaChange.DetachTables change,
      @Nullable ChangeToken token) {
    // A metadata leader of release 0.5.0 would finish these detachments one by one, which is safe.
    return detachStores(
        request,
        change,
        Role.ROW,
        change.names(),
        change.names().stream()
            .skip(1)
            .map(name -> changer.receiveChange(new SchemaChange.DetachTable(name), token))
            .toList());
  }

  private CompletableFuture<Catalog> detachStores(
      Administration.Change request,
      SchemaChange change,
      Role role,
      List<String> names,
      List<Administration.Change> conditions) {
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
                                : checkDetachment(metadata.catalog(), change, role, names)
                                    .thenCompose(_ -> changer.checkApplicable(conditions))
                                    .thenCompose(_ -> changer.commitChange(request, change))))
        .thenCompose(
            recorded ->
                finishChange(
                    recorded,
                    catalog ->
                        finishDetachments(catalog, role, listStoreIds(catalog, role, names))));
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
    // Only the stores of one request have the same start version.
    Map<Long, List<Catalog.Detachment>> groups =
        catalog.detachments().stream()
            .filter(detachment -> !detachment.isFinished())
            .collect(
                Collectors.groupingBy(
                    Catalog.Detachment::startVersion, TreeMap::new, Collectors.toList()));
    for (List<Catalog.Detachment> group : groups.values()) {
      results.add(
          finishDetachments(
              catalog,
              group.getFirst().isTable() ? Role.ROW : Role.DOCUMENT,
              group.stream().map(Catalog.Detachment::storeId).toList()));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
  }

  /** Refuses no write for a detachment that the database could not finish now. */
  private CompletableFuture<?> checkDetachment(
      Catalog catalog, SchemaChange change, Role role, List<String> names) {
    ExternalStore store = changer.externalStores().requireStore(role, "detach " + names.getFirst());
    if (role == Role.DOCUMENT && !isDetaching(catalog, role, names.getFirst())) {
      requireNoUnstorableDocument(names.getFirst());
    }
    Catalog finished = catalog.apply(change);
    for (int storeId : listStoreIds(catalog, role, names)) {
      finished = finished.withDetached(storeId, List.of());
    }
    return store.checkCatalog(catalog, finished);
  }

  /** The detachment would wait for a write that repairs it, and refuse that write. */
  private void requireNoUnstorableDocument(String name) {
    for (ClusterStatus.ShardStatus shard : changer.topology().getStatus().shards()) {
      String problem = shard.database() == null ? null : shard.database().problem();
      if (problem != null && problem.contains(DatabaseMonitor.describeUnstorableIn(name))) {
        throw TwofoldException.invalid(
            ErrorCode.MALFORMED,
            "cannot detach collection " + name + ": MongoDB lacks a commit: " + problem);
      }
    }
  }

  /** {@code storeIds} lacks the tables or collections that {@code catalog} has already removed. */
  private CompletableFuture<Catalog> finishDetachments(
      Catalog catalog, Role role, List<Integer> storeIds) {
    return removeWhenFlushed(catalog, role, storeIds)
        .thenCompose(changer::activateCatalog)
        .thenCompose(
            active ->
                changer
                    .externalStores()
                    .requireStore(role, "detach")
                    .finishDetachments(active)
                    .thenApply(_ -> active));
  }

  private CompletableFuture<Catalog> removeWhenFlushed(
      Catalog catalog, Role role, List<Integer> storeIds) {
    if (storeIds.isEmpty()) {
      return CompletableFuture.completedFuture(catalog);
    }
    Map<Catalog.Detachment, CompletableFuture<List<Long>>> minFences = new LinkedHashMap<>();
    for (Catalog.Detachment detachment :
        storeIds.stream().map(id -> requireDetachment(catalog, id)).toList()) {
      FlushCheck check = new FlushCheck(detachment.storeId(), detachment.startVersion());
      minFences.put(
          detachment,
          changer
              .gateway()
              .requireCatalogVersion(detachment.startVersion())
              .thenCompose(
                  _ ->
                      changer
                          .flushChecker()
                          .waitUntilFlushed(role, check, "the detachment continues")));
    }
    UnaryOperator<Catalog> removal =
        current -> {
          Catalog changed = current;
          for (var entry : minFences.entrySet()) {
            changed = removeStore(changed, role, entry.getKey(), entry.getValue().join());
          }
          return changed;
        };
    return CompletableFuture.allOf(minFences.values().toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ ->
                role == Role.ROW
                    ? changer
                        .externalStores()
                        .requireRows("detach")
                        .waitForStandbys()
                        .thenAccept(_ -> {})
                    : CompletableFuture.allOf())
        .thenCompose(_ -> removeFromCatalog(role, storeIds, removal));
  }

  private static Catalog removeStore(
      Catalog catalog, Role role, Catalog.Detachment detachment, List<Long> minFences) {
    if (!catalog.detachments().contains(detachment)) {
      return catalog;
    }
    ShardMap shardMap = catalog.changedShardMap();
    if (shardMap != null && shardMap.getShardCount(role) != minFences.size()) {
      throw TwofoldException.unavailable(
          "the detachment continues once the new shard of a split has flushed");
    }
    return catalog.withDetached(detachment.storeId(), minFences);
  }

  private CompletableFuture<Catalog> removeFromCatalog(
      Role role, List<Integer> storeIds, UnaryOperator<Catalog> removal) {
    CompletableFuture<Boolean> changeEnd = new CompletableFuture<>();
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
            current -> {
              List<Integer> remainingIds =
                  storeIds.stream().filter(id -> !current.isDetached(id)).toList();
              return remainingIds.isEmpty()
                  ? changer.activateCatalog(current)
                  : removeWhenFlushed(current, role, remainingIds);
            })
        .whenComplete((_, _) -> changeEnd.complete(true));
  }

  private static List<Integer> listStoreIds(Catalog catalog, Role role, List<String> names) {
    return names.stream()
        .distinct()
        .flatMap(name -> Stream.ofNullable(findStoreId(catalog, role, name)))
        .toList();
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
