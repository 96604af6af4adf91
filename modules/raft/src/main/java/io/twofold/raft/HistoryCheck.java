package io.twofold.raft;

import static java.util.Objects.requireNonNull;

import io.twofold.raft.RollbackCheck.Evidence;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares a log that resumed without proof with the positions that each member has recorded, also
 * if the member returns much later. See {@link TermGaps}.
 *
 * <p>A leader serves a member only after that comparison. Otherwise the member would see a part of
 * a lost transaction, and replace its record of that with a later position.
 */
final class HistoryCheck {
  private static final Evidence NO_EVIDENCE =
      new Evidence(List.of(), _ -> false, _ -> false, false, false);

  private final ReplicaState state;
  private final Consumer<Runnable> leadershipConfirmer;
  private final Consumer<String> onLoss;

  /** The latest evidence that the log agrees with. */
  private Evidence accepted = NO_EVIDENCE;

  /** The {@link TermGaps#findResumedTerm} to which {@link #accepted} belongs. */
  private long resumedTerm;

  HistoryCheck(
      ReplicaState state, Consumer<Runnable> leadershipConfirmer, Consumer<String> onLoss) {
    this.state = state;
    this.leadershipConfirmer = leadershipConfirmer;
    this.onLoss = onLoss;
  }

  /** Reports the loss that an earlier start has found, if any, and returns its description. */
  @Nullable String reportStoredLoss() {
    LogPosition lost = state.getTermGaps().lostPosition();
    if (lost == null || state.expulsion.isSalvage()) {
      return null;
    }
    state.getRollbackCheck().onCommitLost(lost);
    return "stopped: the shard resumed on older copies of its replicas, which lack the committed "
        + lost;
  }

  /** See {@link RaftGroup#mayServeNode}. */
  boolean mayServeNode(int nodeId) {
    return isConfirmed() || getAcceptedEvidence().isCovered().test(nodeId);
  }

  /** See {@link RaftGroup#isComparedWithAllShards}. */
  boolean isComparedWithAllShards() {
    return isConfirmed() || getAcceptedEvidence().coversAllShards();
  }

  /** See {@link RaftGroup#isComparedWithShard}. */
  boolean isComparedWithShard(int shardCode) {
    return isConfirmed() || getAcceptedEvidence().isShardCovered().test(shardCode);
  }

  void onTick() {
    TermGaps gaps = state.getTermGaps();
    if (isConfirmed() || gaps.lostPosition() != null) {
      return;
    }
    if (resumedTerm != gaps.findResumedTerm()) {
      resumedTerm = gaps.findResumedTerm();
      accepted = NO_EVIDENCE;
      state.getRollbackCheck().onResumed();
    }
    Evidence evidence = state.getRollbackCheck().collectEvidence();
    LogPosition highest =
        evidence.positions().stream().reduce(LogPosition.ORIGIN, LogPosition::max);
    LogPosition skipped =
        evidence.positions().stream().filter(gaps::contains).findFirst().orElse(null);
    if (skipped != null) {
      stopReplica(skipped);
    } else if (!state.getLastPosition().reaches(highest)) {
      // A follower or a deposed leader may merely lag.
      leadershipConfirmer.accept(() -> stopReplica(highest));
    } else {
      accepted = evidence;
      if (evidence.coversAllMembers()) {
        state.saveTermGaps(TermGaps.NONE);
      }
    }
  }

  private boolean isConfirmed() {
    return state.getTermGaps().isEmpty() || state.expulsion.isSalvage();
  }

  private Evidence getAcceptedEvidence() {
    return resumedTerm == state.getTermGaps().findResumedTerm() ? accepted : NO_EVIDENCE;
  }

  private void stopReplica(LogPosition lost) {
    accepted = NO_EVIDENCE;
    state.saveTermGaps(new TermGaps(state.getTermGaps().gaps(), lost));
    String reason = reportStoredLoss();
    // This may run within a call of the leader, which must not step down there.
    state.loop.execute(() -> onLoss.accept(requireNonNull(reason)));
  }
}
