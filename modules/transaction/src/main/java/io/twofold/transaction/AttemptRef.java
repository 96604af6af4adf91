package io.twofold.transaction;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteWriter;
import java.util.List;

/** Whatever names an attempt. Messages and slots have the fields of its id inline. */
public interface AttemptRef {
  int coordinatorShard();

  long term();

  long sequence();

  /** Returns the attempt's {@link OtherVoters}, as far as this reference knows them. */
  default List<ShardId> otherVoters() {
    return List.of();
  }

  /** Returns the id as a value that can be kept. */
  default AttemptId attempt() {
    return new AttemptId(coordinatorShard(), term(), sequence());
  }

  default ShardId getCoordinator() {
    return ShardId.of(Role.COORDINATOR, coordinatorShard());
  }

  default boolean isSameAttempt(AttemptRef other) {
    return sequence() == other.sequence()
        && coordinatorShard() == other.coordinatorShard()
        && term() == other.term();
  }

  /** Mixes the fields, because the sequences of different shards advance together. */
  default int hashAttempt() {
    return Long.hashCode(
        (sequence() ^ (long) coordinatorShard() << 40 ^ term() << 52) * 0x9E3779B97F4A7C15L);
  }

  /** Writes what {@link AttemptId#decode} reads. */
  default ByteWriter encodeAttempt(ByteWriter writer) {
    return writer.writeVarint(coordinatorShard()).writeVarint(term()).writeVarint(sequence());
  }
}
