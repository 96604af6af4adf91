package io.twofold.transaction.deadlock;

import io.twofold.model.ShardId;
import io.twofold.transaction.lock.Conflict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The conflicts of all participants, as their reports describe them. */
final class ReportedConflicts {
  /** A participant reports more rarely as its conflicts grow, so each adds a millisecond. */
  private static final long MIN_LIFETIME_MS = 3 * WaitReporter.REFRESH_INTERVAL_MS;

  private static final class Source {
    final Map<Long, Conflict> conflictsByNumber = new LinkedHashMap<>();
    long expiryMs;
  }

  private final Map<ShardId, Source> sources = new LinkedHashMap<>();

  void applyReport(WaitReport report, long nowMs) {
    if (report.isComplete()) {
      sources.remove(report.participant());
    }
    Source source = sources.computeIfAbsent(report.participant(), _ -> new Source());
    report.removedNumbers().forEach(source.conflictsByNumber::remove);
    long number = report.firstNumber();
    for (Conflict conflict : report.addedConflicts()) {
      source.conflictsByNumber.put(number++, conflict);
    }
    source.expiryMs = nowMs + MIN_LIFETIME_MS + source.conflictsByNumber.size();
  }

  /** Returns the conflicts of the participants that have reported lately. */
  List<Conflict> listConflicts(long nowMs) {
    List<Conflict> conflicts = new ArrayList<>();
    for (Source source : sources.values()) {
      if (nowMs <= source.expiryMs) {
        conflicts.addAll(source.conflictsByNumber.values());
      }
    }
    return conflicts;
  }
}
