package io.twofold.coordinator.commit;

import io.twofold.coordinator.ParticipantLinks;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.transaction.ParticipantRequest.Commit;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The encoded messages for the commits of one Raft entry: usually one for each participant. */
final class CommitBatch {
  /** A commit that is not acknowledged, as a message of its own, and when it was first sent. */
  record PendingCommit(Commit message, long sentAtMs) {}

  /**
   * One message, whose bytes are at {@code offset} in those of the batch.
   *
   * @param positionLength the size of the other voters' positions, which follow those bytes
   */
  record Delivery(
      CommitStream stream,
      long firstNumber,
      int count,
      int offset,
      int length,
      int positionLength) {
    boolean isAcknowledged() {
      return stream.areAcknowledged(firstNumber, count);
    }
  }

  /** The handles of the commits' records in the {@link CommitLog}. */
  final long[] recordHandles;

  /** At least the messages that are not fully acknowledged. */
  private final List<Delivery> deliveries;

  private final byte[] bytes;
  private final long[] sequences;
  private long minSequence = Long.MAX_VALUE;
  private long maxSequence;
  private long sentAtMs;
  private long logTerm;
  private long logIndex;

  CommitBatch(long[] recordHandles, long[] sequences, List<Delivery> deliveries, byte[] bytes) {
    this.recordHandles = recordHandles;
    this.sequences = sequences;
    this.deliveries = deliveries;
    this.bytes = bytes;
    for (long sequence : sequences) {
      minSequence = Math.min(minSequence, sequence);
      maxSequence = Math.max(maxSequence, sequence);
    }
  }

  int getCommitCount() {
    return sequences.length;
  }

  /**
   * Sends the messages for the first time. The commits must be durable at {@code logIndex} of
   * {@code logTerm}.
   */
  void send(ParticipantLinks links, long logTerm, long logIndex) {
    this.logTerm = logTerm;
    this.logIndex = logIndex;
    sentAtMs = links.nowMs();
    for (Delivery delivery : deliveries) {
      ByteSlice positions =
          new ByteSlice().wrap(bytes, delivery.offset + delivery.length, delivery.positionLength);
      links.sendUnordered(
          writer ->
              Commit.encodePositions(logTerm, logIndex, positions, writer)
                  .writeRaw(bytes, delivery.offset, delivery.length),
          delivery.stream.shardCode);
    }
  }

  long getSentAtMs() {
    return sentAtMs;
  }

  boolean containsSequence(long sequence) {
    if (minSequence <= sequence && sequence <= maxSequence) {
      for (long other : sequences) {
        if (other == sequence) {
          return true;
        }
      }
    }
    return false;
  }

  boolean isAcknowledged() {
    while (!deliveries.isEmpty() && deliveries.getLast().isAcknowledged()) {
      deliveries.removeLast();
    }
    return deliveries.isEmpty();
  }

  Stream<CommitStream> listAwaitedStreams() {
    deliveries.removeIf(Delivery::isAcknowledged);
    return deliveries.stream().map(Delivery::stream);
  }

  /**
   * Returns the matching commits that a participant has not acknowledged, in the order of their
   * numbers.
   */
  Stream<PendingCommit> listPendingCommits(CommitStream stream, Predicate<Commit> filter) {
    Stream.Builder<PendingCommit> commits = Stream.builder();
    for (Delivery delivery : deliveries) {
      if (delivery.stream.equals(stream)) {
        ByteReader message = new ByteReader(bytes, delivery.offset, delivery.length);
        Commit commit = Commit.decodeWithoutPosition(message);
        do {
          if (filter.test(commit) && !stream.areAcknowledged(commit.deliveryNumber(), 1)) {
            byte[] voteToken = commit.voteToken().toByteArray();
            Commit copy = Commit.create(commit, voteToken, commit.deliveryNumber(), commit.stamp());
            copy.setVoterPositions(
                bytes, delivery.offset + delivery.length, delivery.positionLength);
            commits.add(new PendingCommit(copy.setPosition(logTerm, logIndex), sentAtMs));
          }
        } while (commit.advance());
      }
    }
    return commits.build();
  }
}
