package io.twofold.raft;

import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.MemoryPool;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The unacknowledged appends to one peer, and whether another may follow them.
 *
 * <p>A large append travels in the connection's queue of fragmented messages, which all other
 * messages overtake. So until it is acknowledged, later entries must use that queue too. They do so
 * only once their backlog is large itself, since the queue also holds the transfers of other
 * groups. A smaller backlog awaits the acknowledgement, and then leaves at once.
 */
final class AppendWindow {
  private static final InternalLimit MAX_IN_FLIGHT_BYTES =
      new InternalLimit("raft_in_flight_bytes", 8 << 20, 16 << 10);

  /** For each node and peer: the large appends that are being read or await their reply. */
  private static final InternalLimit MAX_LARGE_APPEND_BYTES =
      InternalLimit.ofPlan(
          "raft_large_append_bytes",
          plan -> plan.getCapacityBytes(MemoryPool.LOG_BACKLOG),
          4 << 10);

  private record SentAppend(long lastIndex, int byteCount, boolean isLarge) {}

  private final ReplicaState state;
  private final int nodeId;

  /** In index order. */
  private final ArrayDeque<SentAppend> appends = new ArrayDeque<>();

  /** The sum over {@link #appends}. It exceeds its limit by at most one message. */
  private long inFlightBytes;

  /** What a pending read of the log adds to {@link #MAX_LARGE_APPEND_BYTES}. */
  private long readBytes;

  /** While the last of {@link #appends} is fragmented, the position before the first such one. */
  private @Nullable LogPosition positionBeforeFragments;

  /** The size of the entries after the last fragmented append, up to {@link #backlogEndIndex}. */
  private long backlogBytes;

  private long backlogEndIndex;

  AppendWindow(ReplicaState state, int nodeId) {
    this.state = state;
    this.nodeId = nodeId;
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  /** Returns the latest position that an unfragmented message may name, or null for any. */
  @Nullable LogPosition getPositionBeforeFragments() {
    return positionBeforeFragments;
  }

  /** Returns whether an append may be sent now, of unsent entries that end at {@code lastIndex}. */
  boolean isOpen(long lastIndex) {
    return inFlightBytes < state.loop.getLimit(MAX_IN_FLIGHT_BYTES)
        && (positionBeforeFragments == null || isBacklogLarge(lastIndex));
  }

  private boolean isBacklogLarge(long lastIndex) {
    backlogEndIndex = Math.max(backlogEndIndex, state.log.getBaseIndex());
    while (backlogEndIndex < lastIndex && !state.needsFragments(backlogBytes)) {
      backlogBytes += state.log.getSize(++backlogEndIndex);
    }
    return state.needsFragments(backlogBytes);
  }

  /** Returns whether the node has the memory for an append of {@code byteCount}. */
  boolean hasMemoryFor(long byteCount) {
    return !state.needsFragments(byteCount)
        || state.catchUpBandwidth.getEntryBytes(nodeId)
            < state.loop.getLimit(MAX_LARGE_APPEND_BYTES);
  }

  /** Counts a pending read of the log, until a call with a {@code byteCount} of 0. */
  void setReadBytes(long byteCount) {
    long largeBytes = state.needsFragments(byteCount) ? byteCount : 0;
    addReservedBytes(largeBytes - readBytes);
    readBytes = largeBytes;
  }

  /** Records the append that follows {@code previous}, and returns whether to fragment it. */
  boolean addAppend(LogPosition previous, int entryCount, int byteCount) {
    boolean isLarge = state.needsFragments(byteCount);
    backlogEndIndex = previous.index() + entryCount;
    backlogBytes = 0;
    appends.add(new SentAppend(backlogEndIndex, byteCount, isLarge));
    inFlightBytes += byteCount;
    if (isLarge) {
      addReservedBytes(byteCount);
      if (positionBeforeFragments == null) {
        positionBeforeFragments = previous;
      }
    }
    return positionBeforeFragments != null;
  }

  /** Removes the appends that end at or before {@code index}. */
  void removeAppends(long index) {
    while (!appends.isEmpty() && appends.getFirst().lastIndex <= index) {
      SentAppend append = appends.removeFirst();
      inFlightBytes -= append.byteCount;
      addReservedBytes(append.isLarge ? -append.byteCount : 0);
    }
    if (appends.isEmpty()) {
      positionBeforeFragments = null;
    }
  }

  private void addReservedBytes(long byteCount) {
    if (byteCount != 0) {
      state.catchUpBandwidth.addEntryBytes(nodeId, byteCount);
    }
  }
}
