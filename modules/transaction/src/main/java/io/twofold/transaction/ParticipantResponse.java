package io.twofold.transaction;

import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.ErrorCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message to {@link Endpoint#COORDINATOR} of an attempt's coordinator shard. */
public sealed interface ParticipantResponse extends Message {
  /** The vote token of a reply that is no vote. */
  byte[] NO_VOTE = {};

  AttemptId attempt();

  ShardId participant();

  /**
   * All commands ran, or one was rejected.
   *
   * @param lockToken identifies the locks now held; any later request presents it (R11)
   * @param voteToken identifies the durable prepare, or is empty if nothing was prepared
   * @param needsConfirmation whether the attempt has read anything here that this reply has neither
   *     confirmed nor made durable (R12, R13)
   * @param results one for each command, empty for a command without a result; none on rejection
   * @param rejection the first command whose condition failed. Its lock stays held, nothing is
   *     prepared, and the transaction aborts once that is confirmed.
   * @param withheldBytes if not 0, the size of the results, which are too large to send unasked.
   *     The coordinator fetches them with a Confirm once it has the memory.
   * @param stamp see {@link ParticipantStamp}
   */
  record Executed(
      AttemptId attempt,
      ShardId participant,
      int requestNumber,
      long lockToken,
      byte[] voteToken,
      boolean needsConfirmation,
      List<byte[]> results,
      @Nullable TransactionError rejection,
      long withheldBytes,
      long stamp)
      implements ParticipantResponse {
    Executed withStamp(long newStamp) {
      return new Executed(
          attempt,
          participant,
          requestNumber,
          lockToken,
          voteToken,
          needsConfirmation,
          results,
          rejection,
          withheldBytes,
          newStamp);
    }

    @Override
    public void encode(ByteWriter writer) {
      LockToken.encode(
              lockToken, writeHeader(writer, 0, attempt, participant).writeVarint(requestNumber))
          .writeBytes(voteToken)
          .writeBoolean(needsConfirmation);
      CommandResults.encode(results, writer)
          .writeOptional(rejection, ErrorCodec::encode)
          .writeVarint(withheldBytes)
          .writeVarint(stamp);
    }
  }

  /** The reads still hold. {@code results} is empty unless the request fetched them. */
  record Confirmed(AttemptId attempt, ShardId participant, int requestNumber, List<byte[]> results)
      implements ParticipantResponse {
    @Override
    public void encode(ByteWriter writer) {
      CommandResults.encode(
          results, writeHeader(writer, 1, attempt, participant).writeVarint(requestNumber));
    }
  }

  /** A request failed for a cause that says nothing about the data: {@code error} is retryable. */
  record Refused(AttemptId attempt, ShardId participant, int requestNumber, TransactionError error)
      implements ParticipantResponse {
    @Override
    public void encode(ByteWriter writer) {
      ErrorCodec.encode(
          error, writeHeader(writer, 2, attempt, participant).writeVarint(requestNumber));
    }
  }

  /**
   * {@code count} commits with consecutive delivery numbers are durable on the participant, and
   * their prepares are gone (R4). {@code attempt} and {@code deliveryNumber} are those of the
   * first.
   */
  record Committed(AttemptId attempt, ShardId participant, long deliveryNumber, int count)
      implements ParticipantResponse {
    @Override
    public void encode(ByteWriter writer) {
      writeHeader(writer, 3, attempt, participant).writeLong(deliveryNumber).writeVarint(count);
    }
  }

  /**
   * Asks about a lingering attempt (R5). Answered by Commit or Abort once the attempt has ended.
   */
  record Inquire(AttemptId attempt, ShardId participant) implements ParticipantResponse {
    @Override
    public void encode(ByteWriter writer) {
      writeHeader(writer, 4, attempt, participant);
    }
  }

  /** Asks to abort a deadlock victim unless it is already committing (R2). Names the keys. */
  record Wound(AttemptId attempt, ShardId participant, String message)
      implements ParticipantResponse {
    @Override
    public void encode(ByteWriter writer) {
      writeHeader(writer, 5, attempt, participant).writeString(message);
    }
  }

  static ParticipantResponse decode(ByteReader reader) {
    int type = reader.readByte();
    AttemptId attempt = AttemptId.decode(reader);
    ShardId participant = ShardId.fromCode(reader.readVarintAsInt());
    return switch (type) {
      case 0 ->
          new Executed(
              attempt,
              participant,
              reader.readVarintAsInt(),
              LockToken.decode(reader),
              reader.readBytes(),
              reader.readBoolean(),
              CommandResults.decode(reader),
              reader.readOptional(ErrorCodec::decode),
              reader.readVarint(),
              reader.readVarint());
      case 1 ->
          new Confirmed(
              attempt, participant, reader.readVarintAsInt(), CommandResults.decode(reader));
      case 2 ->
          new Refused(attempt, participant, reader.readVarintAsInt(), ErrorCodec.decode(reader));
      case 3 -> new Committed(attempt, participant, reader.readLong(), reader.readVarintAsInt());
      case 4 -> new Inquire(attempt, participant);
      case 5 -> new Wound(attempt, participant, reader.readString());
      default -> throw new DecodingException("unknown participant response type " + type);
    };
  }

  private static ByteWriter writeHeader(
      ByteWriter writer, int type, AttemptId attempt, ShardId participant) {
    attempt.encode(writer.writeByte(type));
    return writer.writeVarint(participant.code());
  }
}
