package io.twofold.transaction;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.ShardRouter;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.lock.Contender;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockOwner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An attempt's part on one participant, as in XA. A store extends it with its own state. It is
 * never reused, so a late callback only needs to check {@link #isActive}.
 */
public abstract class Branch extends LockOwner implements AttemptRef {
  /** What an attempt reserves for each of its locks. */
  public static final int BYTES_PER_LOCK = 256;

  /** What the latest request waits for, or which reply it got. */
  enum State {
    /** It has no reply to repeat. */
    IDLE,
    EXECUTED,
    VOTED,
    /** As {@link #VOTED}, but the vote must not be sent before the host's log is durable. */
    VOTE_LOGGED,
    CONFIRMED,
    /** It is confirmed, and the reply has the deferred results. */
    FETCHED,
    REFUSED,

    EXECUTING,
    /** An Execute in {@link Mode#CONFIRM} has run its commands. */
    CONFIRMING_EXECUTION,
    PREPARING,
    CONFIRMING_STAMP,
    CONFIRMING,
    FETCHING,

    /** The store is committing or aborting the attempt. */
    ENDING,
    ENDED
  }

  boolean isPrepared;
  boolean isPreemptible;

  /** The low bits of {@link AttemptMemory#getShortageCount} at the latest preemptible request. */
  int shortageCount;

  boolean isCommitting;
  boolean isGroup;

  /** Whether the latest request is not answered yet, and {@link Votes} may answer it. */
  boolean mayReplyInVotes;

  boolean isWaitReported;
  boolean confirmsWithBatch;
  boolean isDistributed = true;

  /** Whether the latest Execute ends with a prepare. */
  boolean isPrepareRequested;

  /** See {@link ParticipantResponse.Executed#needsConfirmation}. */
  boolean needsConfirmation;

  long startTimeMs;
  long stepStartTimeMs;
  int earlierWaitMs;
  long arrivalTimeMs;
  long lockDeadlineMs;
  long nextInquiryTimeMs;
  long lockToken;

  /** Its number in the {@link BranchIndex}. */
  long number;

  /** The number of the latest request, or -1 before the first. */
  int requestNumber = -1;

  /** The node that sent the latest request. */
  int coordinatorNodeId = ShardRouter.NO_LEADER;

  long catalogVersion;
  List<ShardId> otherVoters = List.of();

  /** The delivery number of its Commit. */
  long deliveryNumber;

  /** The reserved size of the attempt's commands and loaded data. */
  long dataBytes;

  /** The number of completed commands in the latest Execute. */
  int resultCount;

  /** Null unless the commands have waited. Until then the server's cursor has them. */
  @Nullable CommandCursor copiedCommands;

  /** Null while the latest Execute has only empty results. */
  @Nullable ReplyContent content;

  /** The key that it will write once one of the {@link ScannedRanges} is free, or null. */
  byte @Nullable [] awaitedKey;

  private State state = State.IDLE;

  private int coordinatorShard;
  private long term;
  private long sequence;
  private @Nullable RequestRunner<?> runner;

  final void attach(RequestRunner<?> runner, AttemptRef attempt) {
    this.runner = runner;
    coordinatorShard = attempt.coordinatorShard();
    term = attempt.term();
    sequence = attempt.sequence();
  }

  final State getState() {
    return state;
  }

  final void setState(State newState) {
    state = newState;
  }

  /** Returns whether the attempt is active and its latest request is still running. */
  final boolean isBusy() {
    return state.compareTo(State.EXECUTING) >= 0 && isActive();
  }

  final ReplyContent getOrCreateContent() {
    if (content == null) {
      content = new ReplyContent();
    }
    return content;
  }

  @Override
  public final int coordinatorShard() {
    return coordinatorShard;
  }

  @Override
  public final long term() {
    return term;
  }

  @Override
  public final long sequence() {
    return sequence;
  }

  public final int getRequestNumber() {
    return requestNumber;
  }

  /** Returns whether the running request ends with a prepare. */
  public final boolean isPrepareRequested() {
    return isPrepareRequested;
  }

  /** Returns the version of the catalog that the latest request was bound to. */
  public final long getCatalogVersion() {
    return catalogVersion;
  }

  @Override
  public final List<ShardId> otherVoters() {
    return otherVoters;
  }

  /** Returns the token of this attempt's locks, which no other execution on the shard has. */
  public final long getLockToken() {
    return lockToken;
  }

  /**
   * Returns whether neither {@link Participant#commit} nor {@link Participant#abort} was called.
   */
  public final boolean isActive() {
    return state != State.ENDING && state != State.ENDED;
  }

  /** Returns whether {@link Participant#prepare} was called, or the attempt was adopted. */
  public final boolean isPrepared() {
    return isPrepared;
  }

  @Override
  public final Contender getContender() {
    return new Contender(attempt(), startTimeMs);
  }

  @Override
  public final int getLatestRequestNumber() {
    return requestNumber;
  }

  @Override
  public final int getCoordinatorNodeId() {
    return coordinatorNodeId;
  }

  @Override
  protected final long getStepStartTimeMs() {
    return stepStartTimeMs;
  }

  @Override
  protected final int getEarlierWaitMs() {
    return earlierWaitMs;
  }

  @Override
  protected final long getLockDeadlineMs() {
    return lockDeadlineMs;
  }

  @Override
  protected final boolean isDistributed() {
    return isDistributed;
  }

  /** A later scan of {@link #awaitedKey} grants the writer its range. */
  @Override
  protected final boolean mayGainHoldWhileWaiting() {
    return awaitedKey != null;
  }

  @Override
  protected final boolean isPreemptible() {
    return isPreemptible;
  }

  @Override
  protected final boolean isCommitting() {
    return isCommitting;
  }

  /** See {@link ParticipantRequest.Confirm#accompaniesBatch}. */
  public final boolean confirmsWithBatch() {
    return confirmsWithBatch;
  }

  @Override
  protected final boolean isRestartable() {
    return isCommitting && requestNumber == 1 && !isGroup;
  }

  @Override
  protected final void onWaitStarted() {
    if (isWaitReported) {
      isWaitReported = false;
      getRunner().replies.sendWaiting(this);
    }
  }

  @Override
  protected final void preclaimLaterKeys(int maxCount) {
    getRunner().preclaimLaterKeys(this, maxCount);
  }

  @Override
  protected final void requestPreemption(TransactionError error) {
    if (isActive()) {
      getRunner().replies.sendPreempt(coordinatorNodeId, this, error);
    }
  }

  /** Returns whether it writes a key from {@code fromKey} up to but excluding {@code toKey}. */
  public final boolean isWritingIn(byte[] fromKey, byte[] toKey) {
    for (Hold hold = null; (hold = findNextHoldIn(fromKey, toKey, hold)) != null; ) {
      if (isWriting(hold)) {
        return true;
      }
    }
    return false;
  }

  protected abstract boolean isWriting(Hold hold);

  /** Reads what its commit will use, and returns a checksum. See {@link RequestPreloader}. */
  protected long preload() {
    return sequence + state.ordinal() + number + dataBytes + getHoldCount();
  }

  /** Returns the memory that is reserved for the attempt's data and results. */
  final long getHeldBytes() {
    return dataBytes + (content == null ? 0 : content.reservedBytes);
  }

  /** Reserves memory until the attempt ends, or refuses the running request. */
  public final boolean reserveData(long byteCount) {
    return getRunner().memory.reserveData(this, byteCount);
  }

  final boolean mustYieldMemory() {
    return isActive() && getRunner().memory.mustYield(this);
  }

  /** Returns the memory that is reserved for the attempt's commands and loaded data. */
  public final long getDataBytes() {
    return dataBytes;
  }

  /** Returns memory from {@link #reserveData} early. */
  public final void releaseData(long byteCount) {
    getRunner().memory.releaseData(this, byteCount);
  }

  /**
   * Returns the running request's commands, at the first that is not completed. They are copied
   * when the execution first waits, so neither the cursor nor a slice of it stays valid over a
   * wait.
   */
  public final CommandCursor getCommands() {
    return copiedCommands != null ? copiedCommands : getRunner().getArrivingCommands(this);
  }

  /**
   * Counts a result of the running request, and returns whether the node has memory for it. If not,
   * the store continues with an empty placeholder, and only the size of the results is reported.
   */
  public final boolean reserveResult(long byteCount) {
    return byteCount == 0 || getRunner().memory.reserveResult(this, byteCount);
  }

  /** Returns the size of the running request's results so far. */
  public final long getResultBytes() {
    return content == null ? 0 : content.resultBytes;
  }

  /** Returns whether {@link #reserveResult} has returned false in the running request. */
  public final boolean hasDiscardedResults() {
    return content != null && content.hasDiscardedResults;
  }

  /** Keeps the current command's result, which is empty for a write, and moves to the next. */
  public final void completeCommand(byte[] result) {
    if (result.length > 0 || (content != null && content.results != null)) {
      getOrCreateContent().addResult(resultCount, result);
    }
    resultCount++;
    getCommands().advance();
  }

  /** Returns the results of the latest Execute's completed commands. */
  public final List<byte[]> getResults() {
    return content != null && content.results != null
        ? content.results
        : CommandResults.listEmpty(resultCount);
  }

  /** Returns whether the attempt is a write group's, whose commands have a {@link MemberIndex}. */
  public final boolean isGroup() {
    return isGroup;
  }

  /**
   * Records the rejection of a write group's member, so that one execution finds all of them. If
   * this returns true, the store completes the command without effect, and {@link
   * #completeExecution} rejects the request. Otherwise the store must call {@link #reject}.
   *
   * @param isIndependent whether the attempt has not written the command's key, and its lock keeps
   *     the rejection true (R103)
   */
  public final boolean recordMemberRejection(TransactionError rejection, boolean isIndependent) {
    if (!isGroup || rejection.code() == ErrorCode.TOO_LARGE) {
      return false;
    }
    ReplyContent reply = getOrCreateContent();
    if (reply.rejectedMembers == null) {
      reply.rejection = rejection;
      reply.rejectedMembers = new MemberRejections();
    }
    reply.rejectedMembers.addRejection(rejection, isIndependent);
    return true;
  }

  public final boolean hasRejectedMember() {
    return content != null && content.rejectedMembers != null;
  }

  /** Ends {@link Participant#execute} after its last command. */
  public final void completeExecution() {
    getRunner().onExecuted(this, content == null ? null : content.rejection);
  }

  /**
   * Ends {@link Participant#execute} at a command whose condition failed. Locks stay held (R12).
   */
  public final void reject(TransactionError rejection) {
    getRunner().onExecuted(this, rejection);
  }

  /** Ends {@link Participant#confirm}. */
  public final void completeConfirmation() {
    getRunner().onConfirmed(this);
  }

  /**
   * Ends {@link Participant#prepare} with the promise that commit cannot fail (R9).
   *
   * @param needsConfirmation whether the attempt has a read that the prepare does not cover (R13)
   */
  public final void completePrepare(boolean needsConfirmation) {
    getRunner().onPrepared(this, needsConfirmation);
  }

  /** Like {@link #completePrepare}, for a prepare that is durable once the host's log is (R222). */
  public final void completePrepareInLog(boolean needsConfirmation) {
    getRunner().onPrepareLogged(this, needsConfirmation);
  }

  /** Fails the running request with a retryable error, and aborts the attempt unless prepared. */
  @Override
  public final void refuse(TransactionError error) {
    getRunner().refuse(this, error);
  }

  /** Releases the attempt's locks and forgets it. It completes a commit or an abort. */
  public final void end() {
    getRunner().onEnded(this);
  }

  /**
   * Reports that the committed prepare is certainly gone and its writes are durable (R4), or will
   * be once the host's log is. It may precede or follow {@link #end}.
   */
  public final void acknowledgeCommit() {
    getRunner().acknowledger.add(this);
  }

  private RequestRunner<?> getRunner() {
    return requireNonNull(runner);
  }
}
