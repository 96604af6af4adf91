package io.twofold.coordinator;

import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.TransientLog;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.AttemptId;
import java.util.function.BiConsumer;

/**
 * The votes of a committed attempt, stored until every participant has applied it (R4, R6). Each is
 * a participant's shard code and the token of its prepare.
 */
public final class CommitRecord {
  private final AttemptId attempt;
  final Enlistments voters = new Enlistments();

  /** The position in the change feed, or 0, which is not stored. */
  final long stamp;

  private CommitRecord(AttemptId attempt, ByteReader reader) {
    this.attempt = attempt;
    ByteSlice[] tokens = new ByteSlice[reader.readVarintAsInt()];
    for (int index = 0; index < tokens.length; index++) {
      voters.add(reader.readVarintAsInt());
      tokens[index] = reader.readBytes(new ByteSlice());
    }
    for (int index = 0; index < tokens.length; index++) {
      voters.addVote(index, tokens[index]);
    }
    stamp = reader.hasRemaining() ? reader.readLong() : 0;
  }

  /** Decodes a record of the {@link TransientLog} in {@link CoordinatorKeys#COMMIT_RECORD}. */
  public static CommitRecord decode(ReplicatedStore.Entry entry) {
    return new CommitRecord(
        AttemptId.decode(new ByteReader(entry.key(), 1, entry.key().length - 1)),
        new ByteReader(entry.value()));
  }

  /** Writes the value of the record that has the votes of {@code participants}. */
  static void encode(Enlistments participants, long stamp, ByteWriter writer) {
    ByteSlice token = new ByteSlice();
    writer.writeVarint(participants.getVoteCount());
    for (int index = 0; index < participants.count(); index++) {
      if (participants.hasVoted(index)) {
        writer
            .writeVarint(participants.getShardCode(index))
            .writeBytes(participants.wrapVoteToken(index, token));
      }
    }
    if (stamp != 0) {
      writer.writeLong(stamp);
    }
  }

  public AttemptId getAttempt() {
    return attempt;
  }

  /** Visits each participant with its vote token. */
  public void forEachVote(BiConsumer<ShardId, byte[]> visitor) {
    for (int index = 0; index < voters.count(); index++) {
      visitor.accept(
          ShardId.fromCode(voters.getShardCode(index)),
          voters.wrapVoteToken(index, new ByteSlice()).toByteArray());
    }
  }
}
