package io.twofold.coordinator.commit;

import io.twofold.coordinator.ParticipantLinks;
import io.twofold.coordinator.ResendTimer;
import io.twofold.coordinator.commit.CommitBatch.PendingCommit;
import io.twofold.replication.ShardRouter.Availability;
import java.util.BitSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Numbers the commits for one participant, and knows which it has acknowledged (R4). */
final class CommitStream {
  /** Delivery numbers start with the term, so an acknowledgement to another leader matches none. */
  private static final int TERM_SHIFT = 44;

  final int shardCode;
  private long nextNumber;
  private long firstPendingNumber;

  /** The acknowledged numbers as offsets from {@link #firstPendingNumber}, if there are any. */
  private @Nullable BitSet laterAcknowledged;

  /** The timer of the oldest commit, once that is old enough to need one. */
  private @Nullable ResendTimer resendTimer;

  /** The newest commit that {@link #resendTimer} covers. */
  private long lastTimedNumber;

  CommitStream(int shardCode, long term) {
    this.shardCode = shardCode;
    this.nextNumber = term << TERM_SHIFT;
    this.firstPendingNumber = nextNumber;
  }

  long getNextNumber() {
    return nextNumber;
  }

  void takeNumbers(int count) {
    nextNumber += count;
  }

  /** Takes note that {@code count} commits from {@code firstNumber} on are durable. */
  void acknowledge(long firstNumber, int count) {
    long maxOffset = nextNumber - firstPendingNumber;
    long start = Math.clamp(firstNumber - firstPendingNumber, 0, maxOffset);
    long end = Math.clamp(firstNumber + count - firstPendingNumber, start, maxOffset);
    if (start == end || (start == 0 && laterAcknowledged == null)) {
      firstPendingNumber += end - start;
      return;
    }
    BitSet offsets = laterAcknowledged != null ? laterAcknowledged : new BitSet();
    offsets.set(Math.toIntExact(start), Math.toIntExact(end));
    int prefixLength = offsets.nextClearBit(0);
    firstPendingNumber += prefixLength;
    if (prefixLength == offsets.length()) {
      laterAcknowledged = null;
    } else {
      laterAcknowledged = prefixLength == 0 ? offsets : offsets.get(prefixLength, offsets.length());
    }
  }

  /** Returns whether all of {@code count} numbers from {@code firstNumber} on are acknowledged. */
  boolean areAcknowledged(long firstNumber, int count) {
    long start = firstNumber - firstPendingNumber;
    return start + count <= 0
        || (start > 0
            && laterAcknowledged != null
            && laterAcknowledged
                    .get(Math.toIntExact(start), Math.toIntExact(start + count))
                    .cardinality()
                == count);
  }

  /**
   * Resends commits if they are due.
   *
   * @param overdueCommits those that are old enough for a resend, oldest first
   * @param firstSentAtMs when the oldest was first sent
   * @param isDelayed whether congestion explains the missing acknowledgements
   */
  void resendIfDue(
      Stream<PendingCommit> overdueCommits,
      long firstSentAtMs,
      boolean isDelayed,
      ParticipantLinks links) {
    if (resendTimer == null || firstPendingNumber - lastTimedNumber > 0) {
      lastTimedNumber = firstPendingNumber;
      resendTimer = new ResendTimer(firstSentAtMs, 0);
    }
    boolean hasNewLeader = links.hasLeaderChangedSince(shardCode, resendTimer.getSentAtMs());
    boolean isElecting = links.getAvailability(shardCode) == Availability.ELECTING;
    if ((hasNewLeader || !isDelayed) && resendTimer.restartIfDue(links, hasNewLeader, isElecting)) {
      overdueCommits
          .takeWhile(_ -> hasNewLeader || links.hasResendBudget())
          .forEach(
              commit -> {
                links.resend(shardCode, commit.message());
                lastTimedNumber = commit.message().deliveryNumber();
              });
    }
  }
}
