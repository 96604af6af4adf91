package io.twofold.coordinator.admission;

import io.twofold.coordinator.PartCursor;
import io.twofold.coordinator.ParticipantLinks;
import io.twofold.coordinator.Work;
import io.twofold.model.ShardId;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the {@link CreditWindow} of each participant, and the attempts that wait for its credit
 * before they take any lock.
 *
 * <p>A probe is a Confirm for an attempt that does not exist, which a participant refuses at once.
 * Its attempt sequence is the unsigned send sequence, which is below every one that {@code
 * TransactionTable} issues.
 */
public final class CreditGate {
  /** In arrival order, a queue that persists would start only attempts that are about to expire. */
  private static final int NEWEST_FIRST_DELAY_MS = 500;

  /** A participant may hold up this many transactions for each that can still start. */
  private static final int SHARE_FACTOR = 4;

  /** An attempt that waits for credit. */
  public interface Waiter {
    long getWaitStartMs();

    /** Called once the waiter has left its queue. It may have to wait for another participant. */
    void onCreditAvailable();
  }

  private final ParticipantLinks links;
  private final int shardIndex;
  private final long term;
  private final CreditWindow[] windowsByShardCode;
  private final List<SequencedSet<Waiter>> queuesByShardCode;
  private int nonEmptyQueueCount;
  private long lastTickMs;

  public CreditGate(ParticipantLinks links, int shardIndex, long term) {
    this.links = links;
    this.shardIndex = shardIndex;
    this.term = term;
    this.lastTickMs = links.nowMs();
    this.windowsByShardCode = new CreditWindow[links.getShardCodeCount()];
    Arrays.setAll(windowsByShardCode, _ -> new CreditWindow());
    this.queuesByShardCode =
        Stream.<SequencedSet<Waiter>>generate(LinkedHashSet::new)
            .limit(links.getShardCodeCount())
            .toList();
  }

  public CreditWindow getWindow(int shardCode) {
    return windowsByShardCode[shardCode];
  }

  /**
   * Returns whether every participant of {@code work} has credit. If not, queues {@code waiter}.
   */
  public boolean admitOrEnqueue(Waiter waiter, Work work) {
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      if (!getWindow(part.shardCode()).hasCredit()) {
        SequencedSet<Waiter> queue = queuesByShardCode.get(part.shardCode());
        nonEmptyQueueCount += queue.isEmpty() ? 1 : 0;
        queue.add(waiter);
        return false;
      }
    }
    return true;
  }

  /** Removes a waiter that {@link #admitOrEnqueue} has queued with {@code work}. */
  public void cancelWait(Waiter waiter, Work work) {
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      dequeue(queuesByShardCode.get(part.shardCode()), waiter);
    }
  }

  /** Returns whether most participants have waiters, so that no other work would run sooner. */
  public boolean isClusterSaturated() {
    return 2 * nonEmptyQueueCount > links.getParticipants().size();
  }

  /**
   * Returns a participant of {@code work} that has used up its share, or null. The share shrinks
   * with {@code freeCount}, so however many participants are slow, transactions on the others can
   * still start.
   */
  public @Nullable ShardId findShardOverShare(Work work, int runningCount, int freeCount) {
    if (runningCount / SHARE_FACTOR >= freeCount) {
      for (PartCursor part = new PartCursor(work); part.advance(); ) {
        int usedCount =
            getWindow(part.shardCode()).getAwaitedCount()
                + queuesByShardCode.get(part.shardCode()).size();
        if (usedCount / SHARE_FACTOR >= freeCount) {
          return ShardId.fromCode(part.shardCode());
        }
      }
    }
    return null;
  }

  /** Ignores any {@code response} but the answer to a probe of this term. */
  public void recordIfProbeAnswer(ParticipantResponse response) {
    int sendSequence = (int) response.sequence();
    if (response.term() == term && response.sequence() == Integer.toUnsignedLong(sendSequence)) {
      getWindow(response.participant().code()).recordDequeue(sendSequence, links.nowMs());
    }
  }

  /** Passes the credit that {@code response} has returned on to waiters. */
  public void resumeWaiters(ParticipantResponse response) {
    if (nonEmptyQueueCount > 0 && !(response instanceof ParticipantResponse.Wound)) {
      drainQueue(response.participant().code());
    }
  }

  public void onTick() {
    long nowMs = links.nowMs();
    for (ShardId participant : links.getParticipants()) {
      int shardCode = participant.code();
      CreditWindow window = getWindow(shardCode);
      if (links.hasLeaderChangedSince(shardCode, lastTickMs + 1)) {
        window.discardSample();
      }
      if (window.startProbeIfDue(nowMs)) {
        AttemptId probe =
            new AttemptId(shardIndex, term, Integer.toUnsignedLong(window.getLastSentSequence()));
        links.send(shardCode, new ParticipantRequest.Confirm(probe, 1, LockToken.NONE, false));
      }
    }
    lastTickMs = nowMs;
  }

  private void drainQueue(int shardCode) {
    SequencedSet<Waiter> queue = queuesByShardCode.get(shardCode);
    while (!queue.isEmpty() && getWindow(shardCode).hasCredit()) {
      Waiter oldest = queue.getFirst();
      Waiter next =
          links.nowMs() - oldest.getWaitStartMs() > NEWEST_FIRST_DELAY_MS
              ? queue.getLast()
              : oldest;
      dequeue(queue, next);
      next.onCreditAvailable();
    }
  }

  private void dequeue(SequencedSet<Waiter> queue, Waiter waiter) {
    nonEmptyQueueCount -= queue.remove(waiter) && queue.isEmpty() ? 1 : 0;
  }
}
