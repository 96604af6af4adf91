package io.twofold.coordinator;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.LockToken;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * What an attempt or a cohort knows about its participants, which are addressed by index. One array
 * holds an entry for each, and then their vote tokens.
 */
public final class Enlistments {
  static final int NOT_FOUND = -1;
  static final int NO_PART = 0;

  /** The flag of a participant that has yet to answer the attempt's latest request. */
  static final int AWAITED = 1;

  static final int WRITTEN = 2;

  /** The flag of a participant that has revealed state that no prepare has made durable. */
  static final int READ = 4;

  /** The flag of a participant that holds results until they are fetched. */
  static final int WITHHOLDING = 8;

  /** The flag of a participant that gets its request once the others have answered. */
  static final int POSTPONED = 16;

  public static final int VOTED = 32;

  private static final int LOCK_TOKEN = 0;
  private static final int SHARD_CODE_AND_FLAGS = 8;
  private static final int PART_OFFSET = 12;
  private static final int VOTE_OFFSET = 16;
  private static final int VOTE_LENGTH = 20;
  private static final int SEND_SEQUENCE = 24;
  private static final int ENTRY_BYTES = 28;

  /** A new array has room for a row shard's token from each participant, and for one document's. */
  private static final int SHORT_TOKEN_BYTES = 6;

  private static final int LONG_TOKEN_BYTES = 44;
  private static final int FLAG_BITS = 8;

  private static final byte[] EMPTY = {};
  private static final VarHandle INT = createView(int[].class);
  private static final VarHandle LONG = createView(long[].class);

  private byte[] bytes = EMPTY;
  private int size;
  private int count;
  private int voteCount;

  public Enlistments() {}

  /** Has room for {@code capacity} participants with tokens of the usual sizes. */
  Enlistments(int capacity) {
    bytes = new byte[capacity * (ENTRY_BYTES + LONG_TOKEN_BYTES / 2)];
  }

  public int count() {
    return count;
  }

  /** Gives each participant its part of a step, and adds those that are new. */
  void enlistParts(Work work) {
    boolean isFirstStep = count == 0;
    if (isFirstStep) {
      int partCount = PartCursor.countParts(work);
      bytes = new byte[partCount * (ENTRY_BYTES + SHORT_TOKEN_BYTES) + LONG_TOKEN_BYTES];
    }
    for (int index = 0; index < count; index++) {
      setInt(index, PART_OFFSET, NO_PART);
    }
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      int index = isFirstStep ? NOT_FOUND : findIndex(part.shardCode());
      if (index == NOT_FOUND) {
        index = add(part.shardCode());
      }
      setInt(index, PART_OFFSET, part.offset());
      if (part.writes()) {
        setFlag(index, WRITTEN, true);
      }
    }
  }

  /** Adds the participants of a further attempt of a cohort, none of which has its request yet. */
  void appendParts(Work work) {
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      int index = add(part.shardCode());
      setInt(index, PART_OFFSET, part.offset());
      setFlag(index, part.writes() ? POSTPONED | WRITTEN : POSTPONED, true);
    }
  }

  /** Copies the participants of one attempt of a cohort, with their votes. It must be empty. */
  void copyRange(Enlistments source, int startIndex, int endIndex) {
    count = endIndex - startIndex;
    size = count * ENTRY_BYTES;
    bytes = new byte[size + count * SHORT_TOKEN_BYTES + LONG_TOKEN_BYTES];
    System.arraycopy(source.bytes, startIndex * ENTRY_BYTES, bytes, 0, size);
    for (int index = 0; index < count; index++) {
      if (hasVoted(index)) {
        setFlag(index, VOTED, false);
        addVote(index, source.getVoteToken(startIndex + index));
      }
    }
  }

  /** Adds a participant and returns its index. */
  public int add(int shardCode) {
    Invariants.check(voteCount == 0, "no participant joins after a vote");
    ensureCapacity(size + ENTRY_BYTES);
    size += ENTRY_BYTES;
    setInt(count, SHARD_CODE_AND_FLAGS, shardCode << FLAG_BITS);
    setLockToken(count, LockToken.NONE);
    return count++;
  }

  int findIndex(int shardCode) {
    return findIndex(shardCode, 0, count);
  }

  int findIndex(int shardCode, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      if (getShardCode(index) == shardCode) {
        return index;
      }
    }
    return NOT_FOUND;
  }

  public int getShardCode(int index) {
    return getInt(index, SHARD_CODE_AND_FLAGS) >>> FLAG_BITS;
  }

  /** Returns whether a participant has at least one of {@code flags}. */
  boolean hasFlag(int index, int flags) {
    return (getInt(index, SHARD_CODE_AND_FLAGS) & flags) != 0;
  }

  boolean hasFlagOnAny(int flags) {
    for (int index = 0; index < count; index++) {
      if (hasFlag(index, flags)) {
        return true;
      }
    }
    return false;
  }

  /** Counts those from {@code startIndex} up to {@code endIndex} with one of {@code flags}. */
  public int countFlagged(int flags, int startIndex, int endIndex) {
    int flaggedCount = 0;
    for (int index = startIndex; index < endIndex; index++) {
      flaggedCount += hasFlag(index, flags) ? 1 : 0;
    }
    return flaggedCount;
  }

  void setFlag(int index, int flag, boolean isSet) {
    int flags = getInt(index, SHARD_CODE_AND_FLAGS);
    setInt(index, SHARD_CODE_AND_FLAGS, isSet ? flags | flag : flags & ~flag);
  }

  /** Returns the {@link PartCursor#offset} of the running step's commands, or {@link #NO_PART}. */
  int getPartOffset(int index) {
    return getInt(index, PART_OFFSET);
  }

  public long getLockToken(int index) {
    return (long) LONG.get(bytes, index * ENTRY_BYTES + LOCK_TOKEN);
  }

  void setLockToken(int index, long lockToken) {
    LONG.set(bytes, index * ENTRY_BYTES + LOCK_TOKEN, lockToken);
  }

  /** Returns the result of {@code CreditWindow#recordRequest} for the latest request. */
  int getSendSequence(int index) {
    return getInt(index, SEND_SEQUENCE);
  }

  void setSendSequence(int index, int sendSequence) {
    setInt(index, SEND_SEQUENCE, sendSequence);
  }

  public int getVoteCount() {
    return voteCount;
  }

  public boolean hasVoted(int index) {
    return hasFlag(index, VOTED);
  }

  public void addVote(int index, ByteSlice token) {
    Invariants.check(!hasVoted(index), "a participant votes once");
    ensureCapacity(size + token.length());
    System.arraycopy(token.array(), token.offset(), bytes, size, token.length());
    setInt(index, VOTE_OFFSET, size);
    setInt(index, VOTE_LENGTH, token.length());
    size += token.length();
    setFlag(index, VOTED, true);
    voteCount++;
  }

  /** Returns a view of the token of a participant that has voted. */
  public ByteSlice getVoteToken(int index) {
    return new ByteSlice().wrap(bytes, getInt(index, VOTE_OFFSET), getInt(index, VOTE_LENGTH));
  }

  /** Reads each cache line that is in use, for {@link AttemptPreloader}. */
  int preload() {
    return AttemptPreloader.preloadBytes(bytes);
  }

  private int getInt(int index, int field) {
    return (int) INT.get(bytes, index * ENTRY_BYTES + field);
  }

  private void setInt(int index, int field, int value) {
    INT.set(bytes, index * ENTRY_BYTES + field, value);
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(byteCount, 2 * bytes.length));
    }
  }

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}
