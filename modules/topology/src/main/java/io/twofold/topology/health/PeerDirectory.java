package io.twofold.topology.health;

import io.twofold.model.ClusterStatus;
import io.twofold.model.NodeState;
import io.twofold.model.ShardId;
import io.twofold.topology.metadata.Member;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last heartbeat of each node, this one included. One loop writes it and any thread reads it.
 * Silence is counted in this node's own heartbeat intervals, as in {@link LeaderDirectory}.
 */
public final class PeerDirectory {
  private static final int UNREACHABLE_AFTER_INTERVALS = 5;

  /** {@code usableInterval} is that of the last heartbeat without a stalled disk. */
  private record Peer(@Nullable Heartbeat heartbeat, long interval, long usableInterval) {}

  private record ReceivedState(ClusterStatus.DatabaseState state, long interval) {}

  private final Map<ShardId, ReceivedState> lastDatabaseStates = new ConcurrentHashMap<>();
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final AtomicLong intervalCount = new AtomicLong();

  /** Begins to count a node's silence, unless that has begun already. */
  public void addNode(int nodeId) {
    peers.putIfAbsent(nodeId, new Peer(null, intervalCount.get(), intervalCount.get()));
  }

  public void onHeartbeat(int nodeId, Heartbeat heartbeat) {
    long interval = intervalCount.get();
    Peer previous = hasStalledDisk(heartbeat) ? peers.get(nodeId) : null;
    peers.put(
        nodeId,
        new Peer(heartbeat, interval, previous == null ? interval : previous.usableInterval));
    for (DatabaseReports.Report report : heartbeat.databases()) {
      lastDatabaseStates.put(
          report.shard(), new ReceivedState(report.state(), intervalCount.get()));
    }
  }

  /**
   * Returns the unflushed writes that any node last reported for {@code shard}, at their present
   * age and with {@code problem}, or null if no report has arrived.
   */
  public ClusterStatus.@Nullable DatabaseState findLastDatabaseState(
      ShardId shard, String problem) {
    ReceivedState last = lastDatabaseStates.get(shard);
    if (last == null) {
      return null;
    }
    long ageMs = (intervalCount.get() - last.interval) * Heartbeat.INTERVAL_MS;
    long unflushedCount = last.state.unflushedCount();
    long lagMs = unflushedCount == 0 ? 0 : last.state.flushLagMs() + ageMs;
    return new ClusterStatus.DatabaseState(
        last.state.name(), problem, false, unflushedCount, lagMs);
  }

  public void onHeartbeatInterval() {
    intervalCount.incrementAndGet();
  }

  /** Returns a node's last heartbeat, or null if the node is unreachable. */
  public @Nullable Heartbeat findHeartbeat(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer != null && intervalCount.get() - peer.interval < UNREACHABLE_AFTER_INTERVALS
        ? peer.heartbeat
        : null;
  }

  List<Heartbeat> listHeartbeatsExcept(int nodeId) {
    return peers.keySet().stream()
        .filter(peerId -> peerId != nodeId)
        .map(this::findHeartbeat)
        .filter(Objects::nonNull)
        .toList();
  }

  public boolean isReachable(int nodeId) {
    return findHeartbeat(nodeId) != null;
  }

  /**
   * Returns the lower median of the nodes' last reported clocks. An unreachable node counts as 0,
   * so that a minority cannot put the result ahead even while it hears nobody else.
   */
  public long computeMedianWallClockMs(Collection<Integer> nodeIds) {
    long[] times =
        nodeIds.stream()
            .map(this::findHeartbeat)
            .mapToLong(heartbeat -> heartbeat == null ? 0 : heartbeat.wallClockMs())
            .sorted()
            .toArray();
    return times[(times.length - 1) / 2];
  }

  /**
   * Returns the upper median of the nodes' last reported clocks, which a minority cannot put
   * behind. If no majority is reachable, it returns the highest clock, or 0 without any.
   */
  public long computeUpperMedianWallClockMs(Collection<Integer> nodeIds) {
    return nodeIds.stream()
        .flatMap(nodeId -> Stream.ofNullable(findHeartbeat(nodeId)))
        .mapToLong(Heartbeat::wallClockMs)
        .sorted()
        .limit(nodeIds.size() / 2 + 1)
        .max()
        .orElse(0);
  }

  /** Returns a number that changes whenever a node starts or becomes unreachable. */
  public long computeStartsDigest() {
    return peers.keySet().stream()
        .map(this::findHeartbeat)
        .mapToLong(heartbeat -> heartbeat == null ? 0 : heartbeat.incarnation())
        .sum();
  }

  /** Returns whether fewer than half of the active {@code members} are reachable. */
  public boolean isInMinority(List<Member> members) {
    List<Member> active =
        members.stream().filter(member -> member.state() == NodeState.ACTIVE).toList();
    return 2 * active.stream().filter(member -> isReachable(member.id())).count() < active.size();
  }

  public boolean isFull(int nodeId) {
    Heartbeat heartbeat = findHeartbeat(nodeId);
    return heartbeat != null && heartbeat.isFull();
  }

  public boolean hasFullNode() {
    return peers.keySet().stream().anyMatch(this::isFull);
  }

  /**
   * Returns whether {@code leaderNodeId} reports that {@code shard} commits only with a full node.
   */
  public boolean needsFullNode(int leaderNodeId, ShardId shard) {
    Heartbeat heartbeat = findHeartbeat(leaderNodeId);
    return heartbeat != null
        && heartbeat.leaderships().stream()
            .anyMatch(leadership -> leadership.needsFullNode() && leadership.shard().equals(shard));
  }

  public boolean isWarmingUp(int nodeId) {
    Heartbeat heartbeat = findHeartbeat(nodeId);
    return heartbeat != null && heartbeat.isWarmingUp();
  }

  /** Returns whether a node is reachable and can write (R260). */
  public boolean isUsable(int nodeId) {
    Heartbeat heartbeat = findHeartbeat(nodeId);
    return heartbeat != null && !hasStalledDisk(heartbeat);
  }

  private static boolean hasStalledDisk(Heartbeat heartbeat) {
    return ClusterStatus.hasStalledDisk(heartbeat.nodeWarnings());
  }

  /** Returns for how long a node has been silent or unable to write. */
  public long getOutageMs(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null ? 0 : (intervalCount.get() - peer.usableInterval) * Heartbeat.INTERVAL_MS;
  }
}
