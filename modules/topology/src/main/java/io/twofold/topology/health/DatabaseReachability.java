package io.twofold.topology.health;

import io.twofold.model.ClusterStatus;
import io.twofold.model.ClusterStatus.DatabaseState.Delay;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.runtime.Settings;
import io.twofold.topology.TopologySettings;
import io.twofold.topology.health.DatabaseReports.Report;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Notices that this node cannot use a database although another replica can, so that it gives its
 * leaderships away. The node learns of a repair by leading again after a while.
 */
public final class DatabaseReachability {
  private static final int MIN_OUTAGE_MS = 3_000;
  private static final int RETRY_DELAY_MS = 20_000;

  private final int nodeId;
  private final Settings settings;
  private final PeerDirectory peers;
  private final Function<ShardId, List<Integer>> replicas;
  private final Supplier<ShardMap> shardMap;
  private final DatabaseProbes probes;
  private List<ShardId> reachableDatabases = List.of();
  private int outageMs;
  private long retryTimeMs = Long.MIN_VALUE;
  private volatile boolean isCutOff;

  /** {@code replicas} returns the node ids of a shard's replicas. */
  public DatabaseReachability(
      int nodeId,
      Settings settings,
      PeerDirectory peers,
      Function<ShardId, List<Integer>> replicas,
      Supplier<ShardMap> shardMap,
      DatabaseProbes probes) {
    this.nodeId = nodeId;
    this.settings = settings;
    this.peers = peers;
    this.replicas = replicas;
    this.shardMap = shardMap;
    this.probes = probes;
  }

  /** Thread-safe. */
  public boolean isCutOff() {
    return isCutOff;
  }

  /** See {@link Heartbeat#reachableDatabases}. */
  public List<ShardId> getReachableDatabases() {
    return reachableDatabases;
  }

  public void onHeartbeatInterval(long nowMs, List<Report> localReports) {
    List<Report> ownReports = localReports.stream().filter(this::isInShardMap).toList();
    List<Report> peerReports =
        peers.listHeartbeatsExcept(nodeId).stream()
            .flatMap(peer -> peer.databases().stream())
            .filter(this::isInShardMap)
            .toList();
    Set<ShardId> failingDatabases =
        Stream.concat(
                ownReports.stream(),
                peerReports.stream()
                    .filter(report -> replicas.apply(report.shard()).contains(nodeId)))
            .filter(report -> isFailing(report.state()))
            .map(this::getDatabase)
            .collect(Collectors.toCollection(TreeSet::new));
    reachableDatabases = probes.pollReachable(nowMs, failingDatabases);
    boolean needsHandover =
        ownReports.stream()
            .anyMatch(
                report ->
                    isFailing(report.state()) && hasBetterReplica(report, ownReports, peerReports));
    outageMs = needsHandover ? outageMs + Heartbeat.INTERVAL_MS : 0;
    if (outageMs >= MIN_OUTAGE_MS) {
      retryTimeMs = nowMs + RETRY_DELAY_MS;
    }
    isCutOff = nowMs < retryTimeMs;
  }

  /** A peer reports the new shard of a split before this node's catalog has it. */
  private boolean isInShardMap(Report report) {
    return report.shard().index() < shardMap.get().getShardCount(report.shard().role());
  }

  /** A start or a load is no failure, and a new leader would begin it again. */
  private static boolean isFailing(ClusterStatus.DatabaseState state) {
    return !state.isServing()
        && state.delay() != Delay.LEADER_START
        && state.delay() != Delay.RESTORE
        && state.delay() != Delay.REPLAY;
  }

  private boolean hasBetterReplica(
      Report failure, List<Report> ownReports, List<Report> peerReports) {
    ShardId database = getDatabase(failure);
    boolean isReachable = reachableDatabases.contains(database);
    // A new leader would abort a slow flush, and begin it again.
    boolean isSlow = failure.state().delay() == Delay.SLOW_CALL;
    if (isReachable && (isSlow || collectServingFlags(database, ownReports).contains(true))) {
      return false;
    }
    boolean arePeersServing = collectServingFlags(database, peerReports).equals(Set.of(true));
    return replicas.apply(failure.shard()).stream()
        .filter(replicaId -> replicaId != nodeId)
        .map(peers::findHeartbeat)
        .filter(Objects::nonNull)
        .filter(peer -> peer.eligibility().canLead())
        .anyMatch(
            peer ->
                arePeersServing || (!isReachable && peer.reachableDatabases().contains(database)));
  }

  private Set<Boolean> collectServingFlags(ShardId database, List<Report> reports) {
    return reports.stream()
        .filter(report -> getDatabase(report).equals(database))
        .map(report -> report.state().isServing())
        .collect(Collectors.toSet());
  }

  /** Returns the first shard of a report's database, whose name can differ between nodes. */
  private ShardId getDatabase(Report report) {
    ShardId shard = report.shard();
    int serverCount =
        settings.get(
            shard.role() == Role.ROW
                ? TopologySettings.ROW_STORE_SERVERS
                : TopologySettings.DOCUMENT_STORE_SERVERS);
    return new ShardId(
        shard.role(), shardMap.get().getServerIndex(shard, Math.max(1, serverCount)));
  }
}
