package io.twofold.cli;

import static java.util.stream.Collectors.toSet;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ClusterStatus.NodeStatus;
import io.twofold.model.ClusterStatus.ShardStatus;
import io.twofold.model.UpgradeStatus;
import io.twofold.node.Node;
import io.twofold.runtime.Disk;
import java.io.File;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Exports a node's disk space and its view of the cluster's status as gauges. */
final class ClusterMetrics implements AutoCloseable {
  private static final long POLL_INTERVAL_MS = 1_000;

  private final MeterRegistry meters;
  private final String nodeName;
  private final MultiGauge shardSizes;
  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("cluster-metrics").daemon().factory());
  private volatile @Nullable ClusterStatus status;

  ClusterMetrics(MeterRegistry meters, Node node, String nodeName, Path directory) {
    this.meters = meters;
    this.nodeName = nodeName;
    this.shardSizes = MultiGauge.builder("twofold.shard.size.bytes").register(meters);
    Gauge.builder("twofold.disk.free.bytes", () -> findFullestVolume(directory).getUsableSpace())
        .register(meters);
    Gauge.builder("twofold.disk.total.bytes", () -> findFullestVolume(directory).getTotalSpace())
        .register(meters);
    countShards("twofold.shards.without.leader", shard -> shard.leader() == null);
    registerGauge("twofold.shards.not.serving", ClusterMetrics::countShardsNotServing);
    countShards("twofold.shards.unsettled", shard -> !shard.isSettled());
    countShards("twofold.shards.split.advised", shard -> shard.load().isSplitAdvised());
    registerGauge("twofold.shards.full", latest -> latest.listFullShards().size());
    registerGauge("twofold.replicas.unreachable", ClusterMetrics::countUnreachableReplicas);
    registerGauge("twofold.tolerated.failures", _ -> node.countToleratedFailures());
    registerGauge(
        "twofold.upgrade.unfinished", latest -> UpgradeStatus.findUpgrade(latest).stream().count());
    var _ =
        poller.scheduleWithFixedDelay(
            () -> {
              var _ = node.cluster().getStatus().thenAcceptAsync(this::updateStatus, poller);
            },
            0,
            POLL_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  private void updateStatus(ClusterStatus latest) {
    status = latest;
    shardSizes.register(
        latest.shards().stream()
            .filter(shard -> nodeName.equals(shard.leader()))
            .<MultiGauge.Row<?>>map(
                shard ->
                    MultiGauge.Row.of(
                        Tags.of("shard", shard.shard().toString()), shard.load().sizeBytes()))
            .toList(),
        true);
  }

  private void countShards(String name, Predicate<ShardStatus> filter) {
    registerGauge(name, latest -> latest.shards().stream().filter(filter).count());
  }

  private void registerGauge(String name, ToLongFunction<ClusterStatus> function) {
    Gauge.builder(
            name,
            () -> {
              ClusterStatus latest = status;
              return latest == null ? Double.NaN : function.applyAsLong(latest);
            })
        .register(meters);
  }

  static long countShardsNotServing(ClusterStatus status) {
    return status.shards().stream()
        .filter(shard -> status.refusesTransactions() || !shard.isServing())
        .count();
  }

  private static long countUnreachableReplicas(ClusterStatus status) {
    Set<String> reachableNames = listReachableNames(status);
    return status.shards().stream()
        .flatMap(shard -> shard.replicas().stream())
        .filter(name -> !reachableNames.contains(name))
        .count();
  }

  private static Set<String> listReachableNames(ClusterStatus status) {
    return status.nodes().stream()
        .filter(NodeStatus::reachable)
        .map(NodeStatus::name)
        .collect(toSet());
  }

  @Override
  public void close() {
    poller.close();
  }

  private static File findFullestVolume(Path dataDirectory) {
    return Disk.VOLUME_DIRECTORIES.stream()
        .map(name -> dataDirectory.resolve(name).toFile())
        .filter(File::isDirectory)
        .min(
            Comparator.comparingDouble(
                file -> (double) file.getUsableSpace() / file.getTotalSpace()))
        .orElseGet(dataDirectory::toFile);
  }
}
