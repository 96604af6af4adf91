package io.twofold.transaction;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import org.jspecify.annotations.Nullable;

/** One execution of a transaction. Only the coordinator leader of {@code term} can commit it. */
public record AttemptId(int coordinatorShard, long term, long sequence)
    implements Message, AttemptRef {
  public static AttemptId decode(ByteReader reader) {
    return new AttemptId(reader.readVarintAsInt(), reader.readVarint(), reader.readVarint());
  }

  @Override
  public void encode(ByteWriter writer) {
    encodeAttempt(writer);
  }

  @Override
  public AttemptId attempt() {
    return this;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AttemptId id && isSameAttempt(id);
  }

  @Override
  public int hashCode() {
    return hashAttempt();
  }

  @Override
  public String toString() {
    return coordinatorShard + "." + term + "." + sequence;
  }
}
