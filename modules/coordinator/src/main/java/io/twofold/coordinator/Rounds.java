package io.twofold.coordinator;

import static io.twofold.coordinator.Enlistments.AWAITED;
import static io.twofold.coordinator.Enlistments.NOT_FOUND;
import static io.twofold.coordinator.Enlistments.NO_PART;
import static io.twofold.coordinator.Enlistments.POSTPONED;
import static io.twofold.coordinator.Enlistments.READ;
import static io.twofold.coordinator.Enlistments.WITHHOLDING;
import static io.twofold.coordinator.Enlistments.WRITTEN;

import io.twofold.coordinator.admission.CreditWindow;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Message;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The exchanges of an attempt with its participants, one round at a time. It numbers, sends and
 * resends the requests, takes their credits, and knows which are unanswered.
 */
final class Rounds {
  private static final byte[] NO_COMMANDS = {0};

  private final Attempt attempt;
  private final Coordinator coordinator;
  private final Enlistments participants;

  private int requestNumber;
  private int awaitedCount;

  /** When the latest requests were first sent. */
  private long sentAtMs;

  /** The Unix time at which the latest step was first sent. */
  private long stepStartTimeMs;

  /** The loop's time at {@link #stepStartTimeMs}. */
  private long stepStartLoopTimeMs;

  /** The loop's time by which a replaced attempt was ordered in lock queues. */
  private long inheritedQueueTimeMs = Long.MAX_VALUE;

  private @Nullable RoundMonitor monitor;

  Rounds(Attempt attempt, Coordinator coordinator, Enlistments participants) {
    this.attempt = attempt;
    this.coordinator = coordinator;
    this.participants = participants;
  }

  int getRequestNumber() {
    return requestNumber;
  }

  int getAwaitedCount() {
    return awaitedCount;
  }

  long getSentAtMs() {
    return sentAtMs;
  }

  /** See {@link Attempt#inheritQueuePosition}. */
  void inheritQueuePosition(Rounds replaced, int offsetMs) {
    inheritedQueueTimeMs = replaced.getQueueTimeMs() + offsetMs;
  }

  boolean hasInheritedQueuePosition() {
    return inheritedQueueTimeMs != Long.MAX_VALUE;
  }

  private long getQueueTimeMs() {
    return Math.min(inheritedQueueTimeMs, stepStartLoopTimeMs);
  }

  /** Sets the time by which the next step is ordered in lock queues. */
  void startStep() {
    stepStartTimeMs = coordinator.getWallClockMs();
    stepStartLoopTimeMs = coordinator.loop.nowMs();
  }

  /** Continues the first round of a member that has left {@code cohort}. */
  void resumeMember(Cohort cohort) {
    requestNumber = 1;
    awaitedCount = participants.countFlagged(AWAITED, 0, participants.count());
    sentAtMs = cohort.sentAtMs;
    stepStartLoopTimeMs = cohort.sentAtMs;
    stepStartTimeMs = cohort.sentAtUnixMs;
  }

  /** Sends the next request to each participant that takes part, unless it is postponed. */
  void startRound() {
    requestNumber++;
    restartMonitor();
    Transaction transaction = attempt.transaction;
    boolean locksInOrder = requestNumber == 1 && transaction.locksInOrder();
    boolean isBatched = beginBatchMember();
    for (int index = 0; index < participants.count(); index++) {
      if (locksInOrder && !transaction.isLockedFirst(participants.getShardCode(index))) {
        participants.setFlag(index, POSTPONED, true);
      } else if (takesPartInRound(index)) {
        sendRequest(index, isBatched);
      }
    }
  }

  void sendPostponedRequests() {
    restartMonitor();
    boolean isBatched = beginBatchMember();
    for (int index = 0; index < participants.count(); index++) {
      if (participants.hasFlag(index, POSTPONED)) {
        participants.setFlag(index, POSTPONED, false);
        sendRequest(index, isBatched);
      }
    }
  }

  /** Returns the index of a participant whose answer was awaited, or else {@code NOT_FOUND}. */
  int markAnswered(int shardCode, int answeredRequestNumber) {
    int index =
        answeredRequestNumber == requestNumber ? participants.findIndex(shardCode) : NOT_FOUND;
    if (index == NOT_FOUND || !stopAwaiting(index)) {
      return NOT_FOUND;
    }
    getWindow(index).recordReply(participants.getSendSequence(index), coordinator.loop.nowMs());
    return index;
  }

  void recordLockWait(ParticipantResponse.Waiting waiting) {
    int index = participants.findIndex(waiting.participant().code());
    if (waiting.requestNumber() == requestNumber && index != NOT_FOUND) {
      getWindow(index)
          .recordLockWait(participants.getSendSequence(index), coordinator.loop.nowMs());
    }
  }

  /**
   * Refuses a round that cannot end in time, and resends the requests that are due. {@code
   * byteCount} is the size of its requests or replies.
   */
  void checkRound(long byteCount) {
    if (monitor == null) {
      monitor = new RoundMonitor(coordinator.links, participants, sentAtMs, byteCount);
    }
    RoundMonitor.Failure failure = monitor.findFailure(attempt::getShardDeadlineMs);
    if (failure == null) {
      monitor.resendIfDue(this::createRequest, this::isQueued);
    } else if (failure.isTimeout()) {
      attempt.transaction.onTimedOut(ShardId.fromCode(failure.shardCode()), failure.error());
    } else {
      attempt.transaction.onRefused(failure.error());
    }
  }

  void sendAborts() {
    for (int index = 0; index < participants.count(); index++) {
      stopAwaiting(index);
      send(index, new ParticipantRequest.Abort(attempt.attempt()));
    }
  }

  /** Releases the locks of the participants that have not voted. */
  void sendReleases() {
    for (int index = 0; index < participants.count(); index++) {
      if (!participants.hasVoted(index)) {
        send(
            index,
            new ParticipantRequest.Release(attempt.attempt(), participants.getLockToken(index)));
      }
    }
  }

  private void restartMonitor() {
    sentAtMs = coordinator.loop.nowMs();
    monitor = null;
  }

  private boolean takesPartInRound(int index) {
    return attempt.isExecuting()
        ? participants.getPartOffset(index) != NO_PART || attempt.getMode(index) == Mode.PREPARE
        : participants.hasFlag(index, READ | WITHHOLDING);
  }

  /** Returns whether the round is one that an {@code ExecuteBatch} can express. */
  private boolean beginBatchMember() {
    Transaction transaction = attempt.transaction;
    if (requestNumber > 1
        || !transaction.isCommitting()
        || transaction.isPreemptible()
        || hasInheritedQueuePosition()) {
      return false;
    }
    ExecuteBatcher batcher = coordinator.links.batcher;
    batcher.beginMember(
        attempt.sequence(),
        attempt.getCatalogVersion(),
        coordinator.getWallClockMs(),
        transaction.startTimeMs,
        (int) (coordinator.loop.nowMs() - stepStartLoopTimeMs),
        transaction.isGroupRunning());
    return true;
  }

  private void sendRequest(int index, boolean isBatched) {
    participants.setFlag(index, AWAITED, true);
    awaitedCount++;
    participants.setSendSequence(index, getWindow(index).recordRequest(coordinator.loop.nowMs()));
    ExecuteBatcher batcher = coordinator.links.batcher;
    ByteSlice commands = isBatched ? wrapCommands(index) : null;
    if (commands != null && batcher.accepts(commands.length())) {
      batcher.addPart(
          participants.getShardCode(index),
          attempt.getMode(index),
          needsWaitReport(index),
          getTimeoutMs(index),
          commands);
    } else {
      send(index, createRequest(index));
    }
  }

  /** Returns a message that is valid until the next call. */
  private Message createRequest(int index) {
    long lockToken = participants.getLockToken(index);
    if (!attempt.isExecuting()) {
      boolean fetchesResults =
          participants.hasFlag(index, WITHHOLDING) && !attempt.replies.isRejected();
      return new ParticipantRequest.Confirm(
          attempt.attempt(), requestNumber, lockToken, fetchesResults, attempt.isDeferrable());
    }
    Transaction transaction = attempt.transaction;
    return coordinator
        .links
        .execute
        .set(
            attempt,
            requestNumber,
            lockToken,
            attempt.getMode(index),
            transaction.startTimeMs,
            stepStartTimeMs,
            attempt.getCatalogVersion(),
            getTimeoutMs(index),
            transaction.isPreemptible(),
            transaction.isCommitting(),
            wrapCommands(index))
        .setSendTime(coordinator.loop.nowMs())
        .setEarlierWaitMs((int) (stepStartLoopTimeMs - getQueueTimeMs()))
        .setWaitReported(needsWaitReport(index))
        .setGroup(transaction.isGroupRunning())
        .setOtherVoters(listOtherVoters(index));
  }

  private ByteSlice wrapCommands(int index) {
    int partOffset = participants.getPartOffset(index);
    return partOffset == NO_PART
        ? ByteSlice.of(NO_COMMANDS)
        : PartCursor.wrapCommands(attempt.getWork(), partOffset, new ByteSlice());
  }

  private int getTimeoutMs(int index) {
    long deadlineMs = attempt.getShardDeadlineMs(participants.getShardCode(index));
    return (int) Math.max(1, deadlineMs - coordinator.loop.nowMs());
  }

  private boolean needsWaitReport(int index) {
    return attempt.isDeferrable()
        || getWindow(index).needsWaitReport(participants.getSendSequence(index));
  }

  /** Only release 0.7.0 reads them. */
  private List<ShardId> listOtherVoters(int index) {
    if (attempt.getMode(index) != Mode.PREPARE
        || Feature.RESTART_EPOCHS.isEnabledAt(coordinator.loop.getClusterVersion())
        || !Feature.SHARD_COMPARISONS.isEnabledAt(coordinator.loop.getClusterVersion())) {
      return List.of();
    }
    List<ShardId> voters = new ArrayList<>(participants.count() - 1);
    for (int other = 0; other < participants.count(); other++) {
      if (other != index && participants.hasFlag(other, WRITTEN)) {
        voters.add(ShardId.fromCode(participants.getShardCode(other)));
      }
    }
    return voters;
  }

  /** Returns whether the participant was awaited. */
  private boolean stopAwaiting(int index) {
    if (!participants.hasFlag(index, AWAITED)) {
      return false;
    }
    participants.setFlag(index, AWAITED, false);
    awaitedCount--;
    getWindow(index).stopAwaiting();
    return true;
  }

  private boolean isQueued(int index) {
    return getWindow(index).isQueued(participants.getSendSequence(index));
  }

  private CreditWindow getWindow(int index) {
    return coordinator.credits.getWindow(participants.getShardCode(index));
  }

  private void send(int index, Message request) {
    coordinator.links.send(participants.getShardCode(index), request);
  }
}
