package io.twofold.topology;

import io.twofold.model.ClusterStatus;
import io.twofold.model.ShardId;
import io.twofold.raft.RaftGroup;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Orders the metadata that follows a vouch above every copy that the vouch discarded.
 *
 * <p>An epoch is a range of the metadata shard's terms, and a vouch always leaves the current one.
 * The high bits of a version hold the epoch in which it was written. A leader whose metadata is of
 * an earlier epoch accepts no change until it has skipped to the first version of its own.
 */
final class MetadataEpochs {
  static final String READ_ONLY_REASON =
      "after a vouch, schema and cluster changes wait until all shards serve or all nodes run";

  private static final int EPOCH_SHIFT = 32;

  private MetadataEpochs() {}

  /** Returns the lowest version that a leader of {@code term} may change. */
  static long getFirstVersion(long term) {
    return (term / RaftGroup.MIN_VOUCH_TERM_STEP) << EPOCH_SHIFT;
  }

  /** Returns the lowest term in which {@code version} can have been written. */
  static long getFirstTerm(long version) {
    return (version >> EPOCH_SHIFT) * RaftGroup.MIN_VOUCH_TERM_STEP;
  }

  static boolean isReadOnly(ClusterMetadata metadata, long leaderTerm) {
    return metadata.version() < getFirstVersion(leaderTerm);
  }

  /**
   * Returns whether the successors of {@code metadata} on silent nodes may be discarded. A shard
   * that does not serve may have moved in them, or hold data under ids that would be reused.
   */
  static boolean mayStartEpoch(
      ClusterMetadata metadata,
      PeerDirectory peers,
      Function<ShardId, ClusterStatus.ShardStatus> shardStatuses) {
    List<Integer> memberIds = metadata.listCurrentMemberIds();
    List<Heartbeat> heartbeats =
        memberIds.stream().map(peers::findHeartbeat).filter(Objects::nonNull).toList();
    if (heartbeats.stream().anyMatch(peer -> peer.metadataVersion() > metadata.version())) {
      return false;
    }
    // No shard serves until a change has recorded the founding id.
    return heartbeats.size() == memberIds.size()
        || !metadata.state().hasFoundingId()
        || metadata.state().createdShards().stream()
            .map(shardStatuses)
            .allMatch(ClusterStatus.ShardStatus::isServing);
  }
}
