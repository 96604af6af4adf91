package io.twofold.postgres;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.postgres.RecordedCatalog.StoredTable;
import io.twofold.postgres.RecordedCatalog.TableChange;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Runs the DDL of a change that is not in the catalog yet, to find out whether it can succeed. */
final class ChangeDryRun {
  private final ClusterTables tables;
  private final SqlSession session;
  private final String foundingId;

  ChangeDryRun(ClusterTables tables) {
    this.tables = tables;
    this.session = tables.session();
    this.foundingId = tables.foundingId();
  }

  /**
   * Dry-runs a change, which the caller rolls back. It skips the pending changes of other tables,
   * and those of a table that it drops. Returns whether the change has DDL.
   */
  boolean checkCatalog(Catalog current, Catalog next) throws SQLException {
    tables.recordVersion(tables.requireNoNewerCatalog(current), current);
    Predicate<String> isAffected =
        name -> !Objects.equals(current.tables().get(name), next.tables().get(name));
    boolean hasDdl = applyChanges(current, isAffected.and(next.tables()::containsKey));
    Set<String> knownViolations = new HashSet<>();
    for (Catalog.Table table : current.tables().values()) {
      String name = table.schema().name();
      Catalog.Table changed = next.tables().get(name);
      if (changed == null) {
        requireRemovable(table.id(), next.isDetached(table.id()));
      } else if (!changed.equals(table)) {
        if (!tables.isUnchanged(table.id(), name)) {
          throw TwofoldException.invalid(
              ErrorCode.MALFORMED, TableMonitor.describeForeignChange(name));
        }
        requireRevertible(table, changed, next);
        UniqueIndexTypes.requireCanonicalText(tables, table, changed);
        knownViolations.addAll(tables.inspect(name).listFlushViolations(table.schema()));
      }
    }
    for (Catalog.Table table : next.tables().values()) {
      String name = table.schema().name();
      // Only an attachment, which also alters its new table, may adopt existing rows.
      if (!current.tables().containsKey(name)
          && table.alteredVersion() == 0
          && !tables.isRecorded(name)
          && tables.hasRelation(name)
          && tables.isOwner(name)) {
        throw tables.createExistsError(name);
      }
    }
    hasDdl |= applyChanges(next, isAffected);
    for (Catalog.Table table : next.tables().values()) {
      String name = table.schema().name();
      if (!table.equals(current.tables().get(name))) {
        List<String> violations = tables.inspect(name).listFlushViolations(table.schema());
        if (!knownViolations.containsAll(violations)) {
          throw TwofoldException.invalid(
              ErrorCode.MALFORMED, TableInspector.describeFlushViolations(name, violations));
        }
      }
    }
    return hasDdl;
  }

  /** Returns whether there was a change. */
  private boolean applyChanges(Catalog catalog, Predicate<String> nameFilter) throws SQLException {
    boolean hasDdl = false;
    for (TableChange change : tables.queryRecords().listChanges(catalog)) {
      if (nameFilter.test(change.name())) {
        StoredTable stored = change.stored();
        if (stored != null) {
          ViewExclusion.requireNoViews(session, foundingId);
          // The replacement of an outdated guard does not wait for readers.
          if (!stored.hasOutdatedGuard()) {
            TableLockHolders.awaitRelease(session, foundingId, stored);
          }
        }
        hasDdl = true;
        new TableChanges(tables).applyChange(change);
      }
    }
    return hasDdl;
  }

  /**
   * The recorded DDL names columns, and holds only while Twofold enforces each constraint (R174).
   */
  private void requireRevertible(Catalog.Table table, Catalog.Table changed, Catalog next)
      throws SQLException {
    List<String> oldNames = TableDefinition.listColumnNames(table);
    boolean keepsColumns =
        TableDefinition.listColumnNames(changed).subList(0, oldNames.size()).equals(oldNames);
    for (Alteration alteration : tables.getAlterations().listAlterations(table.schema().name())) {
      boolean dropsIndex =
          next.tables().containsKey(alteration.otherTable())
              && hasIndex(table, alteration.indexName())
              && !hasIndex(changed, alteration.indexName());
      if (!keepsColumns || dropsIndex) {
        throw TwofoldException.invalid(
            ErrorCode.MALFORMED,
            "the detachment of table %s must restore %s, so detach the table for this change"
                .formatted(table.schema().name(), alteration.subject()));
      }
    }
  }

  private static boolean hasIndex(Catalog.Table table, String name) {
    return table.indexes().definitions().stream().anyMatch(index -> index.name().equals(name));
  }

  /** A table without its guard may be in use by its owner, so only a detachment removes it. */
  private void requireRemovable(int tableId, boolean isDetachment) throws SQLException {
    TableChanges changes = new TableChanges(tables);
    for (StoredTable table : tables.queryRecords().tables()) {
      if (table.id() != tableId) {
        continue;
      }
      if (isDetachment) {
        String relation = changes.findRelation(table);
        if (relation != null) {
          new TableSequences(session, relation).requirePrivileges();
          changes.requireOriginalNames(relation, table.name());
        }
      } else if (tables.hasRelation(table.name())
          && !tables.isNameOfOtherTable(table)
          && !changes.isDeletable(table)) {
        throw TwofoldException.invalid(
            ErrorCode.MALFORMED,
            ("cannot drop table %1$s: its trigger twofold_guard was removed, so other programs may use it;"
                    + " 'table detach %1$s' removes it from Twofold and keeps its rows, and DROP TABLE then deletes it")
                .formatted(table.name()));
      }
    }
  }
}
