package io.twofold.transaction;

import io.twofold.replication.Dependencies;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/** A message about an attempt. It starts with its type. */
public interface AttemptMessage extends Message, AttemptRef {
  /** A rare message, which is a record that has the id as a component. */
  interface Immutable extends AttemptMessage {
    @Override
    AttemptId attempt();

    @Override
    default int coordinatorShard() {
      return attempt().coordinatorShard();
    }

    @Override
    default long term() {
      return attempt().term();
    }

    @Override
    default long sequence() {
      return attempt().sequence();
    }
  }

  /** A frequent message, of which each sender and each receiver reuses one instance. */
  abstract class Flyweight implements AttemptMessage {
    private int coordinatorShard;
    private long term;
    private long sequence;

    @Override
    public final int coordinatorShard() {
      return coordinatorShard;
    }

    @Override
    public final long term() {
      return term;
    }

    @Override
    public final long sequence() {
      return sequence;
    }

    final void setAttempt(AttemptRef attempt) {
      setAttempt(attempt.coordinatorShard(), attempt.term(), attempt.sequence());
    }

    final void setAttempt(int coordinatorShard, long term, long sequence) {
      this.coordinatorShard = coordinatorShard;
      this.term = term;
      this.sequence = sequence;
    }

    final void decodeAttempt(ByteReader reader) {
      setAttempt(reader.readVarintAsInt(), reader.readVarint(), reader.readVarint());
    }
  }

  default ByteWriter encodeHeader(int type, ByteWriter writer) {
    return encodeAttempt(writer.writeByte(type));
  }

  /** Records what the receiver's writes rest on once it has handled this message (R39). */
  default void recordDependencies(Dependencies dependencies) {}
}
