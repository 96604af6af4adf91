package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.commit.CommitRecord;
import io.twofold.coordinator.outcome.Fingerprints;
import io.twofold.coordinator.outcome.Outcome;
import io.twofold.model.ErrorCode;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.Limits;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A running transaction: it holds its id, runs attempts and makes the decision. */
abstract sealed class Transaction permits OneShotTransaction, InteractiveTransaction {
  private static final InternalLimit MAX_WAITING_CALLS =
      new InternalLimit("waiting_call_count", 64, 1);

  /** A deferred call may outlast its deadline by this much, to get the active call's refusal. */
  private static final int DEFERRAL_GRACE_MS = 100;

  private static final CoordinatorReply DEFERRAL_TIMEOUT =
      CoordinatorReply.ofError(
          Status.UNKNOWN,
          ErrorCode.UNAVAILABLE,
          "the timeout passed while an earlier request of this transaction was running");

  static final long NEW_SEQUENCE = 0;

  final Coordinator coordinator;
  final @Nullable String id;

  /** The key of the id's outcome. */
  final byte @Nullable [] key;

  final int keyHash;
  final long startTimeMs;
  private final byte[] fingerprint;

  /** The deferred calls in arrival order, each with the timer of its deadline. */
  private @Nullable Map<Call, Cancellable> waitingCalls;

  private boolean hasEnded;

  Attempt attempt;

  /** The call whose step is running. */
  @Nullable Call activeCall;

  /** The client's results of the step that commits. */
  List<ShardResult> results = List.of();

  /** For {@link TransactionTable} alone. */
  @Nullable Transaction nextInBucket;

  boolean isIndexed;

  Transaction(Coordinator coordinator, Call call, byte[] fingerprint) {
    this(coordinator, call, fingerprint, takeStartTimeMs(coordinator, call), NEW_SEQUENCE);
  }

  /** {@code sequence} is that of a promoted member, or {@link #NEW_SEQUENCE}. */
  Transaction(
      Coordinator coordinator, Call call, byte[] fingerprint, long startTimeMs, long sequence) {
    this.coordinator = coordinator;
    this.id = call.getRequest().id();
    this.key = call.key;
    this.keyHash = call.keyHash;
    this.fingerprint = Fingerprints.toStored(fingerprint);
    this.startTimeMs = startTimeMs;
    attempt =
        sequence == NEW_SEQUENCE
            ? coordinator.table.addAttempt(this)
            : coordinator.table.addPromoted(this, sequence);
  }

  static long takeStartTimeMs(Coordinator coordinator, Call call) {
    long nowMs = coordinator.getWallClockMs();
    return call.key == null ? nowMs : coordinator.table.takeStartTime(call.keyHash, nowMs);
  }

  /** All operations ran and are confirmed. After the last step, all writes are prepared. */
  abstract void onStepSucceeded();

  /** The attempt cannot continue, for a cause that a retry may not meet. */
  abstract void onRefused(TransactionError error);

  /** Like {@link #onRefused}, for a refusal that {@code participant} has sent. */
  void onRefusedBy(ShardId participant, TransactionError error) {
    onRefused(error);
  }

  /** Like {@link #onRefused}, for a participant that has not answered by its deadline. */
  void onTimedOut(ShardId participant, TransactionError error) {
    onRefused(error);
  }

  /** Like {@link #onRefused}, for a lock that was granted out of turn and now blocks its queue. */
  void onPreempted(TransactionError error) {
    onRefused(error);
  }

  /** Returns until when the running step waits for the leader and the locks of one shard. */
  long getShardDeadlineMs(int shardCode, long stepDeadlineMs) {
    return stepDeadlineMs;
  }

  /** Like {@link #onRefused}, for a participant that grants writers no credit from now on. */
  void onCongested(TransactionError error) {
    onRefused(error);
  }

  /** Returns the time in the id, unless the id has none or the transaction started before it. */
  final long computeOriginTimeMs() {
    return key == null ? startTimeMs : Math.min(CoordinatorKeys.decodeTimeMs(key), startTimeMs);
  }

  /** An operation's condition failed, and that is confirmed. */
  void onRejected(TransactionError error) {
    if (!endIfSchemaChanged()) {
      abort(error);
    }
  }

  /** Returns whether the attempt runs several transactions. */
  boolean isGroupRunning() {
    return false;
  }

  /** Returns whether the first step reaches some shards only after the others have answered. */
  boolean locksInOrder() {
    return false;
  }

  /** Returns whether a step that {@link #locksInOrder} starts with the shard. */
  boolean isLockedFirst(int shardCode) {
    return true;
  }

  /** Returns the start time by which the victim of a deadlock is chosen. */
  long getDeadlockAgeTimeMs() {
    return startTimeMs;
  }

  /** Returns whether the attempt loses its locks once it keeps a writer waiting. */
  abstract boolean isPreemptible();

  /** Returns whether the client has asked to commit, after which no other request supersedes it. */
  abstract boolean isCommitting();

  /** Ends the transaction if a schema change has outdated the binding of its operations (R24). */
  abstract boolean endIfSchemaChanged();

  /** Appends what the attempt commits to the enabled feed. Returns the last stamp, or 0. */
  abstract long appendToFeed(long commitTimeMs);

  /** Returns the {@code StepDigests} of the transaction's commit, or of its abort. */
  abstract List<Integer> listStepDigests(boolean isCommitted);

  /** Starts again if the voted attempt holds writes that must no longer commit. */
  boolean restartIfInvalidated() {
    return false;
  }

  /** Called in the loop callback that logs the commit, whose writes are atomic. */
  void onCommitLogged(long commitTimeMs) {}

  /**
   * Ends the transaction, whose only step is admitted and unsent, if a member of a cohort can take
   * over its call and its id (R201).
   */
  boolean tryContinueAsMember() {
    return false;
  }

  final boolean hasWaitingCalls() {
    return waitingCalls != null;
  }

  /** Called once the transaction is decided, refused or replaced by a member. */
  void onEnded() {}

  void onTick() {
    attempt.onTick();
  }

  final boolean hasEnded() {
    return hasEnded;
  }

  void discardAttempt() {
    attempt.abort();
  }

  /**
   * Holds a call back until the running step has ended, and then handles it anew. It gets UNKNOWN
   * if its deadline comes first.
   */
  final void defer(Call call) {
    if (waitingCalls == null) {
      waitingCalls = new LinkedHashMap<>();
    }
    if (waitingCalls.size() >= coordinator.loop.getLimit(MAX_WAITING_CALLS)) {
      call.replyWithError(
          Status.UNKNOWN,
          ErrorCode.OVERLOADED,
          "more than "
              + coordinator.loop.getLimit(MAX_WAITING_CALLS)
              + " requests wait for this transaction");
      return;
    }
    boolean expiresFirst =
        call.deadlineMs + DEFERRAL_GRACE_MS < requireNonNull(activeCall).deadlineMs;
    long remainingMs = Math.max(0, call.deadlineMs - coordinator.loop.nowMs());
    waitingCalls.put(
        call,
        expiresFirst ? coordinator.loop.schedule(remainingMs, () -> expireCall(call)) : () -> {});
  }

  private void expireCall(Call call) {
    requireNonNull(waitingCalls).remove(call);
    call.reply(DEFERRAL_TIMEOUT);
  }

  /** Answers the active call, if there is one, and resumes the deferred ones. */
  final void finishCall(CoordinatorReply reply) {
    Call call = activeCall;
    CoordinatorRequest earlierRequest = call == null ? null : call.getRequest();
    activeCall = null;
    if (call != null) {
      call.reply(reply);
    }
    if (waitingCalls != null) {
      Set<Call> resumed = waitingCalls.keySet();
      waitingCalls.values().forEach(Cancellable::cancel);
      waitingCalls = null;
      coordinator.loop.execute(
          () -> resumed.forEach(waiting -> resumeCall(waiting, earlierRequest, reply)));
    }
  }

  /**
   * A copy that has timed out behind a refused request shares the refusal, which names the cause.
   * The copies of a step do not each get its results: {@link Coordinator#NOT_LEADER} makes their
   * gateway resend once, unless it has the original's reply.
   */
  private void resumeCall(
      Call call, @Nullable CoordinatorRequest earlierRequest, CoordinatorReply earlierReply) {
    if (earlierReply.status() == Status.RETRY
        && call.getRequest() instanceof CoordinatorRequest.OneShot
        && coordinator.loop.nowMs() >= call.deadlineMs) {
      call.reply(earlierReply);
    } else if (RunningReads.isRead(call.getRequest())) {
      call.reply(RunningReads.createReplyToCopy(earlierReply));
    } else if (earlierReply.status() == Status.ACTIVE
        && earlierReply.countResultBytes() > Coordinator.MAX_UNRESERVED_RESULT_BYTES
        && earlierRequest instanceof CoordinatorRequest.Step earlierStep
        && call.getRequest() instanceof CoordinatorRequest.Step step
        && step.number() == earlierStep.number()) {
      call.reply(Coordinator.NOT_LEADER);
    } else {
      coordinator.callHandler.handleCall(call);
    }
  }

  /** Decides to commit. The client is answered at the commit point, and phase two follows. */
  final void commit() {
    if (key != null && coordinator.decisionGate.isHeld()) {
      Attempt voted = attempt;
      coordinator.decisionGate.runWhenReleased(
          () -> {
            if (!hasEnded && voted.equals(attempt)) {
              commit();
            }
          });
      return;
    }
    if (endIfExpired()
        || endIfSchemaChanged()
        || restartIfInvalidated()
        || endIfResultsCouldBeLost()
        || attempt.reconfirmAfterCut()) {
      return;
    }
    attempt.endForCommit();
    end();
    boolean hasVotes = attempt.participants.getVoteCount() > 0;
    if (key == null) {
      Invariants.check(!hasVotes, "a transaction without an id writes nothing");
      onCommitted();
      return;
    }
    long commitTimeMs = coordinator.decisionLog.computeCommitTimeMs(coordinator.getWallClockMs());
    long stamp = coordinator.feed.isEnabled() ? appendToFeed(commitTimeMs) : 0;
    if (hasVotes) {
      coordinator.commitDelivery.addCommit(
          new CommitRecord(attempt, attempt.participants, 0, attempt.participants.count(), stamp));
    }
    logCommit(key, commitTimeMs);
    onCommitLogged(commitTimeMs);
  }

  /**
   * Commits a transaction that has not run, and whose writes another one's attempt is committing.
   */
  final void commitAsGroupMember(long commitTimeMs) {
    discardAttempt();
    end();
    logCommit(requireNonNull(key), commitTimeMs);
  }

  /** Releases the read locks and answers the client, once the decision is durable. */
  final void onCommitted() {
    attempt.onCommitted();
    finishCall(CoordinatorReply.ofResults(Status.COMMITTED, results));
    results = List.of();
  }

  final int preloadDecision() {
    return fingerprint.length + (key == null ? 0 : key.length);
  }

  final int preloadCommitted() {
    return activeCall == null ? 0 : activeCall.getRequest().timeoutMs();
  }

  private void logCommit(byte[] outcomeKey, long commitTimeMs) {
    Outcome.StoredResults stored =
        results.isEmpty()
            ? null
            : Outcome.StoredResults.of(requireNonNull(activeCall).getRequest().work(), results);
    coordinator.decisionLog.logCommit(
        outcomeKey, attempt, fingerprint, stored, commitTimeMs, listStepDigests(true));
    coordinator.committing.add(this);
    if (!Outcome.canStore(results)) {
      coordinator.handoverDrain.addCommit();
    }
  }

  /** Decides to abort for good. The client hears of it only once that is logged (R16). */
  final void abort(TransactionError error) {
    if (endIfExpired()) {
      return;
    }
    discardAttempt();
    end();
    Runnable onAborted = () -> finishCall(CoordinatorReply.ofError(Status.ABORTED, error));
    // Expiry repeats a failed deletion in every pass, each time under a new id.
    if (key == null || ExpiryPolicy.isDeletionId(requireNonNull(id))) {
      onAborted.run();
    } else {
      coordinator.decisionLog.logOutcome(
          key,
          Outcome.ofAbort(attempt.attempt(), fingerprint, error, listStepDigests(false)),
          onAborted);
    }
  }

  /** Ends the transaction without an outcome, which leaves its id open (R16). */
  void refuse(TransactionError error) {
    endWithoutOutcome(CoordinatorReply.ofError(Status.RETRY, error));
  }

  final void endWithoutOutcome(CoordinatorReply reply) {
    discardAttempt();
    end();
    if (id != null) {
      coordinator.table.saveStartTime(keyHash, startTimeMs);
    }
    finishCall(reply);
  }

  final boolean endIfExpired() {
    if (key == null || !coordinator.decisionLog.isExpired(key)) {
      return false;
    }
    discardAttempt();
    end();
    coordinator.callHandler.replyExpired(key, this::finishCall);
    return true;
  }

  /** A full batch discards results, so a write in one commits only with results that are stored. */
  private boolean endIfResultsCouldBeLost() {
    if (key == null
        || Outcome.canStore(results)
        || !requireNonNull(activeCall).getRequest().isBatched()) {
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

  final void end() {
    Invariants.check(!hasEnded, "a transaction ends once");
    hasEnded = true;
    coordinator.table.releaseId(this);
    onEnded();
  }

  /** Returns the sampled calls that the attempt's next step runs, or null. */
  @Nullable TracedCalls listTracedCalls() {
    return TracedCalls.addIfSampled(activeCall, null);
  }
}
