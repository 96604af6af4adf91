package io.twofold.node.cold;

import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.ShardMap;
import io.twofold.model.Tiering;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.Topology;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.ColdSettings;
import java.util.concurrent.CompletableFuture;

/** Starts each generation, and publishes the floor with it, on the metadata shard's leader. */
final class GenerationClock {
  private static final long POLL_INTERVAL_MS = 200;

  private final ColdContext context;
  private final EventLoop loop;
  private long knownGeneration;
  private long knownSinceMs;

  private GenerationClock(ColdContext context, EventLoop loop) {
    this.context = context;
    this.loop = loop;
  }

  static void start(ColdContext context, ReplicatedStore store) {
    GenerationClock clock = new GenerationClock(context, store.loop());
    LeaderService.createPeriodic(POLL_INTERVAL_MS, clock::advanceIfDue).start(store);
  }

  private CompletableFuture<?> advanceIfDue() {
    Topology topology = context.topology();
    ClusterMetadata metadata = topology.getMetadata();
    long generation = ColdSettings.getTiering(metadata).generation();
    if (generation != knownGeneration) {
      knownGeneration = generation;
      knownSinceMs = loop.nowMs();
    }
    if (!PinLedger.read(metadata).isActive() || topology.getEpoch().isSalvaged()) {
      return CompletableFuture.allOf();
    }
    // Monotonic time keeps the generations going after the clocks have been ahead.
    long lengthMs = ColdSettings.getGenerationLengthMs(metadata);
    long timeMs = topology.getClusterTimeMs();
    if (timeMs < generation * 1_000 + lengthMs && loop.nowMs() - knownSinceMs < lengthMs) {
      return CompletableFuture.allOf();
    }
    long nextGeneration = Math.max(timeMs, generation * 1_000 + lengthMs) / 1_000;
    ShardMap shardMap = metadata.catalog().getShardMap(context.cluster().foundingMap());
    return context
        .reports()
        .fetchReports(shardMap.listShards(Role.DOCUMENT))
        .thenApply(reports -> reports.stream().mapToLong(ColdReport::floor).min().orElseThrow())
        .thenCompose(
            floor ->
                topology.updateMetadata(
                    current -> advance(current, generation, nextGeneration, shardMap, floor)));
  }

  /** A child that {@code polledMap} lacks may have heads below {@code polledFloor} (R277). */
  private ClusterMetadata advance(
      ClusterMetadata metadata,
      long generation,
      long nextGeneration,
      ShardMap polledMap,
      long polledFloor) {
    Catalog catalog = metadata.catalog();
    Tiering tiering = ColdSettings.getTiering(metadata);
    if (tiering.generation() != generation) {
      return metadata;
    }
    boolean isSameMap =
        catalog.getShardMap(context.cluster().foundingMap()).getVersion() == polledMap.getVersion();
    long floor = isSameMap ? Math.max(tiering.floor(), polledFloor) : tiering.floor();
    return ColdSettings.setGenerations(metadata, nextGeneration, floor);
  }
}
