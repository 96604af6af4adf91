package io.twofold.node.split;

import io.twofold.raft.LogPosition;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/**
 * How far one node has come with the fork of an attempt.
 *
 * @param position that of the fork, if {@code state} is FORKED
 * @param reason what has failed, if {@code state} is FAILED or REFUSED
 */
record ForkReport(State state, LogPosition position, String reason) implements Message {
  enum State {
    PREPARING,
    /** The child's replica exists, and the mirror lacks so little that the parent may seal. */
    READY,
    /** The fork is durable. */
    FORKED,
    /** This attempt will have no fork here. */
    FAILED,
    /** No attempt can succeed without an operator. */
    REFUSED
  }

  static final ForkReport PREPARING = new ForkReport(State.PREPARING, LogPosition.ORIGIN, "");
  static final ForkReport READY = new ForkReport(State.READY, LogPosition.ORIGIN, "");

  static ForkReport decode(ByteReader reader) {
    return new ForkReport(
        reader.readEnum(State.values()), LogPosition.decode(reader), reader.readString());
  }

  @Override
  public void encode(ByteWriter writer) {
    position.encode(writer.writeEnum(state));
    writer.writeString(reason);
  }
}
