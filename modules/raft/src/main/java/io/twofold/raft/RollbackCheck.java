package io.twofold.raft;

import java.util.List;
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

  /** Returns what the latest recovery means for the replica. Called once at each start. */
  default Expulsion getExpulsion() {
    return Expulsion.NONE;
  }

  /** Reports each start of a replica, also of one that is empty or has lost its checkpoint. */
  default void onOpened(StoredReplica replica) {}

  default void onStatusChanged(ReplicaStatus status) {}

  /** Returns whether the node has run on another disk, which no sync marker shows. */
  default boolean refutesSyncMarker() {
    return false;
  }

  /** Returns why the replica must keep probing, or null. Called on its loop at each tick. */
  @Nullable String findWaitReason(StoredReplica replica);

  /**
   * Returns why a group without proof must not resume from {@code newest}, or null.
   *
   * @param awaitsAllMembers whether no epoch will compare it with the members that return later
   */
  default @Nullable String findResumeWaitReason(LogPosition newest, boolean awaitsAllMembers) {
    return null;
  }

  /** Reports the ends of all voters' logs, while they lack proof. */
  default void onLogsCompared(List<LogPosition> logEnds) {}

  /**
   * Returns what the members have recorded about the group (R39), or null until all have answered.
   */
  default @Nullable List<LogPosition> listAllRecordedPositions() {
    return List.of();
  }

  /** Returns the group's cut in the latest adopted epoch that has one, or null. */
  default @Nullable EpochCut findLatestCut() {
    return null;
  }

  /** Returns whether this group commits the epochs, its own included. */
  default boolean storesEpochs() {
    return false;
  }

  /** Returns whether the cluster was salvaged, after which no replica is copied from a peer. */
  default boolean isSalvaged() {
    return false;
  }

  /** Returns why an empty replica or a learner must not copy its group yet, or null. */
  default @Nullable String findJoinWaitReason() {
    return null;
  }
}
