package io.twofold.transaction.deadlock;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.transaction.lock.Contender;
import io.twofold.transaction.lock.LockWait;
import java.util.List;

/**
 * R340: breaks a chain of blocked holders before it becomes a cycle. Each member of a chain keeps
 * its other keys locked while it waits, so beyond some load chains grow faster than they end, and
 * every probe then visits most of the wait-for graph.
 */
final class WaitDepthLimit {
  /** The position on a probe's path from which a blocked holder is preempted. */
  private static final int MIN_PREEMPTED_DEPTH = 2;

  /**
   * An older transaction yields only to a still older one. A retry keeps its age, so none starves.
   */
  private static final int MAX_UNPROTECTED_AGE_MS = 1_000;

  private WaitDepthLimit() {}

  /**
   * Asks the coordinator to restart the last member of {@code path}, and returns whether it does.
   * The probe then need not continue, since every cycle that it could find has that member.
   */
  static boolean tryPreemptLastMember(WaitPath path, LockWait wait, EventLoop loop) {
    List<PathMember> members = path.members();
    if (members.size() < MIN_PREEMPTED_DEPTH
        || !wait.isOwnerRestartable()
        || !Feature.WAIT_DEPTH_LIMIT.isEnabledAt(loop.getClusterVersion())) {
      return false;
    }
    Contender last = members.getLast().contender();
    if (loop.wallClockMs() - last.startTimeMs() > MAX_UNPROTECTED_AGE_MS
        && members.stream().noneMatch(member -> last.isYoungerThan(member.contender()))) {
      return false;
    }
    wait.preemptOwner();
    return true;
  }
}
