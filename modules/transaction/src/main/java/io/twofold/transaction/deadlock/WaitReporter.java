package io.twofold.transaction.deadlock;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.lock.Conflict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends the changes in a lock table's conflicts to the {@link DeadlockDetector}. Repeating all of a
 * backlog's conflicts would saturate the detector, whose delay would keep the backlog alive.
 */
public final class WaitReporter {
  /** At this interval even an empty report tells the detector that the conflicts still exist. */
  static final long REFRESH_INTERVAL_MS = 50;

  /** Complete reports repair the loss of others, at an interval that grows with their size. */
  private static final long COMPLETE_REPORT_MS_PER_CONFLICT = 5;

  private final EventLoop loop;
  private final ShardId participant;
  private final ShardRouter router;
  private List<Conflict> reportedConflicts = List.of();
  private Map<Conflict, Long> reportedNumbers = new LinkedHashMap<>();
  private long nextNumber;
  private long reportTimeMs;
  private long completeReportTimeMs;
  private long detectorTerm;

  public WaitReporter(EventLoop loop, ShardId participant, ShardRouter router) {
    this.loop = loop;
    this.participant = participant;
    this.router = router;
  }

  public void onConflicts(List<Conflict> conflicts) {
    // The detector runs wherever its shard's coordinator does.
    int nodeId = router.getLeaderNodeId(Endpoint.COORDINATOR, DeadlockDetector.SHARD);
    boolean isRefreshDue =
        !conflicts.isEmpty() && loop.nowMs() - reportTimeMs >= REFRESH_INTERVAL_MS;
    if (nodeId != ShardRouter.NO_LEADER && (isRefreshDue || !conflicts.equals(reportedConflicts))) {
      reportedConflicts = conflicts;
      reportTimeMs = loop.nowMs();
      loop.send(
          nodeId,
          Endpoint.DEADLOCK_DETECTOR.getAddress(DeadlockDetector.SHARD),
          createReport(conflicts));
    }
  }

  private WaitReport createReport(List<Conflict> conflicts) {
    long term = router.getLeaderTerm(Endpoint.COORDINATOR, DeadlockDetector.SHARD);
    if (term != detectorTerm
        || loop.nowMs() - completeReportTimeMs
            >= COMPLETE_REPORT_MS_PER_CONFLICT * conflicts.size()) {
      detectorTerm = term;
      completeReportTimeMs = loop.nowMs();
      reportedNumbers.clear();
    }
    boolean isComplete = reportedNumbers.isEmpty();
    long firstNumber = nextNumber;
    List<Conflict> addedConflicts = new ArrayList<>();
    Map<Conflict, Long> numbers = LinkedHashMap.newLinkedHashMap(conflicts.size());
    for (Conflict conflict : conflicts) {
      numbers.computeIfAbsent(
          conflict,
          _ -> {
            Long number = reportedNumbers.remove(conflict);
            if (number != null) {
              return number;
            }
            addedConflicts.add(conflict);
            return nextNumber++;
          });
    }
    List<Long> removedNumbers = List.copyOf(reportedNumbers.values());
    reportedNumbers = numbers;
    return new WaitReport(participant, isComplete, removedNumbers, firstNumber, addedConflicts);
  }
}
