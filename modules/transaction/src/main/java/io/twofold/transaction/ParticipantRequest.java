package io.twofold.transaction;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.util.List;

/**
 * A message from a coordinator to {@link Endpoint#PARTICIPANT}. It may be lost or replayed (R6).
 */
public sealed interface ParticipantRequest extends Message {

  AttemptId attempt();

  /** What a participant does after it has locked and run an {@link Execute}'s commands. */
  enum Mode {
    /** Replies at once. */
    LOCK,
    /** Confirms before it replies, because it is the attempt's only participant (R12). */
    CONFIRM,
    /** Makes the attempt's writes and locks on this shard durable, and votes. */
    PREPARE;

    private static final Mode[] VALUES = values();
  }

  /**
   * Locks keys and runs commands in order. Answered by Executed or Refused.
   *
   * @param requestNumber ascends over the attempt's Execute and Confirm requests, with gaps; a
   *     repeated number repeats the reply and runs nothing, and a lower one is ignored
   * @param lockToken the token of this participant's previous reply (R11)
   * @param startTimeMs the transaction's age for deadlock resolution, kept across its retries
   * @param catalogVersion a participant with an older catalog ignores the request, which is resent
   * @param timeoutMs the longest wait for locks
   * @param isPreemptible whether the attempt loses its locks once it keeps a writer waiting
   */
  record Execute(
      AttemptId attempt,
      int requestNumber,
      long lockToken,
      Mode mode,
      long startTimeMs,
      long catalogVersion,
      int timeoutMs,
      List<Command> commands,
      boolean isPreemptible)
      implements ParticipantRequest {
    @Override
    public void encode(ByteWriter writer) {
      encodeHeader(writer);
      writer.writeList(commands, Command::encode);
    }

    /** Writes all but the commands, for a sender that has those encoded already. */
    public void encodeHeader(ByteWriter writer) {
      attempt.encode(writer.writeByte(0));
      LockToken.encode(lockToken, writer.writeVarint(requestNumber))
          .writeEnum(mode)
          .writeVarint(startTimeMs)
          .writeVarint(catalogVersion)
          .writeVarint(timeoutMs)
          .writeBoolean(isPreemptible);
    }

    private static Execute decode(AttemptId attempt, ByteReader reader) {
      int requestNumber = reader.readVarintAsInt();
      long lockToken = LockToken.decode(reader);
      Mode mode = reader.readEnum(Mode.VALUES);
      long startTimeMs = reader.readVarint();
      long catalogVersion = reader.readVarint();
      int timeoutMs = reader.readVarintAsInt();
      boolean isPreemptible = reader.readBoolean();
      List<Command> commands = Command.decodeList(reader);
      return new Execute(
          attempt,
          requestNumber,
          lockToken,
          mode,
          startTimeMs,
          catalogVersion,
          timeoutMs,
          commands,
          isPreemptible);
    }
  }

  /**
   * Asks whether everything read so far still holds (R12, R13). Answered by Confirmed or Refused.
   *
   * @param fetchesResults whether the reply is to carry the results that Executed has withheld
   */
  record Confirm(AttemptId attempt, int requestNumber, long lockToken, boolean fetchesResults)
      implements ParticipantRequest {
    @Override
    public void encode(ByteWriter writer) {
      attempt.encode(writer.writeByte(1));
      LockToken.encode(lockToken, writer.writeVarint(requestNumber)).writeBoolean(fetchesResults);
    }
  }

  /**
   * Applies the prepare that matches the token and aborts any other (R6). Answered by Committed.
   *
   * @param deliveryNumber counts the commits that one coordinator leader sends to the participant
   * @param stamp the commit's position in the change feed, or 0
   */
  record Commit(AttemptId attempt, byte[] voteToken, long deliveryNumber, long stamp)
      implements ParticipantRequest {
    @Override
    public void encode(ByteWriter writer) {
      attempt.encode(writer.writeByte(2));
      writer.writeBytes(voteToken).writeLong(deliveryNumber).writeVarint(stamp);
    }
  }

  /** Ends a committed attempt on a participant that gave no vote. It is not answered. */
  record Release(AttemptId attempt, long lockToken) implements ParticipantRequest {
    @Override
    public void encode(ByteWriter writer) {
      attempt.encode(writer.writeByte(4));
      LockToken.encode(lockToken, writer);
    }
  }

  /**
   * Discards the attempt's writes and releases its locks. It is not answered; a participant that
   * misses it inquires.
   */
  record Abort(AttemptId attempt) implements ParticipantRequest {
    @Override
    public void encode(ByteWriter writer) {
      attempt.encode(writer.writeByte(3));
    }
  }

  static ParticipantRequest decode(ByteReader reader) {
    int type = reader.readByte();
    AttemptId attempt = AttemptId.decode(reader);
    return switch (type) {
      case 0 -> Execute.decode(attempt, reader);
      case 1 ->
          new Confirm(
              attempt, reader.readVarintAsInt(), LockToken.decode(reader), reader.readBoolean());
      case 2 -> new Commit(attempt, reader.readBytes(), reader.readLong(), reader.readVarint());
      case 3 -> new Abort(attempt);
      case 4 -> new Release(attempt, LockToken.decode(reader));
      default -> throw new DecodingException("unknown participant request type " + type);
    };
  }
}
