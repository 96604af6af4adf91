package io.twofold.topology.health;

import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.UnaryOperator;

/**
 * The leader of each shard, as announced in heartbeats. One loop writes it and any thread reads it.
 *
 * <p>Silence is counted in this node's own heartbeat intervals, so that its own pause does not make
 * every peer look dead.
 */
public final class LeaderDirectory implements ShardRouter {
  private static final int ELECTING_AFTER_INTERVALS = 3;
  private static final int UNAVAILABLE_AFTER_INTERVALS = 20;

  /**
   * On the minority side of a partition no election is heard of, and clients should go elsewhere.
   */
  private static final int MINORITY_UNAVAILABLE_AFTER_INTERVALS = 6;

  private record Leader(int nodeId, long term, Availability availability) {}

  /** The state of a shard that this node has not heard of yet. */
  private static final Leader UNKNOWN = new Leader(NO_LEADER, 0, Availability.ELECTING);

  private final List<ShardId> shards = new ArrayList<>();
  private final UnaryOperator<ShardId> participantHosts;
  private final AtomicReferenceArray<Leader> leaders;
  private final int[] silentIntervals;

  /** By shard code, the time since the last successful {@link CommitProbe} of any term. */
  private final AtomicLongArray stallsMs;

  private volatile Set<ShardId> fullShards = Set.of();
  private volatile long zoneRoundTripMs;

  /** {@code participantHosts} maps a store shard to the shard whose leader runs its participant. */
  public LeaderDirectory(ShardMap shardMap, UnaryOperator<ShardId> participantHosts) {

    this.participantHosts = participantHosts;
    int codeCount = 1 << ShardId.CODE_BITS;
    leaders = new AtomicReferenceArray<>(codeCount);
    silentIntervals = new int[codeCount];
    stallsMs = new AtomicLongArray(codeCount);
    shardMap.listAllShards().forEach(this::addShard);
  }

  /** Begins to count the silence of {@code shard}, unless it is known. */
  public void addShard(ShardId shard) {
    if (leaders.get(shard.code()) == null) {
      leaders.set(shard.code(), UNKNOWN);
      shards.add(shard);
    }
  }

  public void onAnnouncement(int nodeId, Heartbeat.Leadership leadership) {
    ShardId shard = leadership.shard();
    long term = leadership.term();
    addShard(shard);
    Leader known = leaders.get(shard.code());
    if (term >= known.term) {
      silentIntervals[shard.code()] = 0;
      if (leadership.hasProgressed() || leadership.stallMs() > stallsMs.get(shard.code())) {
        stallsMs.set(shard.code(), leadership.stallMs());
      }
      if (term > known.term || known.availability != Availability.AVAILABLE) {
        leaders.set(shard.code(), new Leader(nodeId, term, Availability.AVAILABLE));
      }
    }
  }

  /** Leaves every shard without a leader until its next announcement. */
  public void forgetLeaders() {
    shards.forEach(
        shard ->
            leaders.set(
                shard.code(),
                new Leader(NO_LEADER, getKnownTerm(shard), Availability.UNAVAILABLE)));
  }

  public long getKnownTerm(ShardId shard) {
    return getLeader(shard).term;
  }

  /** {@code isInMinority} says that this node reaches fewer than half of the active members. */
  public void onHeartbeatInterval(boolean isInMinority) {
    int maxSilence =
        isInMinority ? MINORITY_UNAVAILABLE_AFTER_INTERVALS : UNAVAILABLE_AFTER_INTERVALS;
    for (ShardId shard : shards) {
      if (getKnownTerm(shard) > 0) {
        stallsMs.addAndGet(shard.code(), Heartbeat.INTERVAL_MS);
      }
      int silence = ++silentIntervals[shard.code()];
      Availability availability =
          silence >= maxSilence ? Availability.UNAVAILABLE : Availability.ELECTING;
      Leader known = leaders.get(shard.code());
      if (silence >= ELECTING_AFTER_INTERVALS && known.availability != availability) {
        leaders.set(shard.code(), new Leader(known.nodeId, known.term, availability));
      }
    }
  }

  /** Returns whether a shard has a leader, but none of its leaders has committed for seconds. */
  public boolean isStalled(ShardId shard) {
    return getLiveLeaderNodeId(shard) != NO_LEADER
        && stallsMs.get(shard.code()) >= CommitProbe.STALL_TIMEOUT_MS;
  }

  /** Returns the node that leads a shard and was heard from recently, or {@link #NO_LEADER}. */
  public int getLiveLeaderNodeId(ShardId shard) {
    Leader leader = getLeader(shard);
    return leader.availability == Availability.AVAILABLE ? leader.nodeId : NO_LEADER;
  }

  @Override
  public int getLeaderNodeId(Endpoint endpoint, ShardId shard) {
    return getServer(endpoint, shard).nodeId;
  }

  @Override
  public long getLeaderTerm(Endpoint endpoint, ShardId shard) {
    return getServer(endpoint, shard).term;
  }

  @Override
  public Availability getAvailability(ShardId shard) {
    Availability ofShard = getLeader(shard).availability;
    Availability ofParticipant = getServer(Endpoint.PARTICIPANT, shard).availability;
    return ofShard.compareTo(ofParticipant) > 0 ? ofShard : ofParticipant;
  }

  @Override
  public boolean isFull(ShardId shard) {
    return fullShards.contains(shard);
  }

  public void setFullShards(List<ShardId> shards) {
    fullShards = Set.copyOf(shards);
  }

  private Leader getServer(Endpoint endpoint, ShardId shard) {
    return getLeader(endpoint == Endpoint.PARTICIPANT ? participantHosts.apply(shard) : shard);
  }

  private Leader getLeader(ShardId shard) {
    Leader leader = leaders.get(shard.code());
    return leader == null ? UNKNOWN : leader;
  }

  public void setZoneRoundTripMs(long roundTripMs) {
    zoneRoundTripMs = roundTripMs;
  }

  @Override
  public long getZoneRoundTripMs() {
    return zoneRoundTripMs;
  }
}
