package io.twofold.transaction;

import io.twofold.runtime.Invariants;
import io.twofold.runtime.SequenceRing;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A participant's branches in the order of their numbers. A branch's first number is its lock
 * token.
 *
 * <p>Most requests carry that token, and most branches end young. So a lookup by id scans the id
 * hashes of the recent numbers, and only the branches that outlive those enter a map.
 */
final class BranchIndex<A extends Branch> {
  private final SequenceRing<A> ring;

  /** The id hash of each recent number, at that number modulo the length. */
  private final int[] recentHashes;

  /** The renumbered branches, and those with numbers below {@link #firstUnmappedNumber}. */
  private final Map<AttemptId, A> branchesById = new HashMap<>();

  private long firstUnmappedNumber;

  BranchIndex(long firstNumber, int recentCount) {
    this.ring = new SequenceRing<>(firstNumber);
    this.recentHashes = new int[Integer.highestOneBit(recentCount)];
    this.firstUnmappedNumber = firstNumber;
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
    long firstRecentNumber = ring.getNextNumber() - recentHashes.length;
    firstUnmappedNumber += Math.max(0, ring.getFirstNumber() - firstUnmappedNumber);
    for (; firstUnmappedNumber - firstRecentNumber < 0; firstUnmappedNumber++) {
      A older = ring.find(firstUnmappedNumber);
      if (older != null) {
        addToMap(older);
      }
    }
    A branch = branchesById.isEmpty() ? null : branchesById.get(id);
    int hash = id.hashAttempt();
    for (long number = ring.getNextNumber(); branch == null && number != firstUnmappedNumber; ) {
      if (recentHashes[getRecentIndex(--number)] == hash) {
        A candidate = ring.find(number);
        branch = candidate != null && candidate.isSameAttempt(id) ? candidate : null;
      }
    }
    return branch;
  }

  /** Gives a branch the next number. */
  void add(A branch) {
    branch.number = ring.add(branch);
    recentHashes[getRecentIndex(branch.number)] = branch.hashAttempt();
  }

  /** Moves a branch behind all others. Its lock token then no longer finds it. */
  void renumber(A branch) {
    ring.remove(branch.number);
    add(branch);
    addToMap(branch);
  }

  void remove(Branch branch) {
    Invariants.check(branch.equals(ring.remove(branch.number)), "an attempt is removed once");
    if (branch.isMapped) {
      branchesById.remove(branch.attempt());
    }
  }

  private void addToMap(A branch) {
    if (!branch.isMapped) {
      branch.isMapped = true;
      Invariants.check(
          branchesById.put(branch.attempt(), branch) == null, "an attempt is added once");
    }
  }

  private int getRecentIndex(long number) {
    return (int) number & (recentHashes.length - 1);
  }
}
