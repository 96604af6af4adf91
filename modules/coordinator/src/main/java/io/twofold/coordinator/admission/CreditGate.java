package io.twofold.coordinator.admission;

import io.twofold.coordinator.PartCursor;
import io.twofold.coordinator.ParticipantLinks;
import io.twofold.coordinator.Work;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The flow control of a coordinator shard. An attempt takes no lock until each participant of its
 * first step has credit (R70), and waits for that in the queue of one that has none.
 */
public final class CreditGate {
  /** The result of {@link #admitOrEnqueue} if no participant lacks credit. */
  public static final int ADMITTED = -1;

  /** A participant may hold up this many transactions for each that can still start. */
  private static final int SHARE_FACTOR = 4;

  /** The node's backlog includes the waiters that their participant serves in this time. */
  private static final int BACKLOG_HORIZON_MS = 500;

  /**
   * How many waiters may move on to another participant's queue for each answer and each tick.
   * While all windows are full, each credit would otherwise move a whole queue.
   */
  private static final int MAX_MOVES_PER_ANSWER = 2;

  private static final int MAX_MOVES_PER_TICK = 32;

  /** A move visits every participant of its attempt, and counts once for each so many of them. */
  private static final int PARTICIPANTS_PER_MOVE = 4;

  /** An attempt that waits for credit. Its origin time and sequence never change. */
  public interface Waiter {
    /** Returns the Unix time at which the transaction was first requested. A resend keeps it. */
    long getOriginTimeMs();

    long sequence();

    /** Called once the waiter has left its queue. It may have to wait for another participant. */
    void onCreditAvailable();
  }

  private static final class ParticipantState {
    final CreditWindow window;
    final CreditQueue queue = new CreditQueue();

    /** The most waiters of {@link #queue} that count toward the node's backlog. */
    int maxBacklogCount;

    /** The replies of about the last {@link #BACKLOG_HORIZON_MS}, as a decaying sum. */
    double recentReplyCount;

    ParticipantState(int initialLimit) {
      window = new CreditWindow(initialLimit);
    }
  }

  private final ParticipantLinks links;
  private final LongSupplier wallClock;
  private final AttemptId probeSender;
  private final int initialCreditCount;
  private final int maxQueuedRequests;
  private final List<ParticipantState> statesByShardCode = new ArrayList<>();
  private int backlogCount;
  private long lastTickMs;
  private long enqueueCount;

  /** The moves that wide attempts have made beyond their allowance, which later answers repay. */
  private long moveDebt;

  /** {@code initialCreditCount} is divided among the participants of each role. */
  public CreditGate(
      ParticipantLinks links,
      LongSupplier wallClock,
      int shardIndex,
      long term,
      int initialCreditCount,
      int maxQueuedRequests) {
    this.links = links;
    this.wallClock = wallClock;
    this.probeSender = new AttemptId(shardIndex, term, 0);
    this.initialCreditCount = initialCreditCount;
    this.maxQueuedRequests = maxQueuedRequests;
    this.lastTickMs = links.nowMs();
  }

  public CreditWindow getWindow(int shardCode) {
    return getState(shardCode).window;
  }

  /**
   * Returns the number of waiters that slow the node's clients down. Those of a slow participant
   * hardly count, and no single participant fills the backlog, so unrelated transactions proceed.
   */
  public int getBacklogCount() {
    return backlogCount;
  }

  /** Returns {@link #ADMITTED}, or the code of the shard in whose queue {@code waiter} now is. */
  public int admitOrEnqueue(Waiter waiter, Work work) {
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      ParticipantState state = getState(part.shardCode());
      if (!state.window.hasCredit(part.writes())) {
        state.queue.add(waiter, part.writes());
        backlogCount += state.queue.size() <= state.maxBacklogCount ? 1 : 0;
        enqueueCount += Math.max(1, PartCursor.countParts(work) / PARTICIPANTS_PER_MOVE);
        return part.shardCode();
      }
    }
    return ADMITTED;
  }

  /** Removes a waiter from the queue that {@link #admitOrEnqueue} has chosen. */
  public void removeWaiter(Waiter waiter, int shardCode) {
    ParticipantState state = getState(shardCode);
    if (state.queue.remove(waiter) && state.queue.size() < state.maxBacklogCount) {
      backlogCount--;
    }
  }

  public TransactionError createTimeoutError(int shardCode) {
    ShardId shard = ShardId.fromCode(shardCode);
    return new TransactionError(
        getWindow(shardCode).isSilent() ? ErrorCode.UNAVAILABLE : ErrorCode.OVERLOADED,
        getWindow(shardCode).isCongested()
            ? "the log or storage of shard " + shard + " is congested"
            : "the timeout passed while the transaction waited for a slow shard, " + shard);
  }

  /**
   * Returns a participant of {@code work} that has used up its share, or null. The share shrinks
   * with {@code freeCount}, so however many participants are slow, transactions on the others can
   * still start.
   */
  public @Nullable ShardId findShardOverShare(Work work, int runningCount, int freeCount) {
    if (runningCount / SHARE_FACTOR >= freeCount) {
      for (PartCursor part = new PartCursor(work); part.advance(); ) {
        ParticipantState state = getState(part.shardCode());
        if ((state.window.getAwaitedCount() + state.queue.size()) / SHARE_FACTOR >= freeCount) {
          return ShardId.fromCode(part.shardCode());
        }
      }
    }
    return null;
  }

  public void recordProbeAnswer(ParticipantResponse.Credit answer) {
    if (answer.term() == probeSender.term()) {
      getWindow(answer.participant().code())
          .recordProbeAnswer(answer.sendSequence(), answer.isCongested(), links.nowMs());
      resumeWaiters(answer.participant().code());
    }
  }

  /** Passes the free credit of a participant on to its waiters. */
  public void resumeWaiters(int shardCode) {
    if (moveDebt >= MAX_MOVES_PER_ANSWER) {
      moveDebt -= MAX_MOVES_PER_ANSWER;
    } else {
      long allowedCount = enqueueCount + MAX_MOVES_PER_ANSWER;
      resumeWaiters(shardCode, MAX_MOVES_PER_ANSWER);
      moveDebt += Math.max(0, enqueueCount - allowedCount);
    }
  }

  private void resumeWaiters(int shardCode, int maxMoveCount) {
    ParticipantState state = getState(shardCode);
    long maxEnqueueCount = enqueueCount + maxMoveCount;
    while (state.queue.size() > 0
        && state.window.hasCredit(false)
        && enqueueCount < maxEnqueueCount) {
      Waiter next = state.queue.findNext(!state.window.isCongested(), wallClock.getAsLong());
      if (next == null) {
        return;
      }
      removeWaiter(next, shardCode);
      next.onCreditAvailable();
    }
  }

  /** See {@link CreditWindow#setExternalDelays} for {@code decisionDelayMs}. */
  public void onTick(long decisionDelayMs) {
    long nowMs = links.nowMs();
    int backlogShare = Math.ceilDiv(maxQueuedRequests, links.getParticipants().size());
    double decayFactor = Math.max(0, 1 - (double) (nowMs - lastTickMs) / BACKLOG_HORIZON_MS);
    for (ShardId participant : links.getParticipants()) {
      int shardCode = participant.code();
      ParticipantState state = getState(shardCode);
      CreditWindow window = state.window;
      window.setExternalDelays(links.getZoneRoundTripMs(), decisionDelayMs);
      if (links.hasLeaderChangedSince(shardCode, lastTickMs + 1)) {
        window.recordLeaderChange();
      }
      resumeWaiters(shardCode, MAX_MOVES_PER_TICK);
      if (window.startProbeIfDue(nowMs, timeoutMs -> links.scaleTimeoutMs(shardCode, timeoutMs))) {
        links.send(
            shardCode,
            new ParticipantRequest.CreditProbe(probeSender, window.getLastSentSequence()));
      }
      state.recentReplyCount = state.recentReplyCount * decayFactor + window.takeReplyCount();
      state.maxBacklogCount = (int) Math.min(state.recentReplyCount, backlogShare);
    }
    backlogCount = 0;
    for (ParticipantState state : statesByShardCode) {
      backlogCount += Math.min(state.queue.size(), state.maxBacklogCount);
    }
    lastTickMs = nowMs;
  }

  private ParticipantState getState(int shardCode) {
    while (shardCode >= statesByShardCode.size()) {
      Role role = ShardId.fromCode(statesByShardCode.size()).role();
      long shardCount =
          links.getParticipants().stream().filter(shard -> shard.role() == role).count();
      statesByShardCode.add(
          new ParticipantState(Math.ceilDiv(initialCreditCount, (int) Math.max(1, shardCount))));
    }
    return statesByShardCode.get(shardCode);
  }
}
