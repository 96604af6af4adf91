package io.twofold.replication;

import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.model.Catalog;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardMap;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What a node gives to every {@link LeaderService}.
 *
 * @param catalog returns the newest catalog that this node has; versions only ascend
 */
public record ClusterContext(
    ShardMap foundingMap,
    ShardRouter router,
    Supplier<Catalog> catalog,
    Settings settings,
    MeterRegistry meters,
    MemoryPlan budgets,
    Function<ReplicatedStore, ShardExpiry> expiryFactory) {
  /** Creates the context of a simulated shard, with a memory plan of its own. */
  public ClusterContext(
      ShardCounts foundingCounts,
      ShardRouter router,
      Supplier<Catalog> catalog,
      Settings settings,
      MeterRegistry meters) {
    this(
        ShardMap.createFounding(foundingCounts),
        router,
        catalog,
        settings,
        meters,
        MemoryPlan.createSimulated(settings));
  }

  /** Creates the context of a shard outside a cluster. */
  public ClusterContext(
      ShardMap foundingMap,
      ShardRouter router,
      Supplier<Catalog> catalog,
      Settings settings,
      MeterRegistry meters,
      MemoryPlan budgets) {
    this(foundingMap, router, catalog, settings, meters, budgets, _ -> ShardExpiry.DISABLED);
  }

  /** Returns the shard map of the newest catalog that this node has. */
  public ShardMap getShardMap() {
    return catalog.get().getShardMap(foundingMap);
  }
}
