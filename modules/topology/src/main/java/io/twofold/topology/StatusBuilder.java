package io.twofold.topology;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ClusterStatus;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.ExpiryStatus;
import io.twofold.model.NodeState;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardLoad;
import io.twofold.model.ShardMap;
import io.twofold.model.SplitStatus;
import io.twofold.model.StoreName;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.Setting;
import io.twofold.topology.health.CommitProbe;
import io.twofold.topology.health.DatabaseReports;
import io.twofold.topology.health.ExpiryProgress;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.health.LatencyMonitor;
import io.twofold.topology.health.LeaderDirectory;
import io.twofold.topology.health.LeaderEligibility;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.identity.NodeIdentity;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.Member;
import io.twofold.topology.placement.ReplicaCount;
import io.twofold.topology.placement.ShardPlacement;
import io.twofold.topology.recovery.Epoch;
import io.twofold.topology.split.SplitQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes one version of the metadata, with what heartbeats add to it, by node name. */
public final class StatusBuilder {
  /** How a warning lists nodes, because its author knows only their ids. */
  private static final Pattern NODE_IDS = Pattern.compile("nodes \\[(\\d{1,5}(, \\d{1,5})*)]");

  private static final String NO_REPORT = "no shard leader reports on it";

  /** A larger shard takes hours to move or to rebuild. */
  private static final long MAX_ADVISED_SHARD_BYTES = 512L << 30;

  /** One loop runs a shard's leader, and needs capacity to spare for a backlog. */
  private static final long MAX_ADVISED_WRITE_BYTES_PER_SECOND = 16 << 20;

  private final ClusterMetadata metadata;
  private final PeerDirectory peers;
  private final LeaderDirectory leaders;
  private final LatencyMonitor latency;
  private final NodeIdentity identity;
  private final Map<Integer, String> namesById = new HashMap<>();
  private final Map<ShardId, List<String>> warningsByShard = new HashMap<>();
  private final Map<ShardId, Set<Integer>> impairedIdsByShard = new HashMap<>();
  private final Map<ShardId, ClusterStatus.DatabaseState> databasesByShard = new HashMap<>();

  StatusBuilder(
      ClusterMetadata metadata,
      PeerDirectory peers,
      LeaderDirectory leaders,
      LatencyMonitor latency,
      NodeIdentity identity) {
    this.metadata = metadata;
    this.peers = peers;
    this.leaders = leaders;
    this.latency = latency;
    this.identity = identity;
    metadata.members().forEach(member -> namesById.put(member.id(), member.node().name()));
    for (Member member : metadata.members()) {
      Heartbeat heartbeat = peers.findHeartbeat(member.id());
      if (heartbeat != null) {
        heartbeat.warnings().forEach(warning -> addWarning(member, warning));
        heartbeat.databases().forEach(report -> addDatabase(member, report));
      }
    }
  }

  ClusterStatus describeCluster(ClusterConfig config) {
    Map<String, String> settings = new TreeMap<>(metadata.state().settings().overrides());
    settings.put(ReplicaCount.KEY, Integer.toString(metadata.getReplicaCount()));
    // Tells a client which types and limits the stores have, even while their shards have no
    // leader.
    for (Setting<Integer> serverCount :
        List.of(TopologySettings.ROW_STORE_SERVERS, TopologySettings.DOCUMENT_STORE_SERVERS)) {
      if (config.settings().get(serverCount) > 0) {
        settings.put(serverCount.key(), config.settings().getText(serverCount));
      }
    }
    return new ClusterStatus(
        config.shardCounts(),
        describeNodes(),
        metadata.placement().keySet().stream().map(this::describeShard).toList(),
        metadata.state().clusterVersion(),
        settings,
        Stream.concat(
                listStaleDatabases(config, Role.ROW, TopologySettings.ROW_STORE_SERVERS).stream(),
                listStaleDatabases(config, Role.DOCUMENT, TopologySettings.DOCUMENT_STORE_SERVERS)
                    .stream())
            .toList(),
        describeRecovery(),
        describeExpiry(metadata.catalog().getShardMap(config.createFoundingMap())),
        describeSplits(config));
  }

  private List<ExpiryStatus> describeExpiry(ShardMap shardMap) {
    Map<Integer, ExpiryProgress> sums =
        ExpiryProgress.sumByStoreId(
            metadata.members().stream()
                .flatMap(member -> Stream.ofNullable(peers.findHeartbeat(member.id())))
                .flatMap(heartbeat -> heartbeat.expiry().stream()));
    List<ExpiryStatus> statuses = new ArrayList<>();
    for (Map.Entry<StoreName, ExpiryPolicy> entry :
        metadata.catalog().mapExpiryPolicies().entrySet()) {
      int storeId = entry.getValue().storeId();
      int shardCount = shardMap.getShardCount(entry.getKey().isTable() ? Role.ROW : Role.DOCUMENT);
      statuses.add(
          sums.getOrDefault(storeId, new ExpiryProgress(storeId, 0, 0, 0, 0))
              .toStatus(entry.getKey(), entry.getValue(), shardCount));
    }
    return statuses;
  }

  private SplitStatus describeSplits(ClusterConfig config) {
    SplitQueue queue = metadata.state().splits();
    return new SplitStatus(
        metadata.catalog().getShardMap(config.createFoundingMap()).listSplits(),
        queue.parents(),
        queue.failure().isEmpty() ? null : replaceNodeIds(queue.failure()));
  }

  private ShardLoad describeLoad(ShardId shard) {
    return Optional.ofNullable(peers.findHeartbeat(leaders.getLiveLeaderNodeId(shard))).stream()
        .flatMap(heartbeat -> heartbeat.leaderships().stream())
        .filter(leadership -> leadership.shard().equals(shard))
        .findAny()
        .map(
            leadership ->
                new ShardLoad(
                    leadership.sizeBytes(),
                    leadership.writeBytesPerSecond(),
                    leadership.sizeBytes() > MAX_ADVISED_SHARD_BYTES
                        || leadership.writeBytesPerSecond() > MAX_ADVISED_WRITE_BYTES_PER_SECOND))
        .orElse(ShardLoad.UNKNOWN);
  }

  private ClusterStatus.Recovery describeRecovery() {
    Epoch epoch = identity.getEpoch();
    return new ClusterStatus.Recovery(
        epoch.number(), epoch.expelledIds().stream().map(this::getName).toList(), epoch.losses());
  }

  private List<ClusterStatus.DatabaseState> listStaleDatabases(
      ClusterConfig config, Role role, Setting<Integer> serverCount) {
    List<ShardId> shards =
        metadata.catalog().getShardMap(config.createFoundingMap()).listShards(role);
    List<ClusterStatus.DatabaseState> states =
        shards.stream()
            .filter(shard -> !databasesByShard.containsKey(shard))
            .flatMap(
                shard ->
                    Stream.ofNullable(
                        peers.findLastDatabaseState(
                            shard, NO_REPORT + "; its unflushed writes are as last reported")))
            .toList();
    if (states.isEmpty()
        && config.settings().get(serverCount) > 0
        && shards.stream()
            .noneMatch(shard -> namesById.containsKey(leaders.getLiveLeaderNodeId(shard)))) {
      // This node has started during the outage, so no report has named the database.
      return List.of(
          new ClusterStatus.DatabaseState(
              role.getLabel() + " database",
              NO_REPORT + "; its unflushed writes are unknown",
              false,
              0,
              0));
    }
    return states;
  }

  long countToleratedFailures() {
    return metadata.placement().keySet().stream()
        .mapToLong(
            shard -> {
              Set<Integer> impairedIds = impairedIdsByShard.getOrDefault(shard, Set.of());
              List<Integer> replicas = metadata.getReplicas(shard);
              return replicas.stream()
                      .filter(nodeId -> peers.isUsable(nodeId) && !impairedIds.contains(nodeId))
                      .count()
                  - (replicas.size() / 2 + 1);
            })
        .min()
        .orElse(0);
  }

  List<ClusterStatus.NodeStatus> describeNodes() {
    return metadata.members().stream()
        .filter(member -> member.state() != NodeState.REMOVED)
        .map(this::describeNode)
        .toList();
  }

  ClusterStatus.ShardStatus describeShard(ShardId shard) {
    ShardPlacement placement = metadata.getPlacement(shard);
    boolean moving = placement.move() != null || placement.needsMove();
    List<String> warnings = new ArrayList<>(warningsByShard.getOrDefault(shard, List.of()));
    List<Integer> unreachableIds =
        placement.replicas().stream()
            .filter(nodeId -> !peers.isReachable(nodeId))
            .sorted()
            .toList();
    if (unreachableIds.size() > placement.replicas().size() / 2
        && !identity.getEpoch().isSalvaged()) {
      warnings.addFirst(
          "too few replicas are reachable to elect a leader: start or reconnect "
              + String.join(" or ", getNames(unreachableIds)));
    } else if (!shard.equals(ShardId.METADATA)
        && !(metadata.state().hasFoundingId()
            && metadata.state().createdShards().contains(shard))) {
      warnings.add("waiting for the metadata shard");
    }
    if (placement.desired().size() < metadata.getReplicaCount()) {
      warnings.add(
          "the active nodes can hold only %d of %d replicas: add nodes, or lower the count"
              .formatted(placement.desired().size(), metadata.getReplicaCount()));
    }
    for (Member member : metadata.members()) {
      // The planner leaves a replica on such a node while it finds no substitute.
      boolean isEvacuating = member.state() != NodeState.ACTIVE && member.state() != NodeState.DEAD;
      if (isEvacuating && placement.desired().contains(member.id())) {
        warnings.add("no active node can take the replica of " + member.node().name());
      }
    }

    if (shard.equals(ShardId.METADATA)
        && identity.isRemoved()
        && leaders.getLiveLeaderNodeId(shard) == ShardRouter.NO_LEADER) {
      warnings.addFirst(ClusterStatus.REMOVED_NODE_WARNING);
    }
    if (shard.equals(ShardId.METADATA)
        && Boolean.parseBoolean(
            metadata.state().settings().overrides().get(ClusterStatus.LOSS_KEY))) {
      warnings.addFirst(ClusterStatus.LOSS_WARNING);
    }
    boolean isStalled = leaders.isStalled(shard);
    if (isStalled) {
      warnings.addFirst(
          "the leader has been unable to commit for %d s or more"
              .formatted(CommitProbe.STALL_TIMEOUT_MS / 1000));
    }
    return new ClusterStatus.ShardStatus(
        shard,
        namesById.get(leaders.getLiveLeaderNodeId(shard)),
        getNames(listReplicas(shard)),
        moving ? getNames(placement.desired()) : List.of(),
        warnings,
        databasesByShard.get(shard),
        isStalled,
        peers.needsFullNode(leaders.getLiveLeaderNodeId(shard), shard),
        describeLoad(shard));
  }

  /**
   * Returns the replicas with the preferred leader first. A follower that backs off is not
   * preferred.
   */
  private List<Integer> listReplicas(ShardId shard) {
    List<Integer> replicas = new ArrayList<>(metadata.getReplicas(shard));
    if (isBackingOff(replicas.getFirst())) {
      metadata.listLeadersByPreference(shard).stream()
          .filter(nodeId -> nodeId == leaders.getLiveLeaderNodeId(shard) || !isBackingOff(nodeId))
          .findFirst()
          .ifPresent(nodeId -> Collections.rotate(replicas, -replicas.indexOf(nodeId)));
    }
    return replicas;
  }

  private boolean isBackingOff(int nodeId) {
    Heartbeat heartbeat = peers.findHeartbeat(nodeId);
    return heartbeat != null && heartbeat.eligibility() == LeaderEligibility.BACKING_OFF;
  }

  private ClusterStatus.NodeStatus describeNode(Member member) {
    NodeConfig node = member.node();
    Heartbeat heartbeat = peers.findHeartbeat(node.id());
    List<String> warnings =
        new ArrayList<>(heartbeat == null ? List.of() : heartbeat.nodeWarnings());
    warnings.replaceAll(this::replaceNodeIds);
    identity.findProblem(node.id()).map(this::replaceNodeIds).ifPresent(warnings::addFirst);
    return new ClusterStatus.NodeStatus(
        node.name(),
        node.roles(),
        node.zone(),
        node.host(),
        node.grpcPort(),
        node.httpPort(),
        peers.isReachable(node.id()),
        node.id(),
        member.state(),
        identity.findRelease(node.id()),
        warnings,
        peers.isFull(node.id()),
        identity.getMaxClusterVersion(node.id()),
        latency.getLatencyMs(node.id()),
        latency.isSlow(node.id()));
  }

  private void addWarning(Member reporter, Heartbeat.Warning warning) {
    // A leader reports on its followers, and any other replica on itself.
    boolean isLeader = leaders.getLiveLeaderNodeId(warning.shard()) == reporter.id();
    List<Integer> namedIds =
        NODE_IDS
            .matcher(warning.text())
            .results()
            .flatMap(match -> Stream.of(match.group(1).split(", ")))
            .map(Integer::valueOf)
            .toList();
    impairedIdsByShard
        .computeIfAbsent(warning.shard(), _ -> new HashSet<>())
        .addAll(isLeader && !namedIds.isEmpty() ? namedIds : List.of(reporter.id()));
    warningsByShard
        .computeIfAbsent(warning.shard(), _ -> new ArrayList<>())
        .add((isLeader ? "" : reporter.node().name() + ": ") + replaceNodeIds(warning.text()));
  }

  private String replaceNodeIds(String text) {
    return replaceNodeIds(text, this::getName);
  }

  private String getName(int nodeId) {
    return namesById.getOrDefault(nodeId, "node " + nodeId);
  }

  /** Replaces each list of node ids in a warning by the nodes' names. */
  public static String replaceNodeIds(String text, IntFunction<String> names) {
    return NODE_IDS
        .matcher(text)
        .replaceAll(
            match ->
                Stream.of(match.group(1).split(", "))
                    .map(id -> names.apply(Integer.parseInt(id)))
                    .collect(Collectors.joining(", ")));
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
