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
  private static final int INITIAL_CAPACITY = 64;

  /** The ring may span this many numbers, and {@link #MAX_SPAN_PER_BRANCH} for each branch. */
  private static final int MIN_SPAN = 1024;

  private static final int MAX_SPAN_PER_BRANCH = 4;

  private final SequenceRing<A> ring;

  /** The highest linked number of each hash bucket. */
  private long[] newestNumbers = new long[INITIAL_CAPACITY];

  /**
   * For each number, modulo the length: its branch's id hash until it is linked, and then the next
   * lower number of its bucket.
   */
  private long[] links = new long[INITIAL_CAPACITY];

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

  /** Returns the branch with the lowest number from {@code fromNumber} on, or null. */
  @Nullable A findFirstFrom(long fromNumber) {
    long number = ring.getFirstNumber() + Math.max(0, fromNumber - ring.getFirstNumber());
    while (ring.isInRange(number) && ring.find(number) == null) {
      number++;
    }
    return ring.find(number);
  }

  @Nullable A findByNumber(long number) {
    return ring.find(number);
  }

  @Nullable A findById(AttemptId id) {
    linkNewBranches();
    long number = newestNumbers[getIndex(id.hashAttempt())];
    for (; ring.isInRange(number); number = links[getIndex(number)]) {
      A branch = ring.find(number);
      if (branch != null && branch.isSameAttempt(id)) {
        return branch;
      }
    }
    return null;
  }

  /** Gives a branch the next number. */
  void add(A branch) {
    if (ring.getNextNumber() - ring.getFirstNumber() == links.length) {
      newestNumbers = new long[2 * links.length];
      links = new long[newestNumbers.length];
      ring.forEach((other, number) -> links[getIndex(number)] = other.hashAttempt());
      firstUnlinkedNumber = ring.getFirstNumber();
    }
    branch.number = ring.add(branch);
    links[getIndex(branch.number)] = branch.hashAttempt();
  }

  /** Returns whether {@code branch} keeps the ring far larger than the branches need. */
  boolean isFarBehind(Branch branch) {
    return ring.getNextNumber() - branch.number > MIN_SPAN + (long) MAX_SPAN_PER_BRANCH * size();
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
    firstUnlinkedNumber += Math.max(0, ring.getFirstNumber() - firstUnlinkedNumber);
    for (; firstUnlinkedNumber != ring.getNextNumber(); firstUnlinkedNumber++) {
      int index = getIndex(firstUnlinkedNumber);
      int bucket = getIndex(links[index]);
      links[index] = newestNumbers[bucket];
      newestNumbers[bucket] = firstUnlinkedNumber;
    }
  }

  private int getIndex(long numberOrHash) {
    return (int) numberOrHash & (newestNumbers.length - 1);
  }
}
