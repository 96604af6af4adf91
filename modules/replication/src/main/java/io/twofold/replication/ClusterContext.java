package io.twofold.replication;

import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.model.Catalog;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import java.util.function.Supplier;

/**
 * What a node gives to every {@link LeaderService}.
 *
 * @param catalog returns the newest catalog that this node has; versions only ascend
 */
public record ClusterContext(
    ShardCounts shardCounts,
    ShardRouter router,
    Supplier<Catalog> catalog,
    Settings settings,
    MeterRegistry meters,
    MemoryPlan budgets) {
  /** Creates the context of a simulated shard, with a memory plan of its own. */
  public ClusterContext(
      ShardCounts shardCounts,
      ShardRouter router,
      Supplier<Catalog> catalog,
      Settings settings,
      MeterRegistry meters) {
    this(shardCounts, router, catalog, settings, meters, MemoryPlan.createSimulated(settings));
  }
}
