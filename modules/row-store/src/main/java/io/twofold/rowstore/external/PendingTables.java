package io.twofold.rowstore.external;

import io.twofold.model.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The tables that one leadership has not yet found as its catalog defines them, in a database with
 * an intact fence. At the start of a term that is every table. Requests for such a table wait, and
 * are refused once it has been pending for {@link #WAIT_TIMEOUT_MS}.
 */
final class PendingTables {
  private static final int WAIT_TIMEOUT_MS = 2_000;

  private final DatabaseLink link;
  private final Map<Integer, PendingTable> tablesById = new TreeMap<>();
  private Catalog catalog = Catalog.EMPTY;

  private record PendingTable(long deadlineMs, List<Runnable> waiters) {}

  PendingTables(DatabaseLink link) {
    this.link = link;
  }

  boolean isPending(int tableId) {
    addChangedTables();
    return !tablesById.isEmpty() && tablesById.containsKey(tableId);
  }

  /** Returns whether requests for some table would still wait. */
  boolean hasUnexpiredWait() {
    addChangedTables();
    return tablesById.values().stream().anyMatch(table -> !isExpired(table));
  }

  /** Returns false if the wait for a pending table has expired, and otherwise keeps the waiter. */
  boolean addWaiter(int tableId, Runnable waiter) {
    PendingTable table = tablesById.get(tableId);
    return table != null && !isExpired(table) && table.waiters().add(waiter);
  }

  /** Accepts the result of an inspection, unless the catalog has changed since it began. */
  void onInspection(long catalogVersion, Set<Integer> pendingTableIds) {
    addChangedTables();
    if (catalogVersion != catalog.version()) {
      return;
    }
    tablesById.forEach(
        (tableId, table) -> {
          if (!pendingTableIds.contains(tableId)) {
            resumeWaiters(table);
          }
        });
    tablesById.keySet().retainAll(pendingTableIds);
    pendingTableIds.forEach(this::addTable);
  }

  void resumeExpiredWaiters() {
    tablesById.values().stream().filter(this::isExpired).forEach(this::resumeWaiters);
  }

  /** Returns the description of a table whose wait has expired. */
  Optional<String> findProblem() {
    return tablesById.entrySet().stream()
        .filter(entry -> isExpired(entry.getValue()))
        .findFirst()
        .map(entry -> describeProblem(entry.getKey()));
  }

  String describeProblem(int tableId) {
    CatalogApplier applier = link.workers().applier();
    String failure = applier.getTableFailures().get(tableId);
    if (failure != null) {
      return failure;
    }
    String subject =
        catalog.tables().values().stream()
            .filter(table -> table.id() == tableId)
            .map(table -> "table " + table.schema().name())
            .findAny()
            .orElse("a dropped table");
    return "a change of %s is pending: %s"
        .formatted(
            subject,
            Objects.requireNonNullElse(applier.getCallFailure(), "its DDL has not completed"));
  }

  private void addChangedTables() {
    Catalog current = link.getCatalog();
    if (current.version() != catalog.version()) {
      current.tables().values().stream()
          .filter(table -> !table.equals(catalog.tables().get(table.schema().name())))
          .forEach(table -> addTable(table.id()));
      catalog = current;
    }
  }

  private void addTable(int tableId) {
    tablesById.computeIfAbsent(
        tableId, _ -> new PendingTable(link.loop().nowMs() + WAIT_TIMEOUT_MS, new ArrayList<>()));
  }

  private boolean isExpired(PendingTable table) {
    return link.loop().nowMs() >= table.deadlineMs();
  }

  private void resumeWaiters(PendingTable table) {
    table.waiters().forEach(link.loop()::execute);
    table.waiters().clear();
  }
}
