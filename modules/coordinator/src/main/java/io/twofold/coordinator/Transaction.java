package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.Calls.Call;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.replication.TransientLog;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Preloading;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A running transaction: it holds its id, runs attempts and makes the decision. */
abstract sealed class Transaction implements Attempt.Listener
    permits OneShotTransaction, InteractiveTransaction {
  private static final InternalLimit MAX_WAITING_CALLS =
      new InternalLimit("waiting_call_count", 64, 1);

  final Coordinator coordinator;
  final @Nullable TransactionKey key;
  final long startTimeMs;
  private final byte[] fingerprint;
  private List<Call> waitingCalls = List.of();
  private boolean hasEnded;
  private boolean isPreparing;
  private long stageStartMs;
  private long commitHandle = TransientLog.NO_RECORD;
  private List<ShardResult> committedResults = List.of();
  long admissionPermit = Admission.NO_PERMIT;
  Attempt attempt;

  /** The call whose step is running. */
  @Nullable Call activeCall;

  Transaction(Coordinator coordinator, @Nullable TransactionKey key, byte[] fingerprint) {
    this.coordinator = coordinator;
    this.key = key;
    this.fingerprint = fingerprint;
    long nowMs = Math.max(0, coordinator.loop.wallClockMs());
    if (key == null) {
      startTimeMs = nowMs;
    } else {
      startTimeMs = coordinator.table.takeStartTime(key.id(), nowMs);
      coordinator.table.claimId(key.id(), this);
    }
    attempt = createAttempt();
  }

  /** Returns whether the client has asked to commit, after which no other request supersedes it. */
  abstract boolean isCommitting();

  /** Ends the transaction if a schema change has outdated the binding of its operations (R24). */
  abstract boolean endIfSchemaChanged();

  /** Appends what the attempt commits to the enabled feed. Returns the last stamp, or 0. */
  abstract long appendToFeed(long commitTimeMs);

  /** Returns what lets the outcome recognize a repeated step. */
  List<Integer> listStepDigests() {
    return List.of();
  }

  /** Starts again if the voted attempt holds writes that must no longer commit. */
  boolean restartIfInvalidated() {
    return false;
  }

  /** Called in the loop callback that logs the commit, whose writes are atomic. */
  void onCommitLogged(long commitTimeMs) {}

  /** Called once the transaction is decided or refused. */
  void onEnded() {}

  void onTick() {
    attempt.onTick();
  }

  final boolean hasEnded() {
    return hasEnded;
  }

  final Attempt createAttempt() {
    return new Attempt(
        coordinator.table.addAttempt(this),
        startTimeMs,
        coordinator.loop,
        coordinator.links,
        coordinator.resultMemory,
        this);
  }

  void discardAttempt() {
    attempt.abort();
    removeAttempt();
  }

  @Override
  public final void onPreparing() {
    if (!isPreparing) {
      isPreparing = true;
      coordinator.preparedGauge.add(1);
      stageStartMs = requireNonNull(activeCall).getArrivalTimeMs();
      recordStage(StageTimers.Stage.ADMISSION);
      stageStartMs = coordinator.loop.nowMs();
    }
  }

  @Override
  public final void onVoted(ShardId participant) {
    recordStage(
        participant.role() == Role.ROW
            ? StageTimers.Stage.ROW_VOTE
            : StageTimers.Stage.DOCUMENT_VOTE);
  }

  @Override
  public final int getEndedHoldCount() {
    return coordinator.decisionGate.getEndedHoldCount();
  }

  private void recordStage(StageTimers.Stage stage) {
    coordinator.stageTimers.recordIfSampled(
        attempt.id, stage, coordinator.loop.nowMs() - stageStartMs);
  }

  private void removeAttempt() {
    coordinator.table.removeAttempt(attempt.id);
    attempt.releaseResults();
    if (isPreparing) {
      isPreparing = false;
      coordinator.preparedGauge.add(-1);
    }
  }

  /** Holds a call back until the running step has ended, and then handles it anew. */
  final void defer(Call call) {
    if (waitingCalls.size() >= coordinator.loop.getLimit(MAX_WAITING_CALLS)) {
      call.replyWithError(
          Status.UNKNOWN,
          ErrorCode.OVERLOADED,
          "more than "
              + coordinator.loop.getLimit(MAX_WAITING_CALLS)
              + " requests wait for this transaction");
      return;
    }
    if (waitingCalls.isEmpty()) {
      waitingCalls = new ArrayList<>();
    }
    waitingCalls.add(call);
  }

  /** Answers the active call, if there is one, and resumes the deferred ones. */
  final void finishCall(CoordinatorReply reply) {
    Call call = activeCall;
    activeCall = null;
    if (call != null) {
      call.reply(reply);
    }
    for (Call waitingCall : waitingCalls) {
      coordinator.loop.execute(() -> coordinator.handle(waitingCall));
    }
    waitingCalls = List.of();
  }

  /** Decides to commit. The client is answered at the commit point, and phase two follows. */
  final void commit(List<ShardResult> results) {
    if (key != null && coordinator.decisionGate.isHeld()) {
      Attempt voted = attempt;
      coordinator.decisionGate.runWhenReleased(
          () -> {
            if (!hasEnded && voted.equals(attempt)) {
              commit(results);
            }
          });
      return;
    }
    if (endIfExpired()
        || endIfSchemaChanged()
        || restartIfInvalidated()
        || endIfResultsCouldBeLost(results)
        || attempt.reconfirmAfterCut(results)) {
      return;
    }
    CommitRecord commit = attempt.endForCommit();
    committedResults = results.isEmpty() ? List.of() : results;
    end();
    if (key == null) {
      Invariants.check(commit.getVoteCount() == 0, "a transaction without an id writes nothing");
      onCommitted();
    } else {
      Work work = requireNonNull(activeCall).request().work();
      long commitTimeMs = Math.max(0, coordinator.loop.wallClockMs());
      Outcome outcome =
          Outcome.ofCommit(attempt.id, fingerprint, work, results, commitTimeMs, listStepDigests());
      if (coordinator.feed.isEnabled()) {
        commit.stamp = appendToFeed(commitTimeMs);
      }
      commitHandle = coordinator.decisionLog.logCommit(key, outcome, commit);
      stageStartMs = coordinator.loop.nowMs();
      coordinator.committing.add(this);
      onCommitLogged(commitTimeMs);
    }
  }

  /** Logs the outcome of a transaction whose writes another one's attempt is committing. */
  final void commitAsGroupMember(long commitTimeMs) {
    discardAttempt();
    end();
    coordinator.decisionLog.logOutcome(
        requireNonNull(key),
        Outcome.ofCommit(attempt.id, fingerprint, Work.NONE, List.of(), commitTimeMs, List.of()),
        () -> finishCall(CoordinatorReply.COMMITTED));
  }

  /** Starts phase two and answers the client, once the decision is durable. */
  final void onCommitted() {
    if (commitHandle != TransientLog.NO_RECORD) {
      recordStage(StageTimers.Stage.DECISION);
      coordinator.commitDelivery.start(attempt.getCommitRecord(), commitHandle);
    }
    removeAttempt();
    attempt.releaseNonVoters();
    finishCall(CoordinatorReply.ofResults(Status.COMMITTED, committedResults));
  }

  /** Reads what votes and commits use, for {@link Preloading}. */
  static int preloadAll(List<Transaction> transactions) {
    int checksum = 0;
    for (Transaction transaction : transactions) {
      checksum += (int) transaction.attempt.createdAtMs;
    }
    for (Transaction transaction : transactions) {
      checksum += transaction.attempt.preload();
    }
    for (Transaction transaction : transactions) {
      checksum += transaction.activeCall == null ? 0 : transaction.activeCall.preload();
    }
    return checksum;
  }

  /** Decides to abort for good. The client hears of it only once that is logged (R16). */
  final void abort(TransactionError error) {
    if (endIfExpired()) {
      return;
    }
    discardAttempt();
    end();
    Runnable onAborted = () -> finishCall(CoordinatorReply.ofError(Status.ABORTED, error));
    if (key == null) {
      onAborted.run();
    } else {
      coordinator.decisionLog.logOutcome(
          key, Outcome.ofAbort(attempt.id, fingerprint, error), onAborted);
    }
  }

  /** Ends the transaction without an outcome, which leaves its id open (R16). */
  void refuse(TransactionError error) {
    endWithoutOutcome(CoordinatorReply.ofError(Status.RETRY, error));
  }

  final void endWithoutOutcome(CoordinatorReply reply) {
    discardAttempt();
    end();
    if (key != null) {
      coordinator.table.saveStartTime(key.id(), startTimeMs);
    }
    finishCall(reply);
  }

  @Override
  public void onRejected(TransactionError error) {
    if (!endIfSchemaChanged()) {
      abort(error);
    }
  }

  private boolean endIfExpired() {
    if (key == null || !coordinator.decisionLog.isExpired(key)) {
      return false;
    }
    discardAttempt();
    end();
    coordinator.replyExpired(key, this::finishCall);
    return true;
  }

  /** A full batch discards results, so a write in one commits only with results that are stored. */
  private boolean endIfResultsCouldBeLost(List<ShardResult> results) {
    if (key == null
        || Outcome.canStore(results)
        || !requireNonNull(activeCall).request().isBatched()) {
      return false;
    }
    discardAttempt();
    end();
    finishCall(
        CoordinatorReply.ofError(
            Status.INVALID,
            ErrorCode.TOO_LARGE,
            "a transaction that writes may return "
                + Limits.MAX_STORED_RESULT_BYTES
                + " bytes in a batch; send it alone"));
    return true;
  }

  private void end() {
    Invariants.check(!hasEnded, "a transaction ends once");
    hasEnded = true;
    coordinator.admission.releasePermit(admissionPermit);
    if (key != null) {
      coordinator.table.releaseId(key.id());
    }
    onEnded();
  }
}
