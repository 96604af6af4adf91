package io.twofold.coordinator;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.LockToken;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * What an attempt knows about its participants, which are addressed by index. One array holds an
 * entry for each, and then their vote tokens.
 */
final class Enlistments {
  static final int NOT_FOUND = -1;
  static final int NO_PART = 0;

  /** The flag of a participant that has yet to answer the attempt's latest request. */
  static final int AWAITED = 1;

  static final int WRITTEN = 2;

  /** The flag of a participant that has revealed state that no prepare has made durable. */
  static final int READ = 4;

  /** The flag of a participant that holds results until they are fetched. */
  static final int WITHHOLDING = 8;

  private static final int VOTED = 16;

  private static final int LOCK_TOKEN = 0;
  private static final int SHARD_CODE = 8;
  private static final int FLAGS = 12;
  private static final int PART_OFFSET = 16;
  private static final int VOTE_OFFSET = 20;
  private static final int VOTE_LENGTH = 24;
  private static final int ENTRY_BYTES = 28;

  private static final byte[] EMPTY = {};
  private static final VarHandle INT = createView(int[].class);
  private static final VarHandle LONG = createView(long[].class);

  /** Arrays that no attempt uses. The newest is the likeliest to be in the processor's cache. */
  static final class Pool {
    private static final int ARRAY_BYTES = 240;
    private static final int MAX_ARRAY_COUNT = 2_048;

    private final ArrayDeque<byte[]> arrays = new ArrayDeque<>();
  }

  private byte[] bytes = EMPTY;
  private int size;
  private int count;
  private int voteCount;

  int count() {
    return count;
  }

  /** Takes the first array from {@code pool}, unless there is one already. */
  void acquireArray(Pool pool) {
    if (bytes.length == 0) {
      bytes = pool.arrays.isEmpty() ? new byte[Pool.ARRAY_BYTES] : pool.arrays.removeLast();
    }
  }

  /** Forgets all participants, so that a late callback cannot reach the array's next user. */
  void releaseArray(Pool pool) {
    if (bytes.length == Pool.ARRAY_BYTES && pool.arrays.size() < Pool.MAX_ARRAY_COUNT) {
      pool.arrays.addLast(bytes);
    }
    bytes = EMPTY;
    size = 0;
    count = 0;
    voteCount = 0;
  }

  /** Adds a participant and returns its index. */
  int add(int shardCode) {
    Invariants.check(voteCount == 0, "no participant joins after a vote");
    ensureCapacity(size + ENTRY_BYTES);
    size += ENTRY_BYTES;
    setInt(count, SHARD_CODE, shardCode);
    setInt(count, FLAGS, 0);
    setPartOffset(count, NO_PART);
    setLockToken(count, LockToken.NONE);
    return count++;
  }

  int findIndex(int shardCode) {
    for (int index = 0; index < count; index++) {
      if (getShardCode(index) == shardCode) {
        return index;
      }
    }
    return NOT_FOUND;
  }

  int getShardCode(int index) {
    return getInt(index, SHARD_CODE);
  }

  /** Returns whether a participant has at least one of {@code flags}. */
  boolean hasFlag(int index, int flags) {
    return (getInt(index, FLAGS) & flags) != 0;
  }

  boolean hasFlagOnAny(int flags) {
    for (int index = 0; index < count; index++) {
      if (hasFlag(index, flags)) {
        return true;
      }
    }
    return false;
  }

  void setFlag(int index, int flag, boolean isSet) {
    int flags = getInt(index, FLAGS);
    setInt(index, FLAGS, isSet ? flags | flag : flags & ~flag);
  }

  /** Returns the {@link PartCursor#offset} of the running step's commands, or {@link #NO_PART}. */
  int getPartOffset(int index) {
    return getInt(index, PART_OFFSET);
  }

  void setPartOffset(int index, int offset) {
    setInt(index, PART_OFFSET, offset);
  }

  long getLockToken(int index) {
    return (long) LONG.get(bytes, index * ENTRY_BYTES + LOCK_TOKEN);
  }

  void setLockToken(int index, long lockToken) {
    LONG.set(bytes, index * ENTRY_BYTES + LOCK_TOKEN, lockToken);
  }

  int getVoteCount() {
    return voteCount;
  }

  boolean hasVoted(int index) {
    return hasFlag(index, VOTED);
  }

  void addVote(int index, ByteSlice token) {
    Invariants.check(!hasVoted(index), "a participant votes once");
    ensureCapacity(size + token.length());
    System.arraycopy(token.array(), token.offset(), bytes, size, token.length());
    setInt(index, VOTE_OFFSET, size);
    setInt(index, VOTE_LENGTH, token.length());
    size += token.length();
    setFlag(index, VOTED, true);
    voteCount++;
  }

  /** Moves {@code view} to the token of a participant that has voted. */
  ByteSlice wrapVoteToken(int index, ByteSlice view) {
    return view.wrap(bytes, getInt(index, VOTE_OFFSET), getInt(index, VOTE_LENGTH));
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
