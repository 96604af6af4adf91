package io.twofold.topology.metadata;

import io.twofold.model.ShardId;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.health.LeaderDirectory;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.identity.NodeIdentity;
import io.twofold.topology.placement.MemberChanges;
import io.twofold.topology.placement.Rebalancer;
import io.twofold.topology.split.SplitTransitions;

/**
 * The changes that the metadata shard's leader makes by itself: it records the cluster's identity
 * and rebalances. Runs on the first loop.
 */
public final class MetadataMaintenance {
  private final EventLoop loop;
  private final PeerDirectory peers;
  private final LeaderDirectory leaders;
  private final MetadataClient client;
  private final NodeIdentity identity;
  private final Rebalancer rebalancer;
  private boolean isUpdating;

  public MetadataMaintenance(
      EventLoop loop,
      ClusterConfig config,
      PeerDirectory peers,
      LeaderDirectory leaders,
      MetadataClient client,
      NodeIdentity identity) {
    this.loop = loop;
    this.peers = peers;
    this.leaders = leaders;
    this.client = client;
    this.identity = identity;
    this.rebalancer =
        new Rebalancer(
            peers,
            shard -> leaders.getLiveLeaderNodeId(shard) != ShardRouter.NO_LEADER,
            config.settings());
  }

  public void updateIfLeader(ClusterMetadata known) {
    boolean isLeader = leaders.getLiveLeaderNodeId(ShardId.METADATA) == loop.nodeId();
    if (isLeader
        && !isUpdating
        && !identity.getEpoch().isSalvaged()
        && !takeStep(known).equals(known)) {
      isUpdating = true;
      client.update(this::takeStep).whenCompleteAsync((_, _) -> isUpdating = false, loop);
    }
  }

  private ClusterMetadata takeStep(ClusterMetadata previous) {
    ClusterMetadata current =
        MemberChanges.removeExpelledNodes(previous, identity.getEpoch().expelledIds());
    ClusterState next = identity.computeNextState(current);
    if (current.state().hasFoundingId()
        && current.placement().keySet().stream()
            .anyMatch(shard -> leaders.getKnownTerm(shard) == 0)) {
      // An upgrade completes only with a change that records a new term of every shard.
      next = next.withFounding(next.foundingId(), current.state().clusterVersion());
    }
    return SplitTransitions.takeStep(
        rebalancer.takeStep(current.withState(next)), peers::isReachable);
  }
}
