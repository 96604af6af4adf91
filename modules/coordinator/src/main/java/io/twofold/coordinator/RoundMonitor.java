package io.twofold.coordinator;

import static io.twofold.coordinator.Enlistments.AWAITED;

import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.ShardRouter.Availability;
import io.twofold.runtime.Message;
import io.twofold.transaction.ParticipantRequest;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Watches the unanswered requests of a round that has lasted for several ticks. */
final class RoundMonitor {

  private final ParticipantLinks links;
  private final Enlistments participants;
  private final ResendTimer resendTimer;

  record Failure(int shardCode, TransactionError error, boolean isTimeout) {}

  /** {@code byteCount} is the size of the round's requests or replies. */
  RoundMonitor(ParticipantLinks links, Enlistments participants, long sentAtMs, long byteCount) {
    this.links = links;
    this.participants = participants;
    this.resendTimer = new ResendTimer(sentAtMs, byteCount);
  }

  static TransactionError describeMissingLeader(int shardCode) {
    return createError(shardCode, "has no reachable leader");
  }

  /** Returns why the round cannot end in time, or null. {@code deadlinesMs} takes a shard code. */
  @Nullable Failure findFailure(IntToLongFunction deadlinesMs) {
    for (int index = 0; index < participants.count(); index++) {
      if (participants.hasFlag(index, AWAITED)) {
        int shardCode = participants.getShardCode(index);
        if (links.getAvailability(shardCode) == Availability.UNAVAILABLE) {
          return new Failure(shardCode, describeMissingLeader(shardCode), false);
        }
        if (links.nowMs()
            >= deadlinesMs.applyAsLong(shardCode) + ParticipantRequest.Execute.GRACE_MS) {
          return new Failure(
              shardCode, createError(shardCode, "did not answer within the timeout"), true);
        }
      }
    }
    return null;
  }

  /**
   * Resends the requests that are due. Both parameters take a participant's index.
   *
   * @param isDelayed whether congestion explains the missing answer, so that only a new leader
   *     needs a resend
   */
  void resendIfDue(IntFunction<Message> requests, IntPredicate isDelayed) {
    boolean hasNewLeader = false;
    boolean areAllElecting = true;
    long delayMs = 0;
    for (int index = 0; index < participants.count(); index++) {
      if (participants.hasFlag(index, AWAITED)) {
        int shardCode = participants.getShardCode(index);
        hasNewLeader |= links.hasLeaderChangedSince(shardCode, resendTimer.getSentAtMs());
        areAllElecting &= links.getAvailability(shardCode) == Availability.ELECTING;
        delayMs = Math.max(delayMs, links.scaleTimeoutMs(shardCode, resendTimer.getDelayMs()));
      }
    }
    long sentAtMs = resendTimer.getSentAtMs();
    if ((hasNewLeader || links.nowMs() - sentAtMs >= delayMs)
        && resendTimer.restartIfDue(links, hasNewLeader, areAllElecting)) {
      for (int index = 0; index < participants.count(); index++) {
        int shardCode = participants.getShardCode(index);
        if (participants.hasFlag(index, AWAITED)
            && (hasNewLeader
                ? links.hasLeaderChangedSince(shardCode, sentAtMs)
                : !isDelayed.test(index))) {
          links.resend(shardCode, requests.apply(index));
        }
      }
    }
  }

  private static TransactionError createError(int shardCode, String cause) {
    return new TransactionError(
        ErrorCode.UNAVAILABLE, "shard " + ShardId.fromCode(shardCode) + " " + cause);
  }
}
