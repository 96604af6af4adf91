package io.twofold.transaction;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.ParticipantResponse.Executed;
import java.util.List;

/**
 * The replies to first requests of one coordinator term, mostly members of {@link ExecuteBatch}es,
 * of which the accessors show one at a time. None has a rejection or deferred results, and {@link
 * #results} is empty unless a result has bytes.
 */
public final class Votes extends Executed {
  static final int TYPE = 10;

  private static final int NEEDS_CONFIRMATION = 1;
  private static final int HAS_RESULTS = 2;

  private final ByteReader laterMembers = new ByteReader(CommandResults.EMPTY);

  Votes() {
    requestNumber = 1;
  }

  /** Starts a message, which needs at least one {@link #encodeMember}. */
  static ByteWriter encodeHeader(
      int coordinatorShard,
      long term,
      int participantCode,
      long stamp,
      long logTerm,
      long logIndex,
      ByteWriter writer) {
    return writer
        .writeByte(TYPE)
        .writeVarint(coordinatorShard)
        .writeVarint(term)
        .writeVarint(participantCode)
        .writeVarint(stamp)
        .writeVarint(logTerm)
        .writeVarint(logIndex);
  }

  /**
   * Adds a member. Each delta is relative to the previous member, or to 0 for the first.
   *
   * @param results empty unless a result has bytes
   */
  static ByteWriter encodeMember(
      long sequenceDelta,
      long lockTokenDelta,
      boolean needsConfirmation,
      ByteSlice voteToken,
      List<byte[]> results,
      ByteWriter writer) {
    boolean hasResults = !results.isEmpty();
    writer
        .writeSignedVarint(sequenceDelta)
        .writeSignedVarint(lockTokenDelta)
        .writeByte((needsConfirmation ? NEEDS_CONFIRMATION : 0) | (hasResults ? HAS_RESULTS : 0))
        .writeBytes(voteToken);
    return hasResults ? CommandResults.encode(results, writer) : writer;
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
    encodeHeader(coordinatorShard(), term(), participantCode, stamp, logTerm, logIndex, writer);
    encodeMember(sequence(), lockToken, needsConfirmation, voteToken, results, writer)
        .writeRaw(laterMembers.array(), laterMembers.position(), laterMembers.remaining());
  }

  Votes decodeBatch(ByteReader reader) {
    setAttempt(reader.readVarintAsInt(), reader.readVarint(), 0);
    participantCode = reader.readVarintAsInt();
    stamp = reader.readVarint();
    logTerm = reader.readVarint();
    logIndex = reader.readVarint();
    lockToken = 0;
    laterMembers.wrap(reader.array(), reader.position(), reader.remaining());
    decodeMember();
    return this;
  }

  private void decodeMember() {
    setAttempt(coordinatorShard(), term(), sequence() + laterMembers.readSignedVarint());
    lockToken += laterMembers.readSignedVarint();
    int flags = laterMembers.readByte();
    needsConfirmation = (flags & NEEDS_CONFIRMATION) != 0;
    laterMembers.readBytes(voteToken);
    hasResults = (flags & HAS_RESULTS) != 0;
    results = hasResults ? CommandResults.decode(laterMembers) : List.of();
  }
}
