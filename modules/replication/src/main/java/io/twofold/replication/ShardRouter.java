package io.twofold.replication;

import io.twofold.model.ShardId;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;

/** This node's knowledge of shard leaders. It can be stale, and is readable from any thread. */
public interface ShardRouter {
  /** The value of {@link #getLeaderNodeId} for a shard whose leader was never known. */
  int NO_LEADER = -1;

  /** How recently a shard's leader was heard from. */
  enum Availability {
    AVAILABLE,
    /** The leader is silent, and an election is probably under way. */
    ELECTING,
    /** The shard has had no leader for longer than an election takes. */
    UNAVAILABLE
  }

  /** Returns the node that last claimed to serve an endpoint of a shard, or {@link #NO_LEADER}. */
  int getLeaderNodeId(Endpoint endpoint, ShardId shard);

  /** Returns a number that changes whenever another instance starts to serve the endpoint. */
  long getLeaderTerm(Endpoint endpoint, ShardId shard);

  Availability getAvailability(ShardId shard);

  /** Returns whether a shard has no disk space for new data. */
  default boolean isFull(ShardId shard) {
    return false;
  }

  /** Returns the measured round trip to the farthest zone, without queues. */
  default long getZoneRoundTripMs() {
    return 0;
  }

  /** Sends a message to the known leader, if there is one. A node that does not lead drops it. */
  default void send(EventLoop loop, Endpoint endpoint, ShardId shard, Message message) {
    int nodeId = getLeaderNodeId(endpoint, shard);
    if (nodeId != NO_LEADER) {
      loop.send(nodeId, endpoint.getAddress(shard), message);
    }
  }
}
