package io.twofold.server.access;

import io.twofold.model.ArchiveStatus;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ClusterStatus.DatabaseState;
import io.twofold.model.ClusterStatus.NodeStatus;
import io.twofold.model.ClusterStatus.ShardStatus;
import io.twofold.model.ColdStatus;
import io.twofold.model.SplitStatus;
import io.twofold.model.StoreName;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Removes other stores from a status, and its free text, which may quote their keys (R150). */
final class StatusFilter {
  /** These have no variable part, and clients compare them. */
  private static final Set<String> FIXED_WARNINGS =
      Set.of(ClusterStatus.REMOVED_NODE_WARNING, ClusterStatus.LOSS_WARNING);

  private StatusFilter() {}

  static ClusterStatus filterStatus(Scope scope, ClusterStatus status) {
    ClusterStatus.Recovery recovery = status.recovery();
    SplitStatus splits = status.splits();
    return new ClusterStatus(
        status.shardCounts(),
        status.nodes().stream().map(StatusFilter::filterNode).toList(),
        status.shards().stream().map(StatusFilter::filterShard).toList(),
        status.clusterVersion(),
        status.settings(),
        status.staleDatabases().stream().map(StatusFilter::filterDatabase).toList(),
        new ClusterStatus.Recovery(
            recovery.epoch(), recovery.expelledNodes(), omitTexts(recovery.losses())),
        status.expiry().stream().filter(entry -> scope.stores().contains(entry.store())).toList(),
        new SplitStatus(splits.completed(), splits.pending(), omitText(splits.failure())));
  }

  static ShardStatus filterShard(ShardStatus shard) {
    return new ShardStatus(
        shard.shard(),
        shard.leader(),
        shard.replicas(),
        shard.movingTo(),
        omitTexts(shard.warnings()),
        shard.database() == null ? null : filterDatabase(shard.database()),
        shard.isStalled(),
        shard.needsFullNode(),
        shard.load());
  }

  static ArchiveStatus filterArchive(ArchiveStatus archive) {
    return new ArchiveStatus(
        archive.state(),
        archive.url(),
        archive.retention(),
        archive.earliestTime(),
        archive.latestTime(),
        archive.lagMs(),
        archive.shardsWithoutBase(),
        omitText(archive.problem()));
  }

  static ColdStatus filterCold(Scope scope, ColdStatus cold) {
    return new ColdStatus(
        cold.state(),
        cold.url(),
        cold.collections().stream()
            .filter(each -> scope.stores().contains(StoreName.ofCollection(each.name())))
            .toList(),
        cold.erasedUntil(),
        cold.lowestPin(),
        cold.foreignPins(),
        omitText(cold.problem()));
  }

  private static NodeStatus filterNode(NodeStatus node) {
    return new NodeStatus(
        node.name(),
        node.roles(),
        node.zone(),
        node.host(),
        node.grpcPort(),
        node.httpPort(),
        node.reachable(),
        node.id(),
        node.state(),
        node.version(),
        omitTexts(node.warnings()),
        node.full(),
        node.maxClusterVersion(),
        node.commitLatencyMs(),
        node.slow());
  }

  private static DatabaseState filterDatabase(DatabaseState database) {
    return new DatabaseState(
        database.name(),
        omitText(database.problem()),
        database.isServing(),
        database.unflushedCount(),
        database.flushLagMs(),
        database.delay());
  }

  private static List<String> omitTexts(List<String> texts) {
    return texts.stream()
        .map(text -> FIXED_WARNINGS.contains(text) ? text : Scope.OMITTED_TEXT)
        .distinct()
        .toList();
  }

  private static @Nullable String omitText(@Nullable String text) {
    return text == null ? null : Scope.OMITTED_TEXT;
  }
}
