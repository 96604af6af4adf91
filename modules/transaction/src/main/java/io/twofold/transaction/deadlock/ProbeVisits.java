package io.twofold.transaction.deadlock;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * The lock queues that probes have passed on one participant. A probe that passed a queue twice
 * would follow every path of the wait-for graph, and its copies would evict further visits.
 *
 * <p>The visits of short paths are evicted, since such a probe has few copies. A longer path is
 * dropped while its table is full of recent visits. Its queue starts another probe later.
 */
final class ProbeVisits {
  private static final InternalLimit MAX_VISIT_COUNT =
      new InternalLimit("deadlock_probe_visits", 4_096, 16);
  private static final int MAX_SHORT_PATH_LENGTH = 2;

  /** Exceeds the time in which the copies of a probe arrive, unless the nodes are overloaded. */
  private static final long MIN_RETENTION_MS = 250;

  private record Visit(long probeId, long queueNumber) {}

  private final EventLoop loop;
  private final SequencedSet<Visit> shortVisits = new LinkedHashSet<>();
  private final SequencedMap<Visit, Long> longVisitTimesMs = new LinkedHashMap<>();

  ProbeVisits(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether a probe whose path has {@code pathLength} members may pass the queue. */
  boolean tryAddVisit(long probeId, long queueNumber, int pathLength) {
    Visit visit = new Visit(probeId, queueNumber);
    if (shortVisits.contains(visit) || longVisitTimesMs.containsKey(visit)) {
      return false;
    }
    int maxCount = loop.getLimit(MAX_VISIT_COUNT);
    if (pathLength <= MAX_SHORT_PATH_LENGTH) {
      if (shortVisits.size() >= maxCount) {
        shortVisits.removeFirst();
      }
      return shortVisits.add(visit);
    }
    if (longVisitTimesMs.size() >= maxCount) {
      if (loop.nowMs() - longVisitTimesMs.firstEntry().getValue() < MIN_RETENTION_MS) {
        return false;
      }
      longVisitTimesMs.pollFirstEntry();
    }
    longVisitTimesMs.put(visit, loop.nowMs());
    return true;
  }
}
