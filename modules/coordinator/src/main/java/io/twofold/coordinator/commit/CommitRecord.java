package io.twofold.coordinator.commit;

import io.twofold.coordinator.Enlistments;
import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.TransientLog;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.AttemptRef;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The votes of a committed attempt, stored until every participant has applied it (R4, R6). Each is
 * a participant's shard code and the token of its prepare.
 *
 * <p>The commits of one Raft entry, a <i>wave</i>, share a record of the {@link TransientLog},
 * whose key is the first one's attempt (R203). Before cluster version 8 each has its own.
 */
public final class CommitRecord {
  /** Starts the value of a wave. That of a single commit starts with its vote count, at least 1. */
  static final int WAVE_TAG = 0;

  final AttemptRef attempt;

  /** The attempt's participants are those from {@link #startIndex} up to {@link #endIndex}. */
  final Enlistments voters;

  final int startIndex;
  final int endIndex;

  /** The position in the change feed, or 0. */
  final long stamp;

  public CommitRecord(
      AttemptRef attempt, Enlistments voters, int startIndex, int endIndex, long stamp) {
    this.attempt = attempt;
    this.voters = voters;
    this.startIndex = startIndex;
    this.endIndex = endIndex;
    this.stamp = stamp;
  }

  /** Decodes a record of the {@link TransientLog} in {@link CoordinatorKeys#COMMIT_RECORD}. */
  public static List<CommitRecord> decodeAll(ReplicatedStore.Entry entry) {
    AttemptId first = AttemptId.decode(new ByteReader(entry.key(), 1, entry.key().length - 1));
    ByteReader reader = new ByteReader(entry.value());
    if (entry.value()[0] != WAVE_TAG) {
      Enlistments voters = decodeVotes(reader);
      long stamp = reader.hasRemaining() ? reader.readLong() : 0;
      return List.of(new CommitRecord(first, voters, 0, voters.count(), stamp));
    }
    reader.skip(1);
    List<CommitRecord> commits = new ArrayList<>();
    long sequence = 0;
    long stamp = 0;
    while (reader.hasRemaining()) {
      sequence += reader.readSignedVarint();
      stamp += reader.readSignedVarint();
      Enlistments voters = decodeVotes(reader);
      AttemptId attempt = new AttemptId(first.coordinatorShard(), first.term(), sequence);
      commits.add(new CommitRecord(attempt, voters, 0, voters.count(), stamp));
    }
    return commits;
  }

  private static Enlistments decodeVotes(ByteReader reader) {
    Enlistments voters = new Enlistments();
    ByteSlice[] tokens = new ByteSlice[reader.readVarintAsInt()];
    for (int index = 0; index < tokens.length; index++) {
      voters.add(reader.readVarintAsInt());
      tokens[index] = reader.readBytes(new ByteSlice());
    }
    for (int index = 0; index < tokens.length; index++) {
      voters.addVote(index, tokens[index]);
    }
    return voters;
  }

  /** Writes the value of a record that has only this commit. */
  void encodeValue(ByteWriter writer) {
    encodeVotes(writer);
    if (stamp != 0) {
      writer.writeLong(stamp);
    }
  }

  /** Continues the value of a wave. The previous sequence and stamp of its first commit are 0. */
  void encodeInWave(long previousSequence, long previousStamp, ByteWriter writer) {
    encodeVotes(
        writer
            .writeSignedVarint(attempt.sequence() - previousSequence)
            .writeSignedVarint(stamp - previousStamp));
  }

  private void encodeVotes(ByteWriter writer) {
    writer.writeVarint(voters.countFlagged(Enlistments.VOTED, startIndex, endIndex));
    for (int index = startIndex; index < endIndex; index++) {
      if (voters.hasVoted(index)) {
        writer.writeVarint(voters.getShardCode(index)).writeBytes(voters.getVoteToken(index));
      }
    }
  }

  public AttemptId getAttempt() {
    return attempt.attempt();
  }

  /** Visits each participant of a decoded commit with its vote token. */
  public void forEachVote(BiConsumer<ShardId, byte[]> visitor) {
    for (int index = startIndex; index < endIndex; index++) {
      visitor.accept(
          ShardId.fromCode(voters.getShardCode(index)), voters.getVoteToken(index).toByteArray());
    }
  }
}
