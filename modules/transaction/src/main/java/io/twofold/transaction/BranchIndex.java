package io.twofold.transaction;

import io.twofold.runtime.Invariants;
import io.twofold.runtime.SequenceRing;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * A participant's branches in the order of their numbers. A branch's first number is its lock
 * token.
 *
 * <p>Most requests carry that token, so only a lookup by id extends the hash chains. They link
 * descending numbers and end below the ring's first, so removing a branch touches no chain.
 */
final class BranchIndex<A extends Branch> {
  private static final int MIN_CAPACITY = 64;
  private static final int SHRINK_RATIO = 64;

  private final SequenceRing<A> ring;

  /** The highest linked number of each hash bucket. */
  private long[] newestNumbers = new long[MIN_CAPACITY];

  /** For each linked number, modulo the length, the next lower one of its bucket. */
  private long[] previousNumbers = new long[MIN_CAPACITY];

  private long firstUnlinkedNumber;

  BranchIndex(long firstNumber) {
    this.ring = new SequenceRing<>(firstNumber);
    this.firstUnlinkedNumber = firstNumber;
  }

  int size() {
    return ring.size();
  }

  Collection<A> getAll() {
    return ring.asCollection();
  }

  /** Returns the branch with the lowest number, or null. */
  @Nullable A findFirst() {
    return ring.find(ring.getFirstNumber());
  }

  @Nullable A findByNumber(long number) {
    return ring.find(number);
  }

  @Nullable A findById(AttemptId id) {
    linkNewBranches();
    long number = newestNumbers[getIndex(id.hashAttempt())];
    for (; ring.isInRange(number); number = previousNumbers[getIndex(number)]) {
      A branch = ring.find(number);
      if (branch != null && branch.isSameAttempt(id)) {
        return branch;
      }
    }
    return null;
  }

  /** Gives a branch the next number. */
  void add(A branch) {
    branch.number = ring.add(branch);
  }

  /** Moves a branch behind all others. Its lock token then no longer finds it. */
  void renumber(A branch) {
    ring.remove(branch.number);
    add(branch);
  }

  void remove(Branch branch) {
    Invariants.check(branch.equals(ring.remove(branch.number)), "an attempt is removed once");
  }

  private void linkNewBranches() {
    int span = Math.toIntExact(ring.getNextNumber() - ring.getFirstNumber());
    int capacity = Math.max(MIN_CAPACITY, 2 * Integer.highestOneBit(span));
    if (capacity > newestNumbers.length || capacity < newestNumbers.length / SHRINK_RATIO) {
      newestNumbers = new long[capacity];
      previousNumbers = new long[capacity];
      firstUnlinkedNumber = ring.getFirstNumber();
    }
    firstUnlinkedNumber += Math.max(0, ring.getFirstNumber() - firstUnlinkedNumber);
    for (; firstUnlinkedNumber != ring.getNextNumber(); firstUnlinkedNumber++) {
      A branch = ring.find(firstUnlinkedNumber);
      if (branch != null) {
        int bucket = getIndex(branch.hashAttempt());
        previousNumbers[getIndex(firstUnlinkedNumber)] = newestNumbers[bucket];
        newestNumbers[bucket] = firstUnlinkedNumber;
      }
    }
  }

  private int getIndex(long numberOrHash) {
    return (int) numberOrHash & (newestNumbers.length - 1);
  }
}
