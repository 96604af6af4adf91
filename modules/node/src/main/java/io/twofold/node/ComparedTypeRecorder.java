package io.twofold.node;

import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.SqlTraits;
import io.twofold.replication.LeaderService;
import io.twofold.runtime.Feature;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Asks PostgreSQL which of the user's types in attached tables are no enums, and records the answer
 * in the catalog. An attachment before cluster version 7 could not. Thread-safe.
 */
final class ComparedTypeRecorder {
  private static final int POLL_INTERVAL_MS = 1_000;

  private final SchemaChanger changer;

  /** By table id, the {@link Catalog.Table#attachedVersion} for which the catalog is complete. */
  private final Map<Integer, Long> inspectedVersions = new ConcurrentHashMap<>();

  private ComparedTypeRecorder(SchemaChanger changer) {
    this.changer = changer;
  }

  /** Returns the service of the metadata shard's leader. */
  static LeaderService createService(SchemaChanger changer) {
    return LeaderService.createPeriodic(
        POLL_INTERVAL_MS, new ComparedTypeRecorder(changer)::runRound);
  }

  private CompletableFuture<?> runRound() {
    ClusterMetadata metadata = changer.topology().getMetadata();
    CompletableFuture<?> round = CompletableFuture.allOf();
    if (!changer.externalStores().installsGuards(Role.ROW)
        || !Feature.PRINTED_TYPES.isEnabledAt(metadata.state().clusterVersion())) {
      return round;
    }
    for (Catalog.Table table : metadata.catalog().tables().values()) {
      if (needsInspection(table)) {
        // The next round repeats a table that fails.
        round = round.thenCompose(_ -> recordTypes(table).exceptionally(_ -> null));
      }
    }
    return round;
  }

  private boolean needsInspection(Catalog.Table table) {
    return inspectedVersions.getOrDefault(table.id(), -1L) != table.attachedVersion()
        && table.schema().columns().stream().anyMatch(column -> column.traits().isComparedAsEnum());
  }

  private CompletableFuture<Void> recordTypes(Catalog.Table table) {
    return changer
        .externalStores()
        .requireRows("inspect table " + table.schema().name())
        .readComparedTypes(table.schema().name())
        .thenCompose(types -> updateCatalog(table.id(), types))
        .thenRun(() -> inspectedVersions.put(table.id(), table.attachedVersion()));
  }

  private CompletableFuture<?> updateCatalog(int tableId, Map<String, String> types) {
    Catalog local = changer.topology().getMetadata().catalog();
    return SqlTraits.addComparedTypes(local, tableId, types).version() == local.version()
        ? CompletableFuture.allOf()
        : changer
            .topology()
            .updateMetadata(
                metadata ->
                    metadata.withCatalog(
                        SqlTraits.addComparedTypes(metadata.catalog(), tableId, types)))
            .thenCompose(metadata -> changer.activateCatalog(metadata.catalog()));
  }
}
