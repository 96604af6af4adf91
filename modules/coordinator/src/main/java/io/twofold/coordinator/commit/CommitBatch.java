package io.twofold.coordinator.commit;

import io.twofold.coordinator.Enlistments;
import io.twofold.coordinator.ParticipantLinks;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.ParticipantRequest.Commit;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The encoded messages for the commits of one Raft entry: usually one for each participant. */
final class CommitBatch {
  /** A message takes no further commit once it has this size. */
  static final InternalLimit MAX_MESSAGE_BYTES =
      new InternalLimit("commit_message_bytes", 8 << 10, 64);

  /** A commit that is not acknowledged, as a message of its own, and when it was first sent. */
  record PendingCommit(Commit message, long sentAtMs) {}

  /**
   * One message, whose bytes are at {@code offset} in those of the batch.
   *
   * @param positionLength the size of the other voters' positions, which follow those bytes
   */
  private record Delivery(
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

  /** Groups the votes of commits by participant, and encodes them. */
  static final class Encoder {
    private static final int NO_VOTE = -1;
    private static final int COMMIT_INDEX = 0;
    private static final int PARTICIPANT_INDEX = 1;
    private static final int NEXT_VOTE = 2;
    private static final int MAX_IDLE_BYTES = 256 << 10;

    private final IntFunction<CommitStream> streams;
    private final ReplicatedStore store;
    private final int maxMessageBytes;
    private final ByteWriter writer = new ByteWriter();
    private final IntArrayList shardCodes = new IntArrayList();

    /** The shard codes of all voters of one message's commits. */
    private final BitSet voterCodes = new BitSet();

    /** The fields of each vote. Those of one participant form a list. */
    private final IntArrayList votes = new IntArrayList();

    /** By shard code. */
    private int[] firstVotes = new int[0];

    Encoder(IntFunction<CommitStream> streams, ReplicatedStore store) {
      this.streams = streams;
      this.store = store;
      this.maxMessageBytes = store.loop().getLimit(MAX_MESSAGE_BYTES);
    }

    /** {@code commits} are of one term. */
    CommitBatch encode(List<CommitRecord> commits) {
      for (int index = commits.size() - 1; index >= 0; index--) {
        prependVotes(index, commits.get(index).voters);
      }
      List<Delivery> deliveries = new ArrayList<>(shardCodes.size());
      for (int index = 0; index < shardCodes.size(); index++) {
        while (firstVotes[shardCodes.getInt(index)] != NO_VOTE) {
          deliveries.add(encodeMessage(shardCodes.getInt(index), commits));
        }
      }
      CommitBatch batch = new CommitBatch(commits, deliveries, writer.toByteArray());
      writer.clear(MAX_IDLE_BYTES);
      shardCodes.clear();
      votes.clear();
      return batch;
    }

    private void prependVotes(int commitIndex, Enlistments voters) {
      for (int index = 0; index < voters.count(); index++) {
        if (voters.hasVoted(index)) {
          int shardCode = voters.getShardCode(index);
          if (shardCode >= firstVotes.length) {
            int oldLength = firstVotes.length;
            firstVotes = Arrays.copyOf(firstVotes, shardCode + 1);
            Arrays.fill(firstVotes, oldLength, firstVotes.length, NO_VOTE);
          }
          int nextVote = firstVotes[shardCode];
          if (nextVote == NO_VOTE) {
            shardCodes.add(shardCode);
          }
          firstVotes[shardCode] = votes.size();
          votes.add(commitIndex);
          votes.add(index);
          votes.add(nextVote);
        }
      }
    }

    /** Moves votes from the front of a participant's list into a message. */
    private Delivery encodeMessage(int shardCode, List<CommitRecord> commits) {
      CommitStream stream = streams.apply(shardCode);
      long firstNumber = stream.getNextNumber();
      int offset = writer.size();
      Commit.encodePrefix(commits.getFirst().attempt, firstNumber, writer);
      int vote = firstVotes[shardCode];
      int count = 0;
      do {
        CommitRecord commit = commits.get(votes.getInt(vote + COMMIT_INDEX));
        int index = votes.getInt(vote + PARTICIPANT_INDEX);
        Commit.encodeEntry(
            commit.attempt.sequence(),
            commit.voters.getLockToken(index),
            commit.voters.getVoteToken(index),
            commit.stamp,
            writer);
        markVoters(commit.voters);
        vote = votes.getInt(vote + NEXT_VOTE);
        count++;
      } while (vote != NO_VOTE
          && count < Commit.MAX_COUNT
          && writer.size() - offset < maxMessageBytes);
      firstVotes[shardCode] = vote;
      stream.takeNumbers(count);
      int end = writer.size();
      encodeOtherVoters(shardCode);
      return new Delivery(stream, firstNumber, count, offset, end - offset, writer.size() - end);
    }

    private void markVoters(Enlistments voters) {
      for (int index = 0; index < voters.count(); index++) {
        if (voters.hasVoted(index)) {
          voterCodes.set(voters.getShardCode(index));
        }
      }
    }

    private void encodeOtherVoters(int receiverCode) {
      if (Feature.VOTER_POSITIONS.isEnabledAt(store.loop().getClusterVersion())) {
        voterCodes.clear(receiverCode);
        for (int code = voterCodes.nextSetBit(0);
            code >= 0;
            code = voterCodes.nextSetBit(code + 1)) {
          Commit.encodeVoterPosition(code, store.getDependencies(), writer);
        }
      }
      voterCodes.clear();
    }
  }

  /** The handles of the commits' records in the {@link DecisionLog}. */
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

  private CommitBatch(List<CommitRecord> commits, List<Delivery> deliveries, byte[] bytes) {
    this.recordHandles = new long[commits.size()];
    this.sequences = new long[commits.size()];
    this.deliveries = deliveries;
    this.bytes = bytes;
    for (int index = 0; index < recordHandles.length; index++) {
      CommitRecord commit = commits.get(index);
      recordHandles[index] = commit.handle;
      sequences[index] = commit.attempt.sequence();
      minSequence = Math.min(minSequence, sequences[index]);
      maxSequence = Math.max(maxSequence, sequences[index]);
    }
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
      links.send(
          delivery.stream.shardCode,
          writer ->
              Commit.encodePositions(logTerm, logIndex, positions, writer)
                  .writeRaw(bytes, delivery.offset, delivery.length));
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
