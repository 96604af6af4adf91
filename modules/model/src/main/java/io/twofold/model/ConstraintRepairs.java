package io.twofold.model;

import io.twofold.model.TableIndexes.Index;
import io.twofold.model.TableIndexes.Phase;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Keeps constraints true when a table or collection gets records that Twofold has not checked, or a
 * foreign key gets another parent (R168). {@code canRevalidate} tells whether the cluster version
 * has {@link Phase#REVALIDATING}.
 */
public final class ConstraintRepairs {
  private ConstraintRepairs() {}

  /**
   * Completes {@code after}, which a change has made of {@code before}, without another version.
   *
   * @throws TwofoldException INVALID if a new table does not fit a foreign key that names it
   */
  public static Catalog completeChange(Catalog before, Catalog after, boolean canRevalidate) {
    if (after.version() == before.version()) {
      return after;
    }
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(after.tables());
    for (Catalog.Table table : after.tables().values()) {
      for (Index index : table.indexes().definitions()) {
        String parent = index.parentTable();
        if (parent != null && tables.containsKey(parent) && !before.tables().containsKey(parent)) {
          linkParent(tables, table, index, after.version());
        }
      }
    }
    Catalog linked = after.withTables(after.version(), tables);
    return canRevalidate ? markAttached(before, linked) : linked;
  }

  /**
   * Returns the next version, or {@code catalog} if each parent lists exactly its children. Release
   * 0.6.0 did not link a parent that returned, and a restore keeps the names of detached children.
   */
  public static Catalog repairLinks(Catalog catalog, boolean canRevalidate) {
    long newVersion = catalog.version() + 1;
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(catalog.tables());
    boolean mayHaveDetachedChild =
        catalog.detachments().stream().anyMatch(Catalog.Detachment::isTable);
    for (Catalog.Table table : catalog.tables().values()) {
      String name = table.schema().name();
      for (String child : table.indexes().childTables()) {
        if (!mayHaveDetachedChild && !tables.containsKey(child)) {
          tables.computeIfPresent(
              name,
              (key, parent) -> parent.withIndexes(parent.indexes().withChildTable(child, false)));
        }
      }
      Predicate<Index> isUnlinked = index -> isUnlinked(catalog, name, index);
      for (Index index : table.indexes().definitions()) {
        if (isUnlinked.test(index) && fitsParent(catalog, table, index)) {
          linkParent(tables, table, index, newVersion);
        }
      }
      if (canRevalidate) {
        tables.computeIfPresent(
            name, (key, child) -> child.withIndexes(markConstraints(child.indexes(), isUnlinked)));
      }
    }
    return tables.equals(catalog.tables()) ? catalog : catalog.withTables(newVersion, tables);
  }

  /**
   * Returns the next version, in which the constraints are pending whose records may have been
   * accepted while nothing could revalidate them, or {@code catalog} if it has none.
   */
  public static Catalog markEarlierAcceptances(Catalog catalog) {
    long newVersion = catalog.version() + 1;
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(catalog.tables());
    tables.replaceAll(
        (name, table) ->
            table.withIndexes(
                markConstraints(
                    table.indexes(),
                    index -> {
                      Catalog.Table parent = catalog.tables().get(index.parentTable());
                      return (table.attachedVersion() > 0 && mayHaveRenewed(table.indexes()))
                          || (parent != null
                              && (parent.attachedVersion() > 0 || table.attachedVersion() > 0));
                    })));
    Catalog marked =
        tables.equals(catalog.tables()) ? catalog : catalog.withTables(newVersion, tables);
    for (Catalog.DocumentCollection collection : catalog.collections().values()) {
      TableIndexes indexes =
          markConstraints(collection.indexes(), index -> mayHaveRenewed(collection.indexes()));
      if (!indexes.equals(collection.indexes())) {
        marked = marked.withCollection(newVersion, collection.withIndexes(indexes));
      }
    }
    return marked;
  }

  /** An acceptance gives every index a new id, so the first id is then unused. */
  private static boolean mayHaveRenewed(TableIndexes indexes) {
    return indexes.definitions().stream()
        .noneMatch(index -> index.id() == TableIndexes.NONE.nextId());
  }

  /**
   * Returns whether an enforced foreign key of {@code table} has a parent that does not list it.
   */
  public static boolean isUnlinked(Catalog catalog, String table, Index index) {
    Catalog.Table parent = catalog.tables().get(index.parentTable());
    return parent != null
        && index.phase() != Phase.BUILDING
        && !parent.indexes().childTables().contains(table);
  }

  /**
   * Returns what changes whenever the parent of {@code index} gets rows that Twofold has not
   * written. It is empty without a parent.
   */
  public static List<Long> identifyParentRows(Catalog catalog, Index index) {
    Catalog.Table parent = catalog.tables().get(index.parentTable());
    return parent == null ? List.of() : List.of((long) parent.id(), parent.attachedVersion());
  }

  /** An attachment of a table or collection gives its indexes new ids. */
  private static Catalog markAttached(Catalog before, Catalog after) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(after.tables());
    tables.replaceAll(
        (name, table) -> {
          Catalog.Table old = before.tables().get(name);
          // PostgreSQL has validated a new table's foreign key only if its parent was unmanaged
          // too.
          return old == null
              ? table.withIndexes(
                  markConstraints(
                      table.indexes(), index -> before.tables().containsKey(index.parentTable())))
              : table.withIndexes(
                  markConstraints(
                      table.indexes(),
                      index ->
                          isRenewed(old.indexes(), index)
                              || (old.indexes().definitions().contains(index)
                                  && after.tables().containsKey(index.parentTable())
                                  && !identifyParentRows(before, index)
                                      .equals(identifyParentRows(after, index)))));
        });
    Catalog marked = after.withTables(after.version(), tables);
    for (Catalog.DocumentCollection collection : after.collections().values()) {
      Catalog.DocumentCollection old = before.collections().get(collection.name());
      TableIndexes indexes =
          markConstraints(
              collection.indexes(), index -> old != null && isRenewed(old.indexes(), index));
      if (!indexes.equals(collection.indexes())) {
        marked = marked.withCollection(after.version(), collection.withIndexes(indexes));
      }
    }
    return marked;
  }

  private static boolean isRenewed(TableIndexes oldIndexes, Index index) {
    return oldIndexes.findIndex(index.name()).filter(old -> old.id() != index.id()).isPresent();
  }

  private static TableIndexes markConstraints(TableIndexes indexes, Predicate<Index> isAffected) {
    TableIndexes marked = indexes;
    for (Index index : indexes.definitions()) {
      if (index.isConstraint() && index.phase() == Phase.VALID && isAffected.test(index)) {
        marked = marked.replaceIndex(index, index.withPhase(Phase.REVALIDATING));
      }
    }
    return marked;
  }

  private static boolean fitsParent(Catalog catalog, Catalog.Table child, Index index) {
    try {
      linkParent(new LinkedHashMap<>(catalog.tables()), child, index, 0);
      return true;
    } catch (TwofoldException e) {
      return false;
    }
  }

  /** The link alters the parent, which ends the deletions that ask for no probe (R164). */
  private static void linkParent(
      Map<String, Catalog.Table> tables, Catalog.Table child, Index index, long newVersion) {
    String childName = child.schema().name();
    Catalog.Table parent = Objects.requireNonNull(tables.get(index.parentTable()));
    IndexChanges.requireKeyTypes(child.schema(), index.toAddition(childName), parent.schema());
    if (index.phase() != Phase.BUILDING) {
      tables.put(
          parent.schema().name(),
          parent
              .withIndexes(parent.indexes().withChildTable(childName, true))
              .withAlteredVersion(newVersion));
    }
  }
}
