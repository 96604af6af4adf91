package io.twofold.topology.metadata;

import io.twofold.model.Catalog;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ShardId;
import io.twofold.raft.RaftGroup;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.health.PeerDirectory;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Orders the metadata that follows a vouch above every copy that the vouch discarded.
 *
 * <p>An epoch belongs to a range of the metadata shard's terms, and a vouch always leaves the
 * current range. A leader whose metadata is of an earlier range accepts no change until it has
 * started an epoch. A version consists of its epoch's start time, its range and a counter. The time
 * comes first, because a discarded copy may be of a higher range, after a vouch that no running
 * node knows.
 */
public final class MetadataEpochs {
  public static final String READ_ONLY_REASON =
      "after a vouch, schema and cluster changes wait until all shards serve or all nodes run;"
          + " after one for an empty disk, so do transactions";

  private static final int COUNTER_BITS = 20;
  private static final int TERM_RANGE_BITS = 15;
  private static final long MAX_TERM_RANGE = (1L << TERM_RANGE_BITS) - 1;
  private static final int TIME_SHIFT = TERM_RANGE_BITS + COUNTER_BITS;
  private static final long TIME_ORIGIN_MS = 1_735_689_600_000L;
  private static final long TIME_UNIT_MS = 8_000;

  /** Leaves room for later epochs in the 28 bits of the time, however wrong a clock is. */
  private static final long MAX_CLOCK_TIME = (1L << 28) - (1L << 20);

  private MetadataEpochs() {}

  /**
   * Returns {@code metadata} as the first version of an epoch for the leader of {@code term}.
   *
   * @param skipsCatalogVersions whether the catalog's version, too, passes the discarded ones,
   *     which fences and caches may hold
   */
  static ClusterMetadata startEpoch(
      ClusterMetadata metadata, long term, long wallClockMs, boolean skipsCatalogVersions) {
    long previousTime = metadata.version() >> TIME_SHIFT;
    long clockTime = Math.min((wallClockMs - TIME_ORIGIN_MS) / TIME_UNIT_MS, MAX_CLOCK_TIME);
    long time = Math.max(previousTime + 1, clockTime);
    ClusterMetadata first =
        metadata.withVersion((time << TIME_SHIFT) | (getTermRange(term) << COUNTER_BITS));
    Catalog catalog = metadata.catalog();
    return skipsCatalogVersions
        ? first.withCatalog(
            catalog.withVersion(catalog.version() + ((time - previousTime) << COUNTER_BITS)))
        : first;
  }

  public static long getEpoch(long version) {
    return version >> COUNTER_BITS;
  }

  /** Returns the lowest term in which {@code version} can have been written. */
  public static long getFirstTerm(long version) {
    return (getEpoch(version) & MAX_TERM_RANGE) * RaftGroup.MIN_VOUCH_TERM_STEP;
  }

  public static boolean isReadOnly(ClusterMetadata metadata, long leaderTerm) {
    return (getEpoch(metadata.version()) & MAX_TERM_RANGE) < getTermRange(leaderTerm);
  }

  private static long getTermRange(long term) {
    return Math.min(term / RaftGroup.MIN_VOUCH_TERM_STEP, MAX_TERM_RANGE);
  }

  /**
   * Returns whether the successors of {@code metadata} on silent nodes may be discarded. A shard
   * that does not serve may have moved in them, or hold data under ids that would be reused.
   */
  public static boolean mayStartEpoch(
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
