package io.twofold.topology;

import io.twofold.model.ShardId;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;

/**
 * The changes that the metadata shard's leader makes by itself: it records the cluster's identity
 * and rebalances. Runs on the first loop.
 */
final class MetadataMaintenance {
  private final EventLoop loop;
  private final LeaderDirectory leaders;
  private final MetadataClient client;
  private final NodeIdentity identity;
  private final Rebalancer rebalancer;
  private boolean isUpdating;

  MetadataMaintenance(
      EventLoop loop,
      ClusterConfig config,
      PeerDirectory peers,
      LeaderDirectory leaders,
      MetadataClient client,
      NodeIdentity identity) {
    this.loop = loop;
    this.leaders = leaders;
    this.client = client;
    this.identity = identity;
    this.rebalancer =
        new Rebalancer(
            peers,
            shard -> leaders.getLiveLeaderNodeId(shard) != ShardRouter.NO_LEADER,
            config.settings());
  }

  void updateIfLeader(ClusterMetadata known) {
    boolean isLeader = leaders.getLiveLeaderNodeId(ShardId.METADATA) == loop.nodeId();
    if (isLeader && !isUpdating && !takeStep(known).equals(known)) {
      isUpdating = true;
      client.update(this::takeStep).whenCompleteAsync((_, _) -> isUpdating = false, loop);
    }
  }

  private ClusterMetadata takeStep(ClusterMetadata current) {
    return rebalancer.takeStep(current.withState(identity.computeNextState(current)));
  }
}
