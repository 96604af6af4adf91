package io.twofold.checker;

import java.util.ArrayList;
import java.util.List;

/** Decides whether an observed deletion has a policy that allowed it (R80 to R83). */
public final class ExpiryAnalysis {
  /** The period of a removed or paused policy, and the time of a row whose column is null. */
  public static final long NEVER = Long.MAX_VALUE / 4;

  private final List<Policy> policies = new ArrayList<>();

  /** A policy that was not in effect before {@code startMs}, nor after {@code endMs}. */
  private record Policy(long periodMs, long startMs, long endMs) {}

  /** Notes the first send of a change. Only one may be unacknowledged at a time. */
  public void beginChange(long periodMs, long timeMs) {
    policies.add(new Policy(periodMs, timeMs, NEVER));
  }

  public void acknowledgeChange(long timeMs) {
    int index = policies.size() - 2;
    if (index >= 0) {
      policies.set(
          index, new Policy(policies.get(index).periodMs, policies.get(index).startMs, timeMs));
    }
  }

  /**
   * Returns whether a record that existed at {@code presentMs} may be gone at {@code absentMs}.
   *
   * @param recordTimeMs a lower bound of the time from which its age counts
   */
  public boolean allowsDeletion(long recordTimeMs, long presentMs, long absentMs) {
    return policies.stream()
        .anyMatch(
            policy ->
                Math.max(recordTimeMs + policy.periodMs, Math.max(policy.startMs, presentMs))
                    <= Math.min(policy.endMs, absentMs));
  }

  @Override
  public String toString() {
    return policies.toString();
  }
}
