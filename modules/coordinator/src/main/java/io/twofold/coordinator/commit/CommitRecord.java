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
import java.util.function.BiConsumer;

/**
 * The votes of a committed attempt, stored until every participant has applied it (R4, R6). Each is
 * a participant's shard code and the token of its prepare.
 */
public final class CommitRecord {
  final AttemptRef attempt;
  final Enlistments voters;

  /** The position in the change feed, or 0, which is not stored. */
  final long stamp;

  /** The record's handle in the {@link DecisionLog}. */
  long handle;

  public CommitRecord(AttemptRef attempt, Enlistments voters, long stamp) {
    this.attempt = attempt;
    this.voters = voters;
    this.stamp = stamp;
  }

  /** Decodes a record of the {@link TransientLog} in {@link CoordinatorKeys#COMMIT_RECORD}. */
  public static CommitRecord decode(ReplicatedStore.Entry entry) {
    ByteReader reader = new ByteReader(entry.value());
    Enlistments voters = new Enlistments();
    ByteSlice[] tokens = new ByteSlice[reader.readVarintAsInt()];
    for (int index = 0; index < tokens.length; index++) {
      voters.add(reader.readVarintAsInt());
      tokens[index] = reader.readBytes(new ByteSlice());
    }
    for (int index = 0; index < tokens.length; index++) {
      voters.addVote(index, tokens[index]);
    }
    return new CommitRecord(
        AttemptId.decode(new ByteReader(entry.key(), 1, entry.key().length - 1)),
        voters,
        reader.hasRemaining() ? reader.readLong() : 0);
  }

  void encodeValue(ByteWriter writer) {
    writer.writeVarint(voters.getVoteCount());
    for (int index = 0; index < voters.count(); index++) {
      if (voters.hasVoted(index)) {
        writer.writeVarint(voters.getShardCode(index)).writeBytes(voters.getVoteToken(index));
      }
    }
    if (stamp != 0) {
      writer.writeLong(stamp);
    }
  }

  public AttemptId getAttempt() {
    return attempt.attempt();
  }

  /** Visits each participant with its vote token. */
  public void forEachVote(BiConsumer<ShardId, byte[]> visitor) {
    for (int index = 0; index < voters.count(); index++) {
      visitor.accept(
          ShardId.fromCode(voters.getShardCode(index)), voters.getVoteToken(index).toByteArray());
    }
  }
}
