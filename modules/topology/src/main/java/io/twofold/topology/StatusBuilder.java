package io.twofold.topology;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ClusterStatus;
import io.twofold.model.NodeState;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Describes one version of the metadata, with what heartbeats add to it, by node name. */
final class StatusBuilder {
  private final ClusterMetadata metadata;
  private final PeerDirectory peers;
  private final LeaderDirectory leaders;
  private final Map<Integer, String> namesById = new HashMap<>();
  private final Map<ShardId, List<String>> warningsByShard = new HashMap<>();
  private final Map<ShardId, ClusterStatus.DatabaseState> databasesByShard = new HashMap<>();

  StatusBuilder(ClusterMetadata metadata, PeerDirectory peers, LeaderDirectory leaders) {
    this.metadata = metadata;
    this.peers = peers;
    this.leaders = leaders;
    for (Member member : metadata.members()) {
      namesById.put(member.id(), member.node().name());
      Heartbeat heartbeat = peers.findHeartbeat(member.id());
      if (heartbeat != null) {
        heartbeat.warnings().forEach(warning -> addWarning(member, warning));
        heartbeat.databases().forEach(report -> addDatabase(member, report));
      }
    }
  }

  ClusterStatus describeCluster(ShardCounts shardCounts) {
    return new ClusterStatus(
        shardCounts,
        metadata.members().stream()
            .filter(member -> member.state() != NodeState.REMOVED)
            .map(this::describeNode)
            .toList(),
        metadata.placement().keySet().stream().map(this::describeShard).toList());
  }

  ClusterStatus.ShardStatus describeShard(ShardId shard) {
    ShardPlacement placement = metadata.getPlacement(shard);
    boolean moving = placement.move() != null || placement.needsMove();
    return new ClusterStatus.ShardStatus(
        shard,
        namesById.get(leaders.getLiveLeaderNodeId(shard)),
        getNames(placement.replicas()),
        moving ? getNames(placement.desired()) : List.of(),
        warningsByShard.getOrDefault(shard, List.of()),
        databasesByShard.get(shard));
  }

  private ClusterStatus.NodeStatus describeNode(Member member) {
    NodeConfig node = member.node();
    return new ClusterStatus.NodeStatus(
        node.name(),
        node.roles(),
        node.zone(),
        node.host(),
        node.grpcPort(),
        node.httpPort(),
        peers.isReachable(node.id()),
        node.id(),
        member.state());
  }

  private void addWarning(Member reporter, Heartbeat.Warning warning) {
    warningsByShard
        .computeIfAbsent(warning.shard(), _ -> new ArrayList<>())
        .add(reporter.node().name() + ": " + warning.text());
  }

  private void addDatabase(Member reporter, DatabaseReports.Report report) {
    if (leaders.getLiveLeaderNodeId(report.shard()) == reporter.id()) {
      databasesByShard.put(report.shard(), report.state());
    }
  }

  private List<String> getNames(List<Integer> nodeIds) {
    return nodeIds.stream().map(nodeId -> requireNonNull(namesById.get(nodeId))).toList();
  }
}
