package io.twofold.raft;

/**
 * What a replica may do. {@link DiskRecovery} alone changes it:
 *
 * <pre>
 * (opening)       -> Active           if the sync marker waives the probe, and otherwise Probing
 * Probing         -> CatchingUp       once the answers show every commit
 * Probing         -> AwaitingEpoch    once they cannot, and every voter is frozen
 * Probing         -> CommittingEpoch  the same, in the group that stores the epochs
 * AwaitingEpoch,
 * CommittingEpoch -> CatchingUp       once an adopted epoch names this start
 * CatchingUp      -> Active           once the log reaches the floor
 * any             -> Probing          if the start is superseded or refuted, or a peer lacks proof
 * any             -> Stopped, Closed
 * </pre>
 */
public sealed interface ReplicaStatus {
  /** Sends and answers probes, and nothing else. */
  record Probing() implements ReplicaStatus {}

  /** Like {@link Probing}, and asks for an epoch, as most of {@code voterCount} nodes must. */
  record AwaitingEpoch(EpochCut cut, int voterCount) implements ReplicaStatus {}

  /** Like {@link CatchingUp}, but as the leader it must commit nothing other than an epoch. */
  record CommittingEpoch(EpochCut cut, LogPosition floor) implements ReplicaStatus {}

  /** Acknowledges, and votes only for logs that reach {@code floor}. */
  record CatchingUp(LogPosition floor) implements ReplicaStatus {}

  /**
   * Has all rights of its role.
   *
   * @param isProbeWaived whether only the sync marker shows that the log is complete
   */
  record Active(boolean isProbeWaived) implements ReplicaStatus {}

  /**
   * Only answers probes, until the node restarts.
   *
   * @param wasActive whether its log has everything that it has acknowledged
   */
  record Stopped(String cause, boolean wasActive) implements ReplicaStatus {}

  /** Exchanges no message: it is suspended, about to be opened again, or removed. */
  record Closed() implements ReplicaStatus {}
}
