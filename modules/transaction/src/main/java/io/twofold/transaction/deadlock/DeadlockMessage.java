package io.twofold.transaction.deadlock;

import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import java.util.List;

/** A message to {@link Endpoint#DEADLOCK_PROBES} of a coordinator shard. */
public sealed interface DeadlockMessage extends Message {
  static DeadlockMessage decode(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case HolderProbe.TYPE ->
          new HolderProbe(
              reader.readLong(), WaitPath.decode(reader), reader.readList(Holder::decode));
      case Cycle.TYPE ->
          new Cycle(reader.readList(PathMember::decode), reader.readBoolean(), reader.readString());
      default -> throw new DecodingException("unknown deadlock message type " + type);
    };
  }

  /** An attempt for whose locks {@code blockedWaiterCount} requests wait on one participant. */
  record Holder(AttemptId attempt, int blockedWaiterCount) implements Message {
    private static Holder decode(ByteReader reader) {
      return new Holder(AttemptId.decode(reader), reader.readVarintAsInt());
    }

    @Override
    public void encode(ByteWriter writer) {
      attempt.encodeAttempt(writer).writeVarint(blockedWaiterCount);
    }
  }

  /**
   * A probe for all holders of one key that belong to one coordinator shard.
   *
   * @param path ends with a waiter for that key, or is empty if the probe starts there
   */
  record HolderProbe(long probeId, WaitPath path, List<Holder> holders) implements DeadlockMessage {
    private static final int TYPE = 0;

    @Override
    public void encode(ByteWriter writer) {
      path.encode(writer.writeByte(TYPE).writeLong(probeId));
      writer.writeList(holders, Holder::encode);
    }
  }

  /**
   * A cycle that a probe has found. It visits the coordinator of each member, which confirms that
   * the member still waits (R87).
   *
   * @param members those that are not confirmed yet, in the order of the visits
   * @param hasVictim whether the victim is chosen. It is then the last of {@code members}.
   * @param description the message of the victim's error
   */
  record Cycle(List<PathMember> members, boolean hasVictim, String description)
      implements DeadlockMessage {
    private static final int TYPE = 1;

    public void sendToFirstMember(EventLoop loop) {
      PathMember member = members.getFirst();
      int address = Endpoint.DEADLOCK_PROBES.getAddress(member.attempt().getCoordinator());
      loop.send(member.nodeId(), address, this);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(TYPE)
          .writeList(members, PathMember::encode)
          .writeBoolean(hasVictim)
          .writeString(description);
    }
  }
}
