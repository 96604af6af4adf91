package io.twofold.topology.identity;

import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Compares the reported logs of the coordinator shards with their recorded positions, for {@link
 * DependencySurvey}. A log that was requested before a position arrived cannot refute it.
 */
final class CoordinatorAudit {
  /**
   * The result for one shard.
   *
   * @param hasUnconfirmed whether a majority has reported, and no log reaches some position
   * @param awaited those positions, if a majority is about to report newer logs
   */
  record Result(boolean lacksCommit, boolean hasUnconfirmed, List<LogPosition> awaited) {}

  private record Report(long requestTimeMs, List<CoordinatorLog> logs) {}

  private final int timeoutMs;
  private final IntPredicate isReachable;
  private final Map<Integer, Report> reportsByNodeId = new TreeMap<>();

  /** When each unconfirmed position was first compared. */
  private final Map<ShardId, Map<LogPosition, Long>> arrivalTimesMs = new HashMap<>();

  /** Newer logs are awaited for {@code timeoutMs}, and only from reachable nodes. */
  CoordinatorAudit(int timeoutMs, IntPredicate isReachable) {
    this.timeoutMs = timeoutMs;
    this.isReachable = isReachable;
  }

  void addReport(int nodeId, long requestTimeMs, List<CoordinatorLog> logs) {
    reportsByNodeId.merge(
        nodeId,
        new Report(requestTimeMs, logs),
        (known, added) -> added.requestTimeMs > known.requestTimeMs ? added : known);
  }

  Result comparePositions(
      ShardId shard, List<Integer> voters, List<LogPosition> positions, long nowMs) {
    List<CoordinatorLog> logs =
        reportsByNodeId.values().stream()
            .flatMap(report -> report.logs.stream())
            .filter(log -> log.shard().equals(shard))
            .toList();
    Map<LogPosition, Long> previousTimesMs = arrivalTimesMs.getOrDefault(shard, Map.of());
    Map<LogPosition, Long> timesMs = new HashMap<>();
    if (hasMajorityReportedAfter(shard, voters, Long.MIN_VALUE)) {
      positions.stream()
          .filter(position -> logs.stream().noneMatch(log -> log.last().reaches(position)))
          .forEach(
              position -> timesMs.put(position, previousTimesMs.getOrDefault(position, nowMs)));
    }
    arrivalTimesMs.put(shard, timesMs);
    boolean lacksCommit =
        logs.stream().anyMatch(log -> positions.stream().anyMatch(log.gaps()::contains))
            || timesMs.values().stream()
                .anyMatch(timeMs -> hasMajorityReportedAfter(shard, voters, timeMs));
    boolean canReport = DependencySurvey.hasMajority(voters, isReachable);
    return new Result(
        lacksCommit,
        !timesMs.isEmpty(),
        timesMs.entrySet().stream()
            .filter(entry -> canReport && nowMs - entry.getValue() < timeoutMs)
            .map(Map.Entry::getKey)
            .toList());
  }

  private boolean hasMajorityReportedAfter(ShardId shard, List<Integer> voters, long timeMs) {
    return DependencySurvey.hasMajority(
        voters,
        nodeId -> {
          Report report = reportsByNodeId.get(nodeId);
          return report != null
              && report.requestTimeMs > timeMs
              && report.logs.stream().anyMatch(log -> log.shard().equals(shard));
        });
  }
}
