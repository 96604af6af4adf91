package io.twofold.raft;

import java.util.List;
import java.util.function.BiConsumer;

/** The local replica of a Raft group, as its state machine and its operators use it. */
public interface RaftGroup {

  /**
   * Appends a command to the leader's log and returns its index. Legal only between {@link
   * StateMachine#onLeadershipAcquired} and {@link StateMachine#onLeadershipLost}, where it always
   * succeeds. The entry is sent in the same loop iteration.
   */
  long propose(byte[] command);

  /**
   * Runs {@code callback} once a quorum has confirmed this leader in a round that began after this
   * call, and the commit index at the time of the call is applied (ReadIndex). Callbacks run in
   * call order, and never once leadership is lost.
   */
  void confirmLeadership(Runnable callback);

  /** Hands leadership to a voter once it has caught up. Does nothing on a follower. */
  void transferLeadership(int targetNodeId);

  /**
   * Campaigns at once against a live leader, which may be too slow to hand over. If this log is too
   * short, the voter with the longer one wins and hands over. Returns false unless this replica
   * follows a leader and could serve.
   */
  boolean tryTakeOverLeadership();

  void setCampaignDelay(CampaignDelay delay);

  /**
   * Moves the group toward {@code voters}: new members join as learners, and once they have caught
   * up the voters change by joint consensus. Does nothing on a follower, or unless {@code version}
   * is greater than that of every earlier change, so a stale request cannot undo a newer one.
   */
  void changeMembership(long version, List<Integer> voters);

  /** Like {@link #changeMembership}, but the new members stay learners until that is called. */
  void addLearners(long version, List<Integer> voters);

  /**
   * Drops the damaged entry at {@code index} once a checkpoint holds all that is applied now. Then
   * closes the replica and runs {@code onRepaired}, which must start it again (R41).
   */
  void repairLog(long index, Runnable onRepaired);

  /** Describes the log, also after {@link #close}. */
  LogSummary describeLog();

  /**
   * Ends the leadership with {@code command}. Once that is applied, the replica campaigns for the
   * next term.
   */
  void proposeLast(byte[] command);

  /** Returns the metadata of a checkpoint at {@code index}, which is being applied. */
  byte[] encodeCheckpointMetadata(long index);

  /**
   * Has a replica with an empty log adopt its group's inherited state like a snapshot, and then
   * runs {@code onEnded}. Any other replica only runs that.
   *
   * @param installer replaces the state, and runs its first argument, or its second after a failure
   */
  void installInheritedState(
      byte[] metadata, BiConsumer<Runnable, Runnable> installer, Runnable onEnded);

  /**
   * Campaigns or repeats its vote requests, and returns true, while no term follows the inherited
   * one.
   */
  boolean tryCampaignForFirstTerm();

  /** Tells a replica the newest placement, which supersedes {@link RaftOptions#initialVoters}. */
  void updatePlacement(KnownPlacement placement);

  RaftStatus getStatus();

  ReplicaStatus getReplicaStatus();

  /** Reads {@link RollbackCheck#findLatestCut} now, before a message of the new epoch arrives. */
  void onEpochAdopted();

  /** Returns the highest known incarnation of a node's replica (R22), or 0. */
  long getIncarnation(int nodeId);

  /** Stops the replica. No callback follows, other than the loss of leadership. */
  void close();
}
