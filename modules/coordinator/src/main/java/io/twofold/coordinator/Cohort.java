package io.twofold.coordinator;

import static io.twofold.coordinator.Enlistments.AWAITED;
import static io.twofold.coordinator.Enlistments.NOT_FOUND;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The state of one-shot writes that started together, in arrays. Its <i>members</i> are attempts
 * with consecutive sequences, and are addressed by index. Each leaves by itself, when it is decided
 * or promoted.
 */
final class Cohort {
  final long firstSequence;

  /** When the members were sent, on the loop's clock. */
  final long sentAtMs;

  /** The Unix time at {@link #sentAtMs}. */
  final long sentAtUnixMs;

  /** The participants of all members, one member after the other. */
  final Enlistments participants;

  /** The highest feed stamp that a participant has reported. */
  long participantStamp;

  /** Null for a member that has left. */
  private @Nullable Call[] calls;

  /** For each member, the index after its last participant. */
  private int[] endIndexes;

  private int[] awaitedCounts;
  private long[] startTimesMs;

  /** The members that hold what {@link WriteGroups#tryLead} grants. */
  private final BitSet keyLeaders = new BitSet();

  private int size;
  private int remainingCount;
  private long minDeadlineMs = Long.MAX_VALUE;

  /** The arrays start with the sizes that {@code previous} has needed. */
  Cohort(long firstSequence, long sentAtMs, long sentAtUnixMs, @Nullable Cohort previous) {
    this.firstSequence = firstSequence;
    this.sentAtMs = sentAtMs;
    this.sentAtUnixMs = sentAtUnixMs;
    int capacity = previous == null ? 1 : previous.size + previous.size / 4;
    calls = new Call[capacity];
    endIndexes = new int[capacity];
    awaitedCounts = new int[capacity];
    startTimesMs = new long[capacity];
    participants = new Enlistments(previous == null ? 0 : previous.participants.count());
  }

  /** Returns the number of members, including those that have left. */
  int size() {
    return size;
  }

  int getRemainingCount() {
    return remainingCount;
  }

  long getMinDeadlineMs() {
    return minDeadlineMs;
  }

  /** Adds a member whose participants are the latest of {@link #participants}. */
  void addMember(Call call, long startTimeMs, boolean leadsKeys) {
    if (size == calls.length) {
      int capacity = 2 * size + 2;
      calls = Arrays.copyOf(calls, capacity);
      endIndexes = Arrays.copyOf(endIndexes, capacity);
      awaitedCounts = Arrays.copyOf(awaitedCounts, capacity);
      startTimesMs = Arrays.copyOf(startTimesMs, capacity);
    }
    calls[size] = call;
    endIndexes[size] = participants.count();
    startTimesMs[size] = startTimeMs;
    keyLeaders.set(size, leadsKeys);
    minDeadlineMs = Math.min(minDeadlineMs, call.deadlineMs);
    size++;
    remainingCount++;
  }

  boolean hasMember(int member) {
    return calls[member] != null;
  }

  Call getCall(int member) {
    return requireNonNull(calls[member]);
  }

  Call removeMember(int member) {
    Call call = getCall(member);
    calls[member] = null;
    remainingCount--;
    return call;
  }

  long getSequence(int member) {
    return firstSequence + member;
  }

  int getStartIndex(int member) {
    return member == 0 ? 0 : endIndexes[member - 1];
  }

  int getEndIndex(int member) {
    return endIndexes[member];
  }

  /** Returns the Unix time at which a member's transaction started. */
  long getStartTimeMs(int member) {
    return startTimesMs[member];
  }

  boolean leadsKeys(int member) {
    return keyLeaders.get(member);
  }

  boolean hasPostponedParts(int member) {
    return participants.countFlagged(
            Enlistments.POSTPONED, getStartIndex(member), getEndIndex(member))
        > 0;
  }

  /** Returns the index of a member's participant that has yet to vote, or {@code NOT_FOUND}. */
  int findAwaitedIndex(int member, int shardCode) {
    int index = participants.findIndex(shardCode, getStartIndex(member), getEndIndex(member));
    return index != NOT_FOUND && participants.hasFlag(index, AWAITED) ? index : NOT_FOUND;
  }

  void countRequest(int member) {
    awaitedCounts[member]++;
  }

  /** Counts a vote, and returns whether no other request of the member is unanswered. */
  boolean countVote(int member) {
    return --awaitedCounts[member] == 0;
  }
}
