package io.twofold.topology.health;

import io.twofold.model.NodeState;
import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.UrgentHandler;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.Member;
import io.twofold.topology.metadata.MetadataCache;
import io.twofold.topology.restart.RestartMember;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;

/**
 * Sends this node's heartbeats, and passes on the leaders and metadata versions in all. Runs on the
 * first loop.
 */
public final class HeartbeatExchange {
  private static final int ADDRESS = Endpoint.FIRST_NODE_ADDRESS;

  private final EventLoop loop;
  private final PeerDirectory peers;
  private final LeaderDirectory leaders;
  private final MetadataCache cache;
  private final LongFunction<Heartbeat> heartbeatFactory;
  private final IntPredicate isExpelled;
  private final BooleanSupplier isSalvaged;
  private final RestartMember restartMember;
  private long incarnation;
  private boolean isHeartbeatQueued;

  /** {@code heartbeatFactory} describes this node, given the {@link Heartbeat#incarnation}. */
  public HeartbeatExchange(
      EventLoop loop,
      PeerDirectory peers,
      LeaderDirectory leaders,
      MetadataCache cache,
      LongFunction<Heartbeat> heartbeatFactory,
      IntPredicate isExpelled,
      BooleanSupplier isSalvaged,
      RestartMember restartMember) {
    this.restartMember = restartMember;
    this.loop = loop;
    this.peers = peers;
    this.leaders = leaders;
    this.cache = cache;
    this.heartbeatFactory = heartbeatFactory;
    this.isExpelled = isExpelled;
    this.isSalvaged = isSalvaged;
  }

  public void start() {
    incarnation = loop.random().nextLong();
    loop.register(
        ADDRESS,
        new UrgentHandler(
            (senderNodeId, reader) -> onHeartbeat(senderNodeId, Heartbeat.decode(reader))));
  }

  /** Sends a heartbeat at the end of the loop's iteration. */
  public void queueHeartbeat() {
    if (!isHeartbeatQueued) {
      isHeartbeatQueued = true;
      loop.runAtIterationEnd(this::sendHeartbeat);
    }
  }

  /**
   * Returns false for a removed node, whose terms and versions may belong to a divergent history.
   */
  public boolean isAdmitted(int nodeId) {
    return !cache.getMetadata().listRemovedNodeIds().contains(nodeId) && !isExpelled.test(nodeId);
  }

  /** Like {@link #isAdmitted}, but only a node in a revoked restart epoch trusts another one. */
  public boolean isTrusted(int nodeId) {
    return isAdmitted(nodeId) && (!restartMember.isPeerRevoked(nodeId) || isRevoked());
  }

  private boolean isRevoked() {
    return restartMember.findRevocation().isPresent();
  }

  private void sendHeartbeat() {
    isHeartbeatQueued = false;
    ClusterMetadata metadata = cache.getMetadata();
    Heartbeat heartbeat = heartbeatFactory.apply(incarnation);
    boolean contactsRemovedNodes = shouldContactRemovedNodes(metadata);
    for (Member member : metadata.members()) {
      // A removed node that still runs must learn that it was removed.
      boolean isListening =
          member.state() != NodeState.REMOVED
              || (contactsRemovedNodes && !metadata.isAddressInUse(member.node()))
              || peers.isReachable(member.id());
      if (isListening && member.id() != loop.nodeId()) {
        loop.send(member.id(), ADDRESS, heartbeat);
      }
    }
    onHeartbeat(loop.nodeId(), heartbeat);
  }

  /**
   * Removed nodes that return on old disk images could be all voters that a shard once had.
   * Expelled ones have their data.
   */
  private boolean shouldContactRemovedNodes(ClusterMetadata metadata) {
    List<Integer> removedIds = metadata.listRemovedNodeIds();
    return (removedIds.size() >= metadata.getMinReplicaCount()
            || removedIds.stream().anyMatch(isExpelled::test))
        && (metadata.getReplicas(ShardId.METADATA).contains(loop.nodeId())
            || leaders.getLiveLeaderNodeId(ShardId.METADATA) == ShardRouter.NO_LEADER);
  }

  private void onHeartbeat(int senderNodeId, Heartbeat heartbeat) {
    peers.onHeartbeat(senderNodeId, heartbeat);
    if (isTrusted(senderNodeId)) {
      for (Heartbeat.Leadership leadership : heartbeat.leaderships()) {
        // A revoked node has another history, and must send the shards nothing.
        if (!isRevoked() && !isFormerHolder(senderNodeId, heartbeat, leadership.shard())) {
          leaders.onAnnouncement(senderNodeId, leadership);
        }
      }
      cache.onPeerVersion(senderNodeId, heartbeat.metadataVersion());
    }
  }

  /**
   * Former holders on old images may lead in a higher term than the present ones, which would hide
   * those for good. A drained node's higher version may be from such images too, so it counts only
   * once adopted. A salvaged shard is led wherever its newest log is.
   */
  private boolean isFormerHolder(int senderNodeId, Heartbeat heartbeat, ShardId shard) {
    ClusterMetadata metadata = cache.getMetadata();
    return metadata.hasMovedFrom(shard, senderNodeId)
        && (heartbeat.metadataVersion() <= metadata.version() || metadata.isDrained(senderNodeId))
        && !isSalvaged.getAsBoolean();
  }
}
