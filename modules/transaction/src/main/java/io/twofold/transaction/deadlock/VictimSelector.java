package io.twofold.transaction.deadlock;

import io.twofold.transaction.AttemptId;
import io.twofold.transaction.lock.Contender;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Chooses the victims of the cycles whose oldest member belongs to one coordinator shard. Several
 * probes can find one cycle, with different waiter counts, and must agree on its victim.
 */
public final class VictimSelector {
  /**
   * An attempt counts as this much younger for each other that waits for it. One abort of a wide
   * reader then replaces thousands of the writers that queue behind it.
   */
  private static final int AGE_PENALTY_PER_WAITER_MS = 4;

  /** A retry keeps its age, so with this bound it eventually wins every deadlock. */
  private static final int MAX_AGE_PENALTY_MS = 1_000;

  private static final int UNPENALIZED_WAITER_COUNT = 4;

  /** Covers the time in which other probes can still report a cycle through a victim. */
  private static final long RETENTION_MS = 100;

  private final SequencedMap<AttemptId, Long> selectionTimesMs = new LinkedHashMap<>();

  /** Returns a member of {@code cycle} that is a recent victim already, or else the youngest. */
  public PathMember selectVictim(List<PathMember> cycle, long nowMs) {
    while (!selectionTimesMs.isEmpty()
        && nowMs - selectionTimesMs.firstEntry().getValue() >= RETENTION_MS) {
      selectionTimesMs.pollFirstEntry();
    }
    PathMember victim =
        Collections.max(
            cycle,
            Comparator.comparing(this::isRecentVictim)
                .thenComparing(VictimSelector::applyAgePenalty));
    selectionTimesMs.putLast(victim.attempt(), nowMs);
    return victim;
  }

  private boolean isRecentVictim(PathMember member) {
    return selectionTimesMs.containsKey(member.attempt());
  }

  private static Contender applyAgePenalty(PathMember member) {
    long waiterCount = (long) member.blockedWaiterCount() - UNPENALIZED_WAITER_COUNT;
    long penaltyMs = Math.clamp(AGE_PENALTY_PER_WAITER_MS * waiterCount, 0, MAX_AGE_PENALTY_MS);
    return new Contender(member.attempt(), member.contender().startTimeMs() + penaltyMs);
  }
}
