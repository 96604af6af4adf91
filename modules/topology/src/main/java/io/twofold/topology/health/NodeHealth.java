package io.twofold.topology.health;

import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Settings;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What this node reports about itself in heartbeats, and what the others report. Thread-safe. */
public final class NodeHealth {
  private final EventLoop loop;
  private final PeerDirectory peers;
  private final LinkMonitor links;
  private final NodeWatchdog watchdog;
  private final LatencyMonitor latency;
  private final Runnable onChanged;
  private final Set<CommitProbe> localLeaderships = new LinkedHashSet<>();
  private final Map<ShardId, Heartbeat.Warning> localWarnings = new ConcurrentSkipListMap<>();
  private final Set<ShardId> shardsThatNeedFullNode = new ConcurrentSkipListSet<>();
  private final DatabaseReports databaseReports;
  private final DatabaseReachability databaseReachability;
  private final LeaderBackoff backoff = new LeaderBackoff();
  private LatencyMonitor.@Nullable WaitSource waitSource;
  private boolean isStopping;
  private boolean isWarmingUp;
  private int cpuPercent;
  private volatile boolean isShortOfSpace;
  private volatile Supplier<List<ExpiryProgress>> expiryReporter = List::of;
  private volatile List<String> credentialWarnings = List.of();
  private volatile Supplier<List<String>> databaseWarningSource = List::of;
  private volatile Function<ShardId, CompletableFuture<?>> databaseProber =
      _ -> new CompletableFuture<>();

  /**
   * {@code onChanged} runs on {@code loop} after a change that should not wait for the next
   * interval.
   */
  public NodeHealth(
      RelayingRuntime runtime,
      Settings settings,
      ShardMap foundingMap,
      PeerDirectory peers,
      Supplier<ClusterMetadata> metadata,
      IntUnaryOperator maxClusterVersions,
      Runnable onChanged) {
    this.loop = runtime.loops().getFirst();
    this.peers = peers;
    this.links = runtime.getLinks();
    this.watchdog = new NodeWatchdog(runtime);
    this.latency = new LatencyMonitor(runtime, peers, maxClusterVersions);
    this.onChanged = onChanged;
    this.databaseReports = new DatabaseReports(runtime.meters(), () -> loop.execute(onChanged));
    this.databaseReachability =
        new DatabaseReachability(
            runtime.nodeId(),
            settings,
            peers,
            shard -> metadata.get().getReplicas(shard),
            () -> metadata.get().catalog().getShardMap(foundingMap),
            new DatabaseProbes(shard -> databaseProber.apply(shard)));
  }

  /** Announces this node as the shard's leader for as long as {@code store} is open. */
  public void announceLeadership(ReplicatedStore store) {
    CommitProbe probe = new CommitProbe(store, () -> isShortOfSpace);
    probe.scheduleProbe();
    loop.execute(
        () -> {
          localLeaderships.add(probe);
          onChanged.run();
        });
    store.onClose(() -> loop.execute(() -> localLeaderships.remove(probe)));
  }

  public boolean isReachable(int nodeId) {
    return peers.isReachable(nodeId);
  }

  public NodeWatchdog getWatchdog() {
    return watchdog;
  }

  public LinkMonitor getLinks() {
    return links;
  }

  public LatencyMonitor getLatency() {
    return latency;
  }

  /** Called on the first loop. */
  public void setWaitSource(LatencyMonitor.WaitSource source) {
    waitSource = source;
  }

  /** Sets the nodes that have not been removed. Called on the first loop. */
  public void setMembers(List<NodeConfig> members) {
    links.setMembers(members);
    latency.setMembers(members);
  }

  /** Returns what a node reports, unless it is unreachable or its peers find it impaired. */
  public LeaderEligibility getEligibility(int nodeId) {
    Heartbeat heartbeat = peers.findHeartbeat(nodeId);
    return heartbeat == null || links.isImpaired(nodeId)
        ? LeaderEligibility.INELIGIBLE
        : heartbeat.eligibility();
  }

  /** Returns whether a node reports a problem of a shard; for a follower, that it cannot vote. */
  public boolean hasWarning(int nodeId, ShardId shard) {
    Heartbeat heartbeat = peers.findHeartbeat(nodeId);
    return heartbeat != null
        && heartbeat.warnings().stream().anyMatch(warning -> warning.shard().equals(shard));
  }

  /** Returns how many shards a node leads, according to its last heartbeat. */
  public int countLeaderships(int nodeId) {
    Heartbeat heartbeat = peers.findHeartbeat(nodeId);
    return heartbeat == null ? 0 : heartbeat.leaderships().size();
  }

  /** Returns whether a node has said that its JIT compiler is busy. */
  public boolean isWarmingUp(int nodeId) {
    return peers.isWarmingUp(nodeId);
  }

  /** Returns the utilization of a node's machine, or 0 if the node is unreachable. */
  public int getCpuPercent(int nodeId) {
    Heartbeat heartbeat = peers.findHeartbeat(nodeId);
    return heartbeat == null ? 0 : heartbeat.cpuPercent();
  }

  public boolean isFull(int nodeId) {
    return peers.isFull(nodeId);
  }

  /** Sets what this node reports about its processors. Called on the first loop. */
  public void setLoad(boolean isWarmingUp, int cpuPercent) {
    this.isWarmingUp = isWarmingUp;
    this.cpuPercent = cpuPercent;
  }

  /** Tells the other nodes not to hand leadership to this one. */
  public void announceStop() {
    loop.execute(
        () -> {
          isStopping = true;
          onChanged.run();
        });
  }

  /** Sets whether this node lacks disk space. While it does, no leadership is handed to it. */
  public void setShortOfSpace(boolean isShortOfSpace) {
    this.isShortOfSpace = isShortOfSpace;
  }

  /**
   * Sets whether a shard that this node leads commits only with a full node, and so is full (R28).
   */
  public void setNeedsFullNode(ShardId shard, boolean needsFullNode) {
    if (needsFullNode) {
      shardsThatNeedFullNode.add(shard);
    } else {
      shardsThatNeedFullNode.remove(shard);
    }
  }

  /** Returns whether this node's leaders fail at work that those of another node would complete. */
  public boolean declinesLeadership() {
    return isShortOfSpace
        || watchdog.findDiskFault().isPresent()
        || databaseReachability.isCutOff()
        || links.isCutOff();
  }

  /** Sets the call that succeeds if this node reaches the database with a given first shard. */
  public void setDatabaseProber(Function<ShardId, CompletableFuture<?>> prober) {
    databaseProber = prober;
  }

  public void setDatabaseWarningSource(Supplier<List<String>> source) {
    databaseWarningSource = source;
  }

  public void setExpiryReporter(Supplier<List<ExpiryProgress>> reporter) {
    expiryReporter = reporter;
  }

  public DatabaseMonitor getDatabaseMonitor() {
    return databaseReports;
  }

  /** Sets what this node reports about its tokens and certificate in every node's status. */
  public void setCredentialWarnings(List<String> warnings) {
    credentialWarnings = List.copyOf(warnings);
  }

  /** Sets or clears what this node reports about a shard in every node's status. */
  public void setWarning(ShardId shard, @Nullable String text) {
    if (text == null) {
      localWarnings.remove(shard);
    } else {
      localWarnings.put(shard, new Heartbeat.Warning(shard, text));
    }
  }

  /** Called on the first loop. */
  public void onHeartbeatInterval() {
    localLeaderships.forEach(CommitProbe::onHeartbeatInterval);
    watchdog.onHeartbeatInterval();
    links.onHeartbeatInterval(latency.getRecentPauseMs());
    if (waitSource != null) {
      latency.onHeartbeatInterval(waitSource, backoff.isDelaying());
    }
    backoff.onInterval(latency.isSlow(loop.nodeId()), localLeaderships.size(), loop.nowMs());
    databaseReachability.onHeartbeatInterval(loop.nowMs(), databaseReports.listReports());
  }

  /** Describes this node, with {@code otherWarnings} among its own. Called on the first loop. */
  public Heartbeat createHeartbeat(
      long incarnation, long metadataVersion, List<String> otherWarnings) {
    List<String> warnings = new ArrayList<>(credentialWarnings);
    warnings.addAll(databaseWarningSource.get());
    watchdog.findDiskFault().ifPresent(warnings::add);
    if (isShortOfSpace) {
      warnings.add("its disk is full: delete or drop data, or add space");
    }
    if (backoff.isDelaying()) {
      warnings.add(backoff.describeDelay());
    }
    warnings.addAll(otherWarnings);
    return new Heartbeat(
        incarnation,
        loop.wallClockMs(),
        metadataVersion,
        computeOwnEligibility(),
        isShortOfSpace,
        isWarmingUp,
        cpuPercent,
        localLeaderships.stream()
            .map(probe -> probe.describeLeadership(shardsThatNeedFullNode))
            .toList(),
        List.copyOf(localWarnings.values()),
        warnings,
        databaseReports.listReports(),
        databaseReachability.getReachableDatabases(),
        expiryReporter.get());
  }

  private LeaderEligibility computeOwnEligibility() {
    if (isStopping || declinesLeadership()) {
      return LeaderEligibility.INELIGIBLE;
    }
    if (backoff.isActive() || latency.isSlow(loop.nodeId())) {
      return LeaderEligibility.BACKING_OFF;
    }
    return isWarmingUp && localLeaderships.isEmpty()
        ? LeaderEligibility.COLD
        : LeaderEligibility.ELIGIBLE;
  }
}
