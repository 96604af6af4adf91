package io.twofold.raft;

import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Asks the nodes outside a group whether a starting replica's disk may be outdated (R18). */
public interface RollbackCheck {
  /**
   * What the replica found on its disk.
   *
   * @param last the end of its log, or of the log that it discarded with a lost checkpoint
   * @param isOnlyVoter whether it has no peer to probe
   * @param isProvenIntact whether the sync marker shows that this host wrote nothing newer
   */
  record StoredReplica(LogPosition last, boolean isOnlyVoter, boolean isProvenIntact) {}

  /**
   * What the members that have answered have recorded about the group (R39).
   *
   * @param positions each was committed when it was recorded
   * @param isCovered whether a node's shards are known to rest on no other positions
   * @param isShardCovered whether a majority of the replicas of the shard with a code has answered
   * @param coversAllShards whether every shard is covered
   */
  record Evidence(
      List<LogPosition> positions,
      IntPredicate isCovered,
      IntPredicate isShardCovered,
      boolean coversAllShards,
      boolean coversAllMembers) {}

  /** Returns what the latest recovery means for the replica. Called once at each start. */
  default Expulsion getExpulsion() {
    return Expulsion.NONE;
  }

  /** Reports each start of a replica, also of one that is empty or has lost its checkpoint. */
  default void onOpened(StoredReplica replica) {}

  /** Returns why the replica must keep probing, or null. Called on its loop at each tick. */
  @Nullable String findWaitReason(StoredReplica replica);

  /**
   * Returns why a probe that no majority of recovered voters has answered must not end with {@code
   * newest} as the highest position, or null.
   *
   * @param isRecent whether a majority still answers. Otherwise the group may have served since.
   */
  default @Nullable String findFloorWaitReason(LogPosition newest, boolean isRecent) {
    return null;
  }

  /** Returns the answers so far, and asks the other members. Called at each tick until all have. */
  default Evidence collectEvidence() {
    return new Evidence(List.of(), _ -> true, _ -> true, true, true);
  }

  /** Reports that the group has resumed without proof, which makes old answers outdated. */
  default void onResumed() {}

  /** Reports that the replica has stopped, because its group has lost {@code position}. */
  default void onCommitLost(LogPosition position) {}

  /** Returns whether the cluster was salvaged, after which no replica is copied from a peer. */
  default boolean isSalvaged() {
    return false;
  }

  /** Returns why an empty replica or a learner must not copy its group yet, or null. */
  default @Nullable String findJoinWaitReason() {
    return null;
  }

  /** Reports an entry that a group's only voter has committed, before anything depends on it. */
  default void onUnreplicatedCommit(LogPosition position) {}
}
