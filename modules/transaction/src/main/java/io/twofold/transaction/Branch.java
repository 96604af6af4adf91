package io.twofold.transaction;

import static java.util.Objects.requireNonNull;

import io.twofold.model.TransactionError;
import io.twofold.runtime.Cancellable;
import io.twofold.transaction.lock.Contender;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockOwner;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An attempt's part on one participant, as in XA. A store extends it with its pending writes. */
public abstract class Branch extends LockOwner {
  /** The lifecycle of an attempt, in order. */
  enum State {
    ACTIVE,
    /** The store is committing or aborting it. */
    ENDING,
    ENDED
  }

  State state = State.ACTIVE;
  boolean isPrepared;
  boolean isDistributed = true;
  boolean isPreemptible;
  long startTimeMs;
  long arrivalTimeMs;
  long lockDeadlineMs;
  long nextInquiryTimeMs;
  long lockToken;

  /** Its number in the {@link BranchTable}. */
  long number;

  /** The number of the latest request, or -1 before the first. */
  int requestNumber = -1;

  /** The node that sent the latest request. */
  long catalogVersion;

  int coordinatorNodeId;

  /** Whether the latest request is still running. */
  boolean isBusy;

  /** The reply to the latest request, once it has one. */
  @Nullable ParticipantResponse reply;

  /** The reserved size of the attempt's commands and loaded data. */
  long dataBytes;

  /** The size of the latest Execute's results. If less is reserved, some were discarded. */
  long resultBytes;

  long reservedResultBytes;

  /** The results that the coordinator has yet to fetch. */
  @Nullable List<byte[]> withheldResults;

  @Nullable Cancellable resultExpiry;

  /** The key that it will write once one of the {@link ScannedRanges} is free, or null. */
  byte @Nullable [] awaitedKey;

  private @Nullable ParticipantServer<?> server;
  private @Nullable AttemptId id;

  final void attach(ParticipantServer<?> server, AttemptId id) {
    this.server = server;
    this.id = id;
  }

  public final AttemptId getId() {
    return requireNonNull(id);
  }

  public final int getRequestNumber() {
    return requestNumber;
  }

  /** Returns the version of the catalog that the latest request was bound to. */
  public final long getCatalogVersion() {
    return catalogVersion;
  }

  /** Returns the token of this attempt's locks, which no other execution on the shard has. */
  public final long getLockToken() {
    return lockToken;
  }

  /**
   * Returns whether neither {@link Participant#commit} nor {@link Participant#abort} was called.
   */
  public final boolean isActive() {
    return state == State.ACTIVE;
  }

  /** Returns whether {@link Participant#prepare} was called, or the attempt was adopted. */
  public final boolean isPrepared() {
    return isPrepared;
  }

  @Override
  public final Contender getContender() {
    return new Contender(getId(), startTimeMs);
  }

  @Override
  protected final long getLockDeadlineMs() {
    return lockDeadlineMs;
  }

  @Override
  protected final boolean isDistributed() {
    return isDistributed;
  }

  @Override
  protected final boolean isPreemptible() {
    return isPreemptible;
  }

  /** Returns whether it writes a key from {@code fromKey} up to but excluding {@code toKey}. */
  public final boolean isWritingIn(byte[] fromKey, byte[] toKey) {
    for (Hold hold : getHolds()) {
      byte[] key = hold.getLock().getKey().bytes();
      if (isWriting(hold)
          && Arrays.compareUnsigned(key, fromKey) >= 0
          && Arrays.compareUnsigned(key, toKey) < 0) {
        return true;
      }
    }
    return false;
  }

  protected abstract boolean isWriting(Hold hold);

  /** Reserves memory for loaded data until the attempt ends, or refuses the running request. */
  public final boolean reserveData(long byteCount) {
    return requireNonNull(server).memory.reserveData(this, byteCount);
  }

  /** Returns the memory that is reserved for the attempt's commands and loaded data. */
  public final long getDataBytes() {
    return dataBytes;
  }

  /** Returns memory from {@link #reserveData} early. */
  public final void releaseData(long byteCount) {
    requireNonNull(server).memory.releaseData(this, byteCount);
  }

  /**
   * Counts a result of the running request, and returns whether the node has memory for it. If not,
   * the store continues with an empty placeholder, and only the size of the results is reported.
   */
  public final boolean addResult(long byteCount) {
    return byteCount == 0 || requireNonNull(server).memory.addResult(this, byteCount);
  }

  /** Returns the size of the running request's results so far. */
  public final long getResultBytes() {
    return resultBytes;
  }

  /** Returns whether {@link #addResult} has returned false in the running request. */
  public final boolean hasDiscardedResults() {
    return reservedResultBytes < resultBytes;
  }

  /** Fails the running request with a retryable error, and aborts the attempt unless prepared. */
  @Override
  public final void refuse(TransactionError error) {
    requireNonNull(server).refuseRequest(this, error);
  }

  /** Releases the attempt's locks and forgets it. It completes a commit or an abort. */
  public final void end() {
    requireNonNull(server).removeBranch(this);
  }
}
