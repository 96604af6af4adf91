package io.twofold.coordinator;

import io.twofold.coordinator.CommitDelivery.Batch;
import io.twofold.replication.ShardRouter.Availability;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptRef;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantRequest.Commit;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commits for one participant, numbered in order. Those of one {@link Batch} share a message,
 * which is kept until the participant has acknowledged each of its numbers (R4).
 */
final class CommitStream {
  /** A message takes no further commit once it has this size. */
  static final InternalLimit MAX_MESSAGE_BYTES =
      new InternalLimit("commit_message_bytes", 8 << 10, 64);

  /** Delivery numbers start with the term, so an acknowledgement to another leader matches none. */
  private static final int TERM_SHIFT = 44;

  /** An encoded {@link Commit} message. */
  final class Delivery implements Message {
    private final Batch batch;
    private final long firstNumber = nextNumber;
    private final long term;
    private long minSequence = Long.MAX_VALUE;
    private long maxSequence;
    private byte[] bytes = NO_BYTES;

    /** A bit for each commit that is not acknowledged. The lowest is that of the first number. */
    private long pendingBits;

    private Delivery(Batch batch, long term) {
      this.batch = batch;
      this.term = term;
    }

    /** Ends the message, unless it has ended. */
    void close() {
      if (equals(openDelivery)) {
        openDelivery = null;
        bytes = openBytes.toByteArray();
        openBytes.clear(2 * maxMessageBytes);
      }
    }

    /** Sends the closed message, whose commits are durable. */
    void send() {
      sentDeliveries.add(this);
      links.send(shardCode, this);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeRaw(bytes);
    }

    private Stream<PendingCommit> listPendingCommits() {
      Stream.Builder<PendingCommit> commits = Stream.builder();
      Commit commit = (Commit) new ParticipantRequest.Decoder().decode(new ByteReader(bytes));
      do {
        if ((pendingBits >>> (commit.deliveryNumber() - firstNumber) & 1) != 0) {
          ByteReader single = new ByteReader(((Message) commit::encodeCurrent).toBytes());
          commits.add(
              new PendingCommit((Commit) ParticipantRequest.decode(single), batch.sentAtMs));
        }
      } while (commit.advance());
      return commits.build();
    }
  }

  /** A commit that is not acknowledged, as a message of its own, and when it was first sent. */
  record PendingCommit(Commit message, long sentAtMs) {}

  private static final byte[] NO_BYTES = {};

  final int shardCode;
  private final ParticipantLinks links;
  private final int maxMessageBytes;
  private final ByteWriter openBytes = new ByteWriter();

  /** In the order of their numbers. */
  private final ArrayDeque<Delivery> sentDeliveries = new ArrayDeque<>();

  private @Nullable Delivery openDelivery;
  private long nextNumber;

  /** The timer of the oldest commit, once that is old enough to need one. */
  private @Nullable ResendTimer resendTimer;

  /** The newest commit that {@link #resendTimer} covers. */
  private long lastTimedNumber;

  CommitStream(int shardCode, long term, ParticipantLinks links, int maxMessageBytes) {
    this.shardCode = shardCode;
    this.links = links;
    this.maxMessageBytes = maxMessageBytes;
    this.nextNumber = term << TERM_SHIFT;
  }

  /** Adds a commit to the open message, or to a new one that {@code batch} will close and send. */
  void add(Batch batch, AttemptRef attempt, long lockToken, ByteSlice voteToken, long stamp) {
    Delivery delivery = openDelivery;
    if (delivery == null
        || delivery.term != attempt.term()
        || nextNumber - delivery.firstNumber == Commit.MAX_COUNT
        || openBytes.size() >= maxMessageBytes) {
      delivery = openNextDelivery(batch, attempt);
    }
    long sequence = attempt.sequence();
    delivery.minSequence = Math.min(delivery.minSequence, sequence);
    delivery.maxSequence = Math.max(delivery.maxSequence, sequence);
    delivery.pendingBits = delivery.pendingBits << 1 | 1;
    nextNumber++;
    Commit.encodeEntry(sequence, lockToken, voteToken, stamp, openBytes);
  }

  /** Takes note that {@code count} commits from {@code firstNumber} on are durable. */
  void acknowledge(long firstNumber, int count) {
    for (Iterator<Delivery> deliveries = sentDeliveries.iterator(); deliveries.hasNext(); ) {
      Delivery delivery = deliveries.next();
      long start = firstNumber - delivery.firstNumber;
      if (start + count <= 0) {
        return;
      }
      delivery.pendingBits &= getBitsBelow(start) | ~getBitsBelow(start + count);
      if (delivery.pendingBits == 0) {
        deliveries.remove();
        delivery.batch.onDeliveryAcknowledged();
      }
    }
  }

  /** Returns a commit that has been sent and is not acknowledged, or null. */
  @Nullable Commit findCommit(AttemptRef attempt) {
    long sequence = attempt.sequence();
    return sentDeliveries.stream()
        .filter(delivery -> delivery.minSequence <= sequence && sequence <= delivery.maxSequence)
        .flatMap(Delivery::listPendingCommits)
        .map(PendingCommit::message)
        .filter(attempt::isSameAttempt)
        .findFirst()
        .orElse(null);
  }

  /** Returns the commits that have been sent and are not acknowledged, oldest first. */
  Stream<PendingCommit> listPendingCommits() {
    return sentDeliveries.stream().flatMap(Delivery::listPendingCommits);
  }

  /** Resends the commits that are due. */
  void onTick() {
    Delivery oldest = sentDeliveries.peekFirst();
    long latestSentAtMs = links.nowMs() - ResendTimer.MIN_AGE_MS;
    if (oldest == null || oldest.batch.sentAtMs > latestSentAtMs) {
      return;
    }
    long firstNumber = oldest.firstNumber + Long.numberOfTrailingZeros(oldest.pendingBits);
    if (resendTimer == null || firstNumber - lastTimedNumber > 0) {
      lastTimedNumber = firstNumber;
      resendTimer = new ResendTimer(oldest.batch.sentAtMs, 0);
    }
    boolean hasNewLeader = links.hasLeaderChangedSince(shardCode, resendTimer.getSentAtMs());
    boolean isElecting = links.getAvailability(shardCode) == Availability.ELECTING;
    if (resendTimer.restartIfDue(links, hasNewLeader, isElecting)) {
      listPendingCommits()
          .takeWhile(
              commit ->
                  commit.sentAtMs <= latestSentAtMs && (hasNewLeader || links.hasResendBudget()))
          .forEach(
              commit -> {
                links.resend(shardCode, commit.message);
                lastTimedNumber = commit.message.deliveryNumber();
              });
    }
  }

  private Delivery openNextDelivery(Batch batch, AttemptRef attempt) {
    if (openDelivery != null) {
      openDelivery.close();
    }
    Commit.encodePrefix(attempt, nextNumber, openBytes);
    openDelivery = new Delivery(batch, attempt.term());
    batch.addDelivery(openDelivery);
    return openDelivery;
  }

  private static long getBitsBelow(long index) {
    return index >= Long.SIZE ? -1 : (1L << Math.max(0, index)) - 1;
  }
}
