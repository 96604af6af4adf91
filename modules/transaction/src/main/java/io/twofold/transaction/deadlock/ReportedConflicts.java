package io.twofold.transaction.deadlock;

import io.twofold.model.ShardId;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.lock.Conflict;
import io.twofold.transaction.lock.Contender;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The conflicts of all participants, as their reports describe them. One that exceeds the limit is
 * ignored until a complete report repeats it, so a cycle through it may end by a timeout.
 */
final class ReportedConflicts {
  /** A participant with many conflicts is slow, so each adds a millisecond. */
  private static final long MIN_LIFETIME_MS = 3 * WaitReporter.REFRESH_INTERVAL_MS;

  private static final class Source {
    final Map<Long, Entry> entriesByNumber = new LinkedHashMap<>();
    int contenderCount;
    long expiryMs;
  }

  private static final class Entry {
    final Source source;
    final Conflict conflict;

    Entry(Source source, Conflict conflict) {
      this.source = source;
      this.conflict = conflict;
    }
  }

  private final Map<ShardId, Source> sources = new LinkedHashMap<>();
  private final Map<AttemptId, List<Entry>> entriesByWaiter = new HashMap<>();
  private final Map<AttemptId, List<Entry>> entriesByHolder = new HashMap<>();
  private Set<Entry> newEntries = new LinkedHashSet<>();

  private final int maxSharedContenderCount;
  private final int reservedContenderCount;
  private int contenderCount;

  /**
   * Half of {@code maxContenderCount} is reserved in equal parts, so that one participant's backlog
   * does not hide the deadlocks of the others.
   */
  ReportedConflicts(int maxContenderCount, int participantCount) {
    maxSharedContenderCount = maxContenderCount / 2;
    reservedContenderCount = maxContenderCount / 2 / participantCount;
  }

  void applyReport(WaitReport report, long nowMs) {
    Source source = sources.computeIfAbsent(report.participant(), _ -> new Source());
    if (report.isComplete()) {
      clearSource(source);
    }
    report.removedNumbers().forEach(number -> removeEntry(source.entriesByNumber.remove(number)));
    if (contenderCount + Conflict.countContenders(report.addedConflicts())
        > maxSharedContenderCount) {
      // A participant may only be late, so its conflicts stay while there is room for them.
      sources.values().stream()
          .filter(other -> !other.equals(source) && nowMs > other.expiryMs)
          .forEach(this::clearSource);
    }
    long number = report.firstNumber();
    for (Conflict conflict : report.addedConflicts()) {
      removeEntry(source.entriesByNumber.remove(number));
      addIfWithinLimit(source, number++, conflict);
    }
    source.expiryMs = nowMs + MIN_LIFETIME_MS + source.entriesByNumber.size();
  }

  /** Returns the conflicts of the participants that have reported lately. */
  List<Conflict> listConflicts(long nowMs) {
    List<Entry> entries = new ArrayList<>();
    sources.values().forEach(source -> entries.addAll(source.entriesByNumber.values()));
    return listCurrentConflicts(entries, nowMs);
  }

  /**
   * Returns the conflicts that can be in a cycle with one that was added since the last call, and
   * those by which the attempts in them are {@linkplain WaitForGraph penalized}.
   */
  List<Conflict> takeAffectedConflicts(long nowMs) {
    Set<Entry> affected = newEntries;
    newEntries = new LinkedHashSet<>();
    Set<AttemptId> waitingHolders = new LinkedHashSet<>();
    for (List<Entry> unvisited = new ArrayList<>(affected); !unvisited.isEmpty(); ) {
      for (Contender holder : unvisited.removeLast().conflict.holders()) {
        List<Entry> awaited = entriesByWaiter.get(holder.attempt());
        if (awaited != null && waitingHolders.add(holder.attempt())) {
          awaited.stream().filter(affected::add).forEach(unvisited::add);
        }
      }
    }
    waitingHolders.forEach(id -> affected.addAll(entriesByHolder.getOrDefault(id, List.of())));
    return waitingHolders.isEmpty() ? List.of() : listCurrentConflicts(affected, nowMs);
  }

  private static List<Conflict> listCurrentConflicts(Iterable<Entry> entries, long nowMs) {
    List<Conflict> conflicts = new ArrayList<>();
    for (Entry entry : entries) {
      if (nowMs <= entry.source.expiryMs) {
        conflicts.add(entry.conflict);
      }
    }
    return conflicts;
  }

  private void addIfWithinLimit(Source source, long number, Conflict conflict) {
    int addedCount = conflict.countContenders();
    if (contenderCount + addedCount > maxSharedContenderCount
        && source.contenderCount + addedCount > reservedContenderCount) {
      return;
    }
    contenderCount += addedCount;
    source.contenderCount += addedCount;
    Entry entry = new Entry(source, conflict);
    source.entriesByNumber.put(number, entry);
    addToIndex(entriesByWaiter, conflict.waiters(), entry);
    addToIndex(entriesByHolder, conflict.holders(), entry);
    newEntries.add(entry);
  }

  private void clearSource(Source source) {
    source.entriesByNumber.values().forEach(this::removeEntry);
    source.entriesByNumber.clear();
  }

  private void removeEntry(@Nullable Entry entry) {
    if (entry != null) {
      contenderCount -= entry.conflict.countContenders();
      entry.source.contenderCount -= entry.conflict.countContenders();
      newEntries.remove(entry);
      removeFromIndex(entriesByWaiter, entry.conflict.waiters(), entry);
      removeFromIndex(entriesByHolder, entry.conflict.holders(), entry);
    }
  }

  private static void addToIndex(
      Map<AttemptId, List<Entry>> index, List<Contender> contenders, Entry entry) {
    for (Contender contender : contenders) {
      index.computeIfAbsent(contender.attempt(), _ -> new ArrayList<>(1)).add(entry);
    }
  }

  private static void removeFromIndex(
      Map<AttemptId, List<Entry>> index, List<Contender> contenders, Entry entry) {
    for (Contender contender : contenders) {
      index.computeIfPresent(
          contender.attempt(),
          (_, entries) -> entries.remove(entry) && entries.isEmpty() ? null : entries);
    }
  }
}
