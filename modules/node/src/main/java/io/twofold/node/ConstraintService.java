package io.twofold.node;

import io.twofold.model.Catalog;
import io.twofold.model.ConstraintRepairs;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes.Index;
import io.twofold.model.TableIndexes.Phase;
import io.twofold.runtime.Feature;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The work of the metadata shard's leader on constraints: it repairs the links of foreign keys, and
 * settles the pending constraints whose request may have failed.
 */
record ConstraintService(SchemaChanger changer, BackgroundChecks checks) {
  /** Returns {@code metadata} with {@code changed}, whose constraints follow the change (R168). */
  static ClusterMetadata applyCatalog(ClusterMetadata metadata, Catalog changed) {
    return metadata.withCatalog(
        ConstraintRepairs.completeChange(metadata.catalog(), changed, canRevalidate(metadata)));
  }

  CompletableFuture<?> runRound() {
    ClusterMetadata local = changer.topology().getMetadata();
    return repairLinks(local).version() == local.catalog().version()
        ? settleConstraints(local.catalog())
        : changer
            .topology()
            .updateMetadata(metadata -> metadata.withCatalog(repairLinks(metadata)))
            .thenCompose(metadata -> changer.activateCatalog(metadata.catalog()));
  }

  private CompletableFuture<?> settleConstraints(Catalog catalog) {
    List<CompletableFuture<?>> results = new ArrayList<>();
    Map<RunningChecks.Key, Supplier<CompletableFuture<?>>> scans = new LinkedHashMap<>();
    for (StoreName store : catalog.listStores()) {
      for (Index index : store.getIndexes(catalog).definitions()) {
        Supplier<CompletableFuture<?>> step =
            () -> PendingIndexes.advanceOnce(changer, catalog, store, index);
        if (index.isPending() && index.phase() == Phase.BUILDING) {
          results.add(step.get());
        } else if (index.isPending()) {
          scans.put(RunningChecks.Key.of(catalog, store, index), step);
        }
      }
    }
    results.add(checks.runRound(scans));
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
  }

  private static Catalog repairLinks(ClusterMetadata metadata) {
    return ConstraintRepairs.repairLinks(metadata.catalog(), canRevalidate(metadata));
  }

  private static boolean canRevalidate(ClusterMetadata metadata) {
    return Feature.CONSTRAINT_REVALIDATION.isEnabledAt(metadata.state().clusterVersion());
  }
}
