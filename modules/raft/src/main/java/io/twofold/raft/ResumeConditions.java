package io.twofold.raft;

import io.twofold.raft.ReplicaStatus.CatchingUp;
import io.twofold.runtime.Feature;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the answers to a probe, the node's epochs and its {@link RollbackCheck} permit (R301, R302).
 */
final class ResumeConditions {
  private final ReplicaState state;
  private final ProbeAnswers answers;
  private final RollbackCheck rollbackCheck;
  private final Supplier<Inheritance> inheritance;
  private boolean hasBeenFrozen;

  ResumeConditions(ReplicaState state, ProbeAnswers answers, Supplier<Inheritance> inheritance) {
    this.state = state;
    this.answers = answers;
    this.rollbackCheck = state.getRollbackCheck();
    this.inheritance = inheritance;
  }

  /** Records that a peer lacks proof, so that the group does not count as new any more. */
  void onFreeze() {
    hasBeenFrozen = true;
  }

  boolean isSyncMarkerRefuted() {
    return rollbackCheck.refutesSyncMarker() || hasMissedEpoch();
  }

  /** Returns whether the group has resumed in an epoch without this replica (R305). */
  boolean hasMissedEpoch() {
    EpochCut cut = rollbackCheck.findLatestCut();
    return cut != null && state.getTerm() <= cut.term();
  }

  /** Returns why a probe with enough answers must not end yet, or null. */
  @Nullable String findWaitReason(boolean lacksProof) {
    String reason = state.findRollbackWaitReason(answers.findOtherVoters().isEmpty());
    if (reason == null && !state.getTermGaps().isEmpty()) {
      reason =
          "waiting for every member to confirm that the shard has lost nothing under release 0.7.0";
    }
    if (reason == null && lacksProof && !isStartNamed()) {
      reason = findResumeWaitReason();
    }
    return reason != null || state.isCommittedVoter() ? reason : rollbackCheck.findJoinWaitReason();
  }

  private @Nullable String findResumeWaitReason() {
    LogPosition floor = LogPosition.max(answers.findFloor(), state.getLastPosition());
    String reason = rollbackCheck.findResumeWaitReason(floor, !areEpochsEnabled());
    if (reason != null || !areEpochsEnabled()) {
      return reason;
    }
    LogPosition newest = answers.findNewestPosition();
    // Their checkpoints may return, with commits that a cut would have given up.
    if (!newest.reaches(floor) && answers.isMajorityDamaged()) {
      return "catching up from %s to %s before it can lead"
          .formatted(state.getLastPosition(), floor);
    }
    // The inherited state counts as committed, and would arrive beyond the cut.
    return newest.index() == 0 && inheritance.get() != Inheritance.NONE
        ? "waiting for the state of the shard from which it is split"
        : null;
  }

  boolean areEpochsEnabled() {
    return Feature.RESTART_EPOCHS.isEnabledAt(state.loop.getClusterVersion());
  }

  /** An undecided child has no entry and no vote to lose, however often it has started. */
  boolean isNewGroup() {
    return (state.isEmpty() || inheritance.get() == Inheritance.UNDECIDED)
        && !hasBeenFrozen
        && state.mayGroupBeNew()
        && rollbackCheck.findLatestCut() == null;
  }

  /** Returns whether the voters that have answered may all lack a commit of this group. */
  boolean lacksProof(ReplicaStatus status) {
    return !isNewGroup()
        && !isProvenOnlyVoter()
        && !answers.hasProof(status instanceof CatchingUp(LogPosition floor) ? floor : null);
  }

  private boolean isProvenOnlyVoter() {
    return answers.findOtherVoters().isEmpty()
        && state.log.isProvenIntact()
        && !isSyncMarkerRefuted();
  }

  boolean isStartNamed() {
    EpochCut cut = rollbackCheck.findLatestCut();
    return cut != null && cut.startId() == state.getIncarnations().computeDigest();
  }
}
