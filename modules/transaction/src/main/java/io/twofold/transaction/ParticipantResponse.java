package io.twofold.transaction;

import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.Dependencies;
import io.twofold.replication.ErrorCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message from a participant to an attempt's coordinator shard.
 *
 * <p>{@code logTerm} and {@code logIndex} are the position that the participant's shard has
 * committed (R39).
 */
public sealed interface ParticipantResponse extends AttemptMessage {
  ShardId participant();

  @Override
  default ByteWriter encodeHeader(int type, ByteWriter writer) {
    return encodeAttempt(writer.writeByte(type)).writeVarint(participant().code());
  }

  /** All commands ran, or one was rejected. */
  sealed class Executed extends Flyweight implements ParticipantResponse permits Votes {
    private static final int TYPE = 0;
    private static final int NEEDS_CONFIRMATION = 1;
    private static final int HAS_CONTENT = 2;

    final ByteSlice voteToken = new ByteSlice();
    int participantCode;
    int requestNumber;
    long lockToken;
    boolean needsConfirmation;
    boolean hasResults;
    List<byte[]> results = List.of();
    @Nullable TransactionError rejection;
    @Nullable MemberRejections rejectedMembers;
    long deferredBytes;
    long stamp;
    long logTerm;
    long logIndex;
    List<ShardId> uncomparedShards = List.of();

    @Override
    public ShardId participant() {
      return ShardId.fromCode(participantCode);
    }

    public int participantCode() {
      return participantCode;
    }

    public int requestNumber() {
      return requestNumber;
    }

    /** Identifies the locks now held. Any later request presents it (R11). */
    public long lockToken() {
      return lockToken;
    }

    /** Identifies the durable prepare, or is empty if nothing was prepared. */
    public ByteSlice voteTokenView() {
      return voteToken;
    }

    /** Returns a copy of {@link #voteTokenView}. */
    public byte[] voteToken() {
      return voteToken.toByteArray();
    }

    /**
     * Returns whether the attempt has read anything here that this reply has neither confirmed nor
     * made durable (R12, R13).
     */
    public boolean needsConfirmation() {
      return needsConfirmation;
    }

    /** Returns whether any of the {@link #results} has bytes. */
    public boolean hasResults() {
      return hasResults;
    }

    /** Returns one result for each command, or none on rejection. The list can be kept. */
    public List<byte[]> results() {
      return results;
    }

    /**
     * Returns the first command whose condition failed. Its lock stays held, nothing is prepared,
     * and the transaction aborts once that is confirmed.
     */
    public @Nullable TransactionError rejection() {
      return rejection;
    }

    /** Returns the members that {@link Branch#recordMemberRejection} has recorded, or null. */
    public @Nullable MemberRejections rejectedMembers() {
      return rejectedMembers;
    }

    /**
     * Returns 0, or the size of results that are too large to send unasked. The coordinator fetches
     * them with a Confirm once it has the memory.
     */
    public long deferredBytes() {
      return deferredBytes;
    }

    /** See {@link ParticipantStamp}. */
    public long stamp() {
      return stamp;
    }

    /**
     * Returns the shards that may hold a part of a transaction which this participant has lost,
     * because it resumed without proof and has not heard from them.
     */
    public List<ShardId> uncomparedShards() {
      return uncomparedShards;
    }

    /** Moves to the next member of {@link Votes}, and returns whether there is one. */
    public boolean advance() {
      return false;
    }

    @Override
    public void recordDependencies(Dependencies dependencies) {
      dependencies.recordPosition(participantCode, logTerm, logIndex);
    }

    @Override
    public void encode(ByteWriter writer) {
      boolean hasContent =
          rejection != null || deferredBytes > 0 || CommandResults.countBytes(results) > 0;
      encodeAttempt(writer.writeByte(TYPE))
          .writeVarint(participantCode)
          .writeVarint(requestNumber)
          .writeLong(lockToken)
          .writeBytes(voteToken)
          .writeVarint(stamp)
          .writeVarint(logTerm)
          .writeVarint(logIndex)
          .writeByte((needsConfirmation ? NEEDS_CONFIRMATION : 0) | (hasContent ? HAS_CONTENT : 0));
      if (hasContent) {
        CommandResults.encode(results, writer)
            .writeOptional(rejection, ErrorCodec::encode)
            .writeOptional(rejectedMembers, MemberRejections::encode)
            .writeVarint(deferredBytes);
      } else {
        writer.writeVarint(results.size());
      }
      if (!uncomparedShards.isEmpty()) {
        writer.writeList(uncomparedShards, (shard, output) -> output.writeVarint(shard.code()));
      }
    }

    private Executed decode(ByteReader reader) {
      decodeAttempt(reader);
      participantCode = reader.readVarintAsInt();
      requestNumber = reader.readVarintAsInt();
      lockToken = reader.readLong();
      reader.readBytes(voteToken);
      stamp = reader.readVarint();
      logTerm = reader.readVarint();
      logIndex = reader.readVarint();
      int flags = reader.readByte();
      needsConfirmation = (flags & NEEDS_CONFIRMATION) != 0;
      boolean hasContent = (flags & HAS_CONTENT) != 0;
      results =
          hasContent
              ? CommandResults.decode(reader)
              : CommandResults.listEmpty(reader.readVarintAsInt());
      hasResults = CommandResults.countBytes(results) > 0;
      rejection = hasContent ? reader.readOptional(ErrorCodec::decode) : null;
      rejectedMembers = hasContent ? reader.readOptional(MemberRejections::decode) : null;
      deferredBytes = hasContent ? reader.readVarint() : 0;
      uncomparedShards =
          reader.hasRemaining()
              ? reader.readList(input -> ShardId.fromCode(input.readVarintAsInt()))
              : List.of();
      return this;
    }
  }

  /** The reads still hold. {@code results} is empty unless the request fetched them. */
  record Confirmed(
      AttemptId attempt,
      ShardId participant,
      int requestNumber,
      List<byte[]> results,
      long logTerm,
      long logIndex)
      implements ParticipantResponse, Immutable {
    private static final int TYPE = 1;

    @Override
    public void recordDependencies(Dependencies dependencies) {
      dependencies.recordPosition(participant.code(), logTerm, logIndex);
    }

    @Override
    public void encode(ByteWriter writer) {
      CommandResults.encode(results, encodeHeader(TYPE, writer).writeVarint(requestNumber))
          .writeVarint(logTerm)
          .writeVarint(logIndex);
    }
  }

  /**
   * A request failed for a cause that says nothing about the data: {@code error} is retryable.
   *
   * @param isCongested whether the cause is congestion, for which writers wait without credit (R73)
   */
  record Refused(
      AttemptId attempt,
      ShardId participant,
      int requestNumber,
      TransactionError error,
      boolean isCongested)
      implements ParticipantResponse, Immutable {
    private static final int TYPE = 2;

    @Override
    public void encode(ByteWriter writer) {
      ErrorCodec.encode(error, encodeHeader(TYPE, writer).writeVarint(requestNumber));
      writer.writeBoolean(isCongested);
    }
  }

  /**
   * {@code count} commits with consecutive delivery numbers are durable on the participant, and
   * their prepares are gone (R4). {@code attempt} and {@code deliveryNumber} are those of the
   * first.
   */
  record Committed(
      AttemptId attempt,
      ShardId participant,
      long deliveryNumber,
      int count,
      long logTerm,
      long logIndex)
      implements ParticipantResponse, Immutable {
    private static final int TYPE = 3;

    @Override
    public void recordDependencies(Dependencies dependencies) {
      dependencies.recordPosition(participant.code(), logTerm, logIndex);
    }

    @Override
    public void encode(ByteWriter writer) {
      encodeHeader(TYPE, writer)
          .writeLong(deliveryNumber)
          .writeVarint(count)
          .writeVarint(logTerm)
          .writeVarint(logIndex);
    }
  }

  /**
   * Asks about a lingering attempt (R5). Answered by Commit or Abort once the attempt has ended.
   *
   * @param otherVoters see {@link OtherVoters}
   */
  record Inquire(AttemptId attempt, ShardId participant, List<ShardId> otherVoters)
      implements ParticipantResponse, Immutable {
    private static final int TYPE = 4;

    @Override
    public void encode(ByteWriter writer) {
      OtherVoters.encodeSuffix(otherVoters, encodeHeader(TYPE, writer));
    }
  }

  /** Asks to abort an attempt whose lock blocks a queue, unless its last step has run (R2). */
  record Preempt(AttemptId attempt, ShardId participant, TransactionError error)
      implements ParticipantResponse, Immutable {
    private static final int TYPE = 6;

    @Override
    public void encode(ByteWriter writer) {
      ErrorCodec.encode(error, encodeHeader(TYPE, writer));
    }
  }

  /** Says that an Execute has left the queues and waits for a lock, which returns its credit. */
  record Waiting(AttemptId attempt, ShardId participant, int requestNumber)
      implements ParticipantResponse, Immutable {
    private static final int TYPE = 7;

    @Override
    public void encode(ByteWriter writer) {
      encodeHeader(TYPE, writer).writeVarint(requestNumber);
    }
  }

  /**
   * Says that the commands of a step on a single shard have run, and that their confirmation has
   * begun. The coordinator can confirm its term meanwhile (R105).
   */
  record Confirming(AttemptId attempt, ShardId participant, int requestNumber, long lockToken)
      implements ParticipantResponse, Immutable {
    private static final int TYPE = 9;

    @Override
    public void encode(ByteWriter writer) {
      encodeHeader(TYPE, writer).writeVarint(requestNumber).writeLong(lockToken);
    }
  }

  /** Answers a CreditProbe: no request up to {@code sendSequence} is still in a message queue. */
  record Credit(AttemptId attempt, ShardId participant, int sendSequence, boolean isCongested)
      implements ParticipantResponse, Immutable {
    private static final int TYPE = 8;

    @Override
    public void encode(ByteWriter writer) {
      encodeHeader(TYPE, writer).writeInt(sendSequence).writeBoolean(isCongested);
    }
  }

  /** Decodes responses in place. Each is valid while its bytes are, and until the next call. */
  final class Decoder {
    private final Executed executed = new Executed();
    private final Votes votes = new Votes();

    public ParticipantResponse decode(ByteReader reader) {
      int type = reader.readByte();
      return switch (type) {
        case Executed.TYPE -> executed.decode(reader);
        case Votes.TYPE -> votes.decodeBatch(reader);
        default -> decodeRecord(type, reader);
      };
    }

    private static ParticipantResponse decodeRecord(int type, ByteReader reader) {
      AttemptId attempt = AttemptId.decode(reader);
      ShardId participant = ShardId.fromCode(reader.readVarintAsInt());
      return switch (type) {
        case Confirmed.TYPE ->
            new Confirmed(
                attempt,
                participant,
                reader.readVarintAsInt(),
                CommandResults.decode(reader),
                reader.readVarint(),
                reader.readVarint());
        case Refused.TYPE ->
            new Refused(
                attempt,
                participant,
                reader.readVarintAsInt(),
                ErrorCodec.decode(reader),
                reader.readBoolean());
        case Committed.TYPE ->
            new Committed(
                attempt,
                participant,
                reader.readLong(),
                reader.readVarintAsInt(),
                reader.readVarint(),
                reader.readVarint());
        case Inquire.TYPE -> new Inquire(attempt, participant, OtherVoters.decodeSuffix(reader));
        case Credit.TYPE ->
            new Credit(attempt, participant, reader.readInt(), reader.readBoolean());
        case Waiting.TYPE -> new Waiting(attempt, participant, reader.readVarintAsInt());
        case Confirming.TYPE ->
            new Confirming(attempt, participant, reader.readVarintAsInt(), reader.readLong());
        case Preempt.TYPE -> new Preempt(attempt, participant, ErrorCodec.decode(reader));
        default -> throw new DecodingException("unknown participant response type " + type);
      };
    }
  }

  /** Decodes a copy of the reader's remaining bytes, so that the response can be kept. */
  static ParticipantResponse decode(ByteReader reader) {
    return new Decoder().decode(new ByteReader(reader.readRest().toBytes()));
  }
}
