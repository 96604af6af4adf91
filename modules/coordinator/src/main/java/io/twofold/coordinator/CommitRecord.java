package io.twofold.coordinator;

import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.TransientLog;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import java.util.function.BiConsumer;

/**
 * The votes of a committed attempt, stored until every participant has applied it (R4, R6).
 *
 * <p>The votes stay encoded: each is a participant's shard code and the token of its prepare.
 */
public final class CommitRecord implements Message {
  private final AttemptId attempt;
  private final ByteWriter votes = new ByteWriter();
  private int voteCount;

  /** The position in the change feed, or 0, which is not stored. */
  long stamp;

  CommitRecord(AttemptId attempt) {
    this.attempt = attempt;
  }

  /** Decodes a record of the {@link TransientLog} in {@link CoordinatorKeys#COMMIT_RECORD}. */
  public static CommitRecord decode(ReplicatedStore.Entry entry) {
    CommitRecord record =
        new CommitRecord(AttemptId.decode(new ByteReader(entry.key(), 1, entry.key().length - 1)));
    ByteReader reader = new ByteReader(entry.value());
    for (int remaining = reader.readVarintAsInt(); remaining > 0; remaining--) {
      record.addVote(ShardId.fromCode(reader.readVarintAsInt()), reader.readBytes());
    }
    record.stamp = reader.hasRemaining() ? reader.readLong() : 0;
    return record;
  }

  public AttemptId getAttempt() {
    return attempt;
  }

  /** Visits each participant with its vote token. */
  public void forEachVote(BiConsumer<ShardId, byte[]> visitor) {
    ByteReader reader = new ByteReader(votes.array(), 0, votes.size());
    while (reader.hasRemaining()) {
      visitor.accept(ShardId.fromCode(reader.readVarintAsInt()), reader.readBytes());
    }
  }

  /** Returns the token of a participant that has voted. */
  byte[] getVoteToken(ShardId participant) {
    ByteReader reader = new ByteReader(votes.array(), 0, votes.size());
    while (reader.readVarintAsInt() != participant.code()) {
      reader.skip(reader.readVarintAsInt());
    }
    return reader.readBytes();
  }

  int getVoteCount() {
    return voteCount;
  }

  void addVote(ShardId participant, byte[] token) {
    votes.writeVarint(participant.code()).writeBytes(token);
    voteCount++;
  }

  int preload() {
    return attempt.coordinatorShard() + votes.array()[votes.array().length - 1];
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarint(voteCount).writeRaw(votes.array(), 0, votes.size());
    if (stamp != 0) {
      writer.writeLong(stamp);
    }
  }
}
