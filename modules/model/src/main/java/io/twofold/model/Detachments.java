package io.twofold.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The effects of schema changes on {@link Catalog#detachments}. */
final class Detachments {
  private static final int MIN_KEPT_DEFINITION_COUNT = 16;

  private Detachments() {}

  /** An attachment or a drop cancels a running detachment. */
  static Catalog applyChange(Catalog catalog, SchemaChange change) {
    if (change instanceof SchemaChange.DetachTable detach) {
      catalog.imports().requireUnlocked(StoreName.ofTable(detach.name()));
      return startDetachment(catalog, catalog.getTable(detach.name()).id(), true);
    }
    if (change instanceof SchemaChange.DetachTables detach) {
      // Equal start versions make the tables finish together.
      Catalog started = catalog;
      for (String name : detach.names()) {
        started =
            applyChange(started, new SchemaChange.DetachTable(name)).withVersion(catalog.version());
      }
      return started.equals(catalog) ? catalog : started.withVersion(catalog.version() + 1);
    }
    if (change instanceof SchemaChange.DetachCollection detach) {
      catalog.imports().requireUnlocked(StoreName.ofCollection(detach.name()));
      return startDetachment(catalog, catalog.getCollection(detach.name()).id(), false);
    }
    if (change instanceof SchemaChange.ColumnChange alter
        && catalog.findDetachment(catalog.getTable(alter.table()).id()).isPresent()) {
      throw TwofoldException.unavailable("table " + alter.table() + " is being detached");
    }
    Catalog changed =
        change instanceof SchemaChange.DropTable drop
            ? IndexChanges.dropTable(catalog, drop)
            : catalog.applyDefinition(change);
    Set<Integer> unaffectedIds = new HashSet<>();
    changed.tables().values().forEach(table -> unaffectedIds.add(table.id()));
    changed.collections().values().forEach(collection -> unaffectedIds.add(collection.id()));
    if (change instanceof SchemaChange.AttachTable attach) {
      unaffectedIds.remove(catalog.getTable(attach.name()).id());
    } else if (change instanceof SchemaChange.AttachCollection attach) {
      unaffectedIds.remove(catalog.getCollection(attach.name()).id());
    }
    List<Catalog.Detachment> detachments = new ArrayList<>(catalog.detachments());
    return detachments.removeIf(
            each -> !each.isFinished() && !unaffectedIds.contains(each.storeId()))
        ? changed.withDetachments(catalog.version() + 1, detachments)
        : changed;
  }

  static Catalog finishDetachment(Catalog catalog, int storeId, List<Long> minFences) {
    SchemaChange drop =
        Stream.<SchemaChange>concat(
                catalog.tables().values().stream()
                    .filter(table -> table.id() == storeId)
                    .map(table -> new SchemaChange.DropTable(table.schema().name())),
                catalog.collections().values().stream()
                    .filter(collection -> collection.id() == storeId)
                    .map(collection -> new SchemaChange.DropCollection(collection.name())))
            .findAny()
            .orElseThrow();
    List<Catalog.Detachment> detachments = new ArrayList<>(catalog.detachments());
    Catalog.Detachment running = catalog.findDetachment(storeId).orElseThrow();
    int runningIndex = detachments.indexOf(running);
    detachments.remove(runningIndex);
    detachments.add(
        running.toFinished(
            drop instanceof SchemaChange.DropTable table ? catalog.getTable(table.name()) : null,
            minFences));
    if (running.isTable()) {
      evictDefinitions(detachments, runningIndex);
    }
    return catalog.applyDefinition(drop).withDetachments(catalog.version() + 1, detachments);
  }

  /**
   * Evicts only among the first {@code count} entries, which had finished when the detachment that
   * is finishing began. A replay needs a database with that start (R50), which has their rows.
   */
  private static void evictDefinitions(List<Catalog.Detachment> detachments, int count) {
    long definitionCount = detachments.stream().filter(each -> each.table() != null).count();
    for (int index = 0; index < count && definitionCount > MIN_KEPT_DEFINITION_COUNT; index++) {
      Catalog.Detachment detachment = detachments.get(index);
      if (detachment.table() != null) {
        detachments.set(index, detachment.toFinished(null, detachment.minFences()));
        definitionCount--;
      }
    }
  }

  private static Catalog startDetachment(Catalog catalog, int storeId, boolean isTable) {
    if (catalog.findDetachment(storeId).isPresent()) {
      return catalog;
    }
    List<Catalog.Detachment> detachments = new ArrayList<>(catalog.detachments());
    detachments.add(
        new Catalog.Detachment(storeId, isTable, catalog.version() + 1, false, null, List.of()));
    return catalog.withDetachments(catalog.version() + 1, detachments);
  }
}
