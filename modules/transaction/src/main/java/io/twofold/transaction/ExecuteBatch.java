package io.twofold.transaction;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantRequest.Mode;

/**
 * The first and only step of several attempts, its <i>members</i>, of which the accessors show one
 * at a time. Each is handled like an {@link Execute} of its own, and answered in {@link Votes}
 * where possible (R220).
 */
public final class ExecuteBatch extends Execute {
  static final int TYPE = 7;

  private static final int MODE_MASK = 3;
  private static final int IS_WAIT_REPORTED = 4;
  private static final int IS_GROUP = 8;

  private final ByteReader laterMembers = new ByteReader(CommandResults.EMPTY);

  ExecuteBatch() {
    requestNumber = 1;
    lockToken = LockToken.NONE;
    isCommitting = true;
  }

  /**
   * Starts a message, which needs at least one {@link #encodeMember}. See {@link Execute#set} and
   * {@link Execute#setSendTime} for the parameters.
   */
  public static ByteWriter encodeHeader(
      int coordinatorShard,
      long term,
      long catalogVersion,
      long sendTimeMs,
      long stepStartTimeMs,
      ByteWriter writer) {
    return writer
        .writeByte(TYPE)
        .writeVarint(coordinatorShard)
        .writeVarint(term)
        .writeVarint(catalogVersion)
        .writeInt((int) sendTimeMs)
        .writeLong(stepStartTimeMs);
  }

  /**
   * Starts a member. The caller continues with {@link ByteWriter#writeBytes(ByteSlice)} of its
   * commands.
   *
   * @param sequenceDelta its sequence number less that of the previous member, if any
   * @param ageMs the header's {@code stepStartTimeMs} less the transaction's start time
   * @param stepAgeMs how long the member's step has run on other shards
   */
  public static ByteWriter encodeMember(
      long sequenceDelta,
      Mode mode,
      boolean isWaitReported,
      boolean isGroup,
      int timeoutMs,
      long ageMs,
      int stepAgeMs,
      ByteWriter writer) {
    return writer
        .writeSignedVarint(sequenceDelta)
        .writeByte(
            mode.ordinal() | (isWaitReported ? IS_WAIT_REPORTED : 0) | (isGroup ? IS_GROUP : 0))
        .writeVarint(timeoutMs)
        .writeSignedVarint(ageMs)
        .writeVarint(stepAgeMs);
  }

  @Override
  public boolean advance() {
    if (!laterMembers.hasRemaining()) {
      return false;
    }
    decodeMember();
    return true;
  }

  /** Writes the message from the present member on. */
  @Override
  public void encode(ByteWriter writer) {
    encodeHeader(coordinatorShard(), term(), catalogVersion, sendTimeMs, stepStartTimeMs, writer);
    encodeMember(
        sequence(),
        mode,
        isWaitReported,
        isGroup,
        timeoutMs,
        stepStartTimeMs - startTimeMs,
        stepAgeMs,
        writer);
    writer
        .writeBytes(commands)
        .writeRaw(laterMembers.array(), laterMembers.position(), laterMembers.remaining());
  }

  ExecuteBatch decodeBatch(ByteReader reader) {
    setAttempt(reader.readVarintAsInt(), reader.readVarint(), 0);
    catalogVersion = reader.readVarint();
    sendTimeMs = reader.readInt();
    stepStartTimeMs = reader.readLong();
    laterMembers.wrap(reader.array(), reader.position(), reader.remaining());
    decodeMember();
    return this;
  }

  /** Shows the commands that {@code other} shows, and then advances independently. */
  ExecuteBatch moveTo(ExecuteBatch other) {
    ByteReader rest = other.laterMembers;
    laterMembers.wrap(rest.array(), rest.position(), rest.remaining());
    commands.wrap(other.commands.array(), other.commands.offset(), other.commands.length());
    return this;
  }

  private void decodeMember() {
    setAttempt(coordinatorShard(), term(), sequence() + laterMembers.readSignedVarint());
    int flags = laterMembers.readByte();
    mode = Mode.VALUES[flags & MODE_MASK];
    isWaitReported = (flags & IS_WAIT_REPORTED) != 0;
    isGroup = (flags & IS_GROUP) != 0;
    timeoutMs = laterMembers.readVarintAsInt();
    startTimeMs = stepStartTimeMs - laterMembers.readSignedVarint();

    stepAgeMs = laterMembers.readVarintAsInt();
    laterMembers.readBytes(commands);
  }
}
