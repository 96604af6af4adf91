package io.twofold.transaction.deadlock;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.lock.Conflict;
import io.twofold.transaction.lock.ConflictListener;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends the changes in a lock table's conflicts to the {@link DeadlockDetector}. Repeating all of a
 * backlog's conflicts would saturate the detector, whose delay would keep the backlog alive.
 */
public final class WaitReporter implements ConflictListener {
  /** At this interval even an empty report tells the detector that the conflicts still exist. */
  static final long REFRESH_INTERVAL_MS = 50;

  /** Complete reports repair the loss of others, at an interval that grows with their size. */
  private static final long COMPLETE_REPORT_MS_PER_CONFLICT = 20;

  private static final long NO_TERM = -1;

  private final EventLoop loop;
  private final ShardId participant;
  private final ShardRouter router;

  /** No two conflicts are equal, because an attempt waits for one key at a time. */
  private final Map<Conflict, Long> numbersByConflict = new LinkedHashMap<>();

  private long nextNumber;
  private long reportTimeMs;
  private long completeReportTimeMs;
  private long detectorTerm = NO_TERM;

  public WaitReporter(EventLoop loop, ShardId participant, ShardRouter router) {
    this.loop = loop;
    this.participant = participant;
    this.router = router;
  }

  @Override
  public void onConflicts(List<Conflict> removed, List<Conflict> added) {
    boolean isRefreshDue =
        !numbersByConflict.isEmpty() && loop.nowMs() - reportTimeMs >= REFRESH_INTERVAL_MS;
    if (removed.isEmpty() && added.isEmpty() && !isRefreshDue) {
      return;
    }
    List<Long> removedNumbers = new ArrayList<>(removed.size());
    removed.forEach(
        conflict -> removedNumbers.add(requireNonNull(numbersByConflict.remove(conflict))));
    WaitReport report =
        new WaitReport(participant, false, removedNumbers, assignNumbers(added), added);

    // The detector runs wherever its shard's coordinator does.
    int nodeId = router.getLeaderNodeId(Endpoint.COORDINATOR, DeadlockDetector.SHARD);
    if (nodeId == ShardRouter.NO_LEADER) {
      detectorTerm = NO_TERM;
      return;
    }
    long term = router.getLeaderTerm(Endpoint.COORDINATOR, DeadlockDetector.SHARD);
    reportTimeMs = loop.nowMs();
    if (term != detectorTerm
        || reportTimeMs - completeReportTimeMs
            >= COMPLETE_REPORT_MS_PER_CONFLICT * numbersByConflict.size()) {
      detectorTerm = term;
      completeReportTimeMs = reportTimeMs;
      List<Conflict> all = List.copyOf(numbersByConflict.keySet());
      report = new WaitReport(participant, true, List.of(), assignNumbers(all), all);
    }
    loop.send(nodeId, Endpoint.DEADLOCK_DETECTOR.getAddress(DeadlockDetector.SHARD), report);
  }

  /** Returns the number of the first of {@code conflicts}. */
  private long assignNumbers(List<Conflict> conflicts) {
    long firstNumber = nextNumber;
    conflicts.forEach(conflict -> numbersByConflict.put(conflict, nextNumber++));
    return firstNumber;
  }
}
