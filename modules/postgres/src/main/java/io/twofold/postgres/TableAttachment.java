package io.twofold.postgres;

import static io.twofold.postgres.SqlSession.quoteName;
import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.postgres.RecordedCatalog.StoredTable;
import io.twofold.runtime.Feature;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks and guards existing tables, before a catalog records their attachment. */
final class TableAttachment {
  /** A label in {@link TableGuard#COLUMN_SIGNATURE}. */
  private static final Pattern LABEL = Pattern.compile("(?:'[^']*')+");

  private final ClusterTables tables;
  private final SqlSession session;
  private final String foundingId;

  TableAttachment(ClusterTables tables) {
    this.tables = tables;
    this.session = tables.session();
    this.foundingId = tables.foundingId();
  }

  /** Returns the names of the schema's tables, except those of extensions and of other clusters. */
  List<String> listTableNames() throws SQLException {
    return session.queryStrings(
        """
        SELECT relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname = ? AND relkind IN ('r', 'p') AND NOT relispartition
          AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
          AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'twofold_guard' AND tgargs <> ?)
        ORDER BY relname
        """,
        tables.schemaName(),
        TableGuard.encodeArguments(foundingId));
  }

  /** Guards an existing table, which the catalog that lists its schema then adopts. */
  TableSchema attachTable(String name, int clusterVersion) throws SQLException {
    AttachmentPlanner planner = new AttachmentPlanner(tables, List.of(name));
    tables.requireAttachable(name);
    GroupPlan plan = planner.planGroup(List.of(name));
    for (Alteration alteration : plan.getAlterations()) {
      plan.addRefusal(
          name,
          "%s needs %s, which 'table attach --alter' runs"
              .formatted(alteration.subject(), alteration.sql()));
    }
    plan.requireNoRefusal();
    if (tables.isOwner(name) && TableGuard.hasCheckedRows(session, tables.qualifyName(name))) {
      return tables.inspect(name).readSchema(clusterVersion);
    }
    ViewExclusion.requireNoChange(session, foundingId);
    return guardTable(name, clusterVersion);
  }

  /** Implements {@link io.twofold.rowstore.external.RowDatabase#alterAndAttachTables}. */
  List<SchemaChange> alterAndAttachTables(List<String> names, int clusterVersion)
      throws SQLException {
    ViewExclusion.requireNoChange(session, foundingId);
    GroupPlan plan = new AttachmentPlanner(tables, names).planGroup(names);
    plan.requireNoRefusal();
    for (Alteration alteration : plan.getAlterations()) {
      tables.getAlterations().applyAlteration(tables, alteration);
    }
    List<SchemaChange> changes = new ArrayList<>();
    Map<String, TableSchema> schemas = new HashMap<>();
    for (String name : names) {
      TableSchema schema =
          guardTable(name, Math.max(clusterVersion, Feature.COLUMN_TYPES.getVersion()));
      for (SchemaChange.AddIndex index : plan.getIndexes()) {
        if (index.table().equals(name)) {
          tables
              .inspect(name)
              .requireIndexableRows(index.columns().stream().map(schema::getColumn).toList());
        }
      }
      schemas.put(name, schema);
      changes.add(new SchemaChange.CreateTable(schema));
      changes.add(new SchemaChange.AttachTable(name));
    }
    for (ForeignKey key : plan.getForeignKeys()) {
      requireNoOrphan(key, requireNonNull(schemas.get(key.parentTable())));
    }
    plan.getIndexes().forEach(index -> changes.add(new SchemaChange.AdoptIndex(index)));
    return changes;
  }

  /**
   * Twofold lists an adopted key as valid, and applies that of a partition to its whole table. A
   * key that PostgreSQL lists as validated can have orphans from a load with disabled triggers.
   */
  private void requireNoOrphan(ForeignKey key, TableSchema parent) throws SQLException {
    List<String> keyNames =
        Stream.concat(parent.partitionKey().stream(), parent.clusteringKey().stream()).toList();
    List<String> references = key.columns().stream().map(name -> "c." + quoteName(name)).toList();
    List<String> comparisons = new ArrayList<>();
    for (int position = 0; position < keyNames.size(); position++) {
      boolean isText = parent.getColumn(keyNames.get(position)).type() == ColumnType.STRING;
      comparisons.add(
          "p.%1$s%3$s = %2$s%3$s"
              .formatted(
                  quoteName(keyNames.get(position)),
                  references.get(position),
                  isText ? "::text COLLATE \"C\"" : ""));
    }
    // No index serves the cast of a char(n), so a nested loop would be quadratic.
    session.execute(
        "SET LOCAL enable_seqscan = on; SET LOCAL enable_hashjoin = on; SET LOCAL enable_nestloop = off");
    List<String> orphans =
        session.queryStrings(
            "SELECT left(ROW(%1$s)::text, 200) FROM %2$s c WHERE num_nulls(%1$s) = 0 AND NOT EXISTS (SELECT FROM %3$s p WHERE %4$s) LIMIT 1"
                .formatted(
                    String.join(", ", references),
                    tables.qualifyName(key.table()),
                    tables.qualifyName(key.parentTable()),
                    String.join(" AND ", comparisons)));
    session.execute("SET LOCAL enable_nestloop TO DEFAULT");
    if (!orphans.isEmpty()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "cannot attach table %s: %s is violated, since the value %s references no row of table %s; correct that row, or run %s"
              .formatted(
                  key.table(),
                  key.subject(),
                  orphans.getFirst(),
                  key.parentTable(),
                  key.formatDrop()));
    }
  }

  private TableSchema guardTable(String name, int clusterVersion) throws SQLException {
    TableGuard.install(session, tables.qualifyName(name), foundingId);
    TableInspector inspector = tables.inspect(name);
    TableSchema schema = inspector.readSchema(clusterVersion);
    inspector.requireRepresentableRows(schema);
    tables.define(new Catalog.Table(0, schema)).prepareAttachedTable();
    TableGuard.recordRowCheck(session, tables.qualifyName(name));
    return schema;
  }

  /** Implements {@link io.twofold.rowstore.external.RowDatabase#cancelAttachment}. */
  void cancelAttachment(String name) throws SQLException {
    if (!tables.isRelationRecorded(name)) {
      // Another attachment may have rehearsed the adoption of this guard.
      ViewExclusion.requireNoChange(session, foundingId);
      TableGuard.dropTriggers(session, tables.qualifyName(name), foundingId);
      tables.getAlterations().revertReleased(tables, name);
    }
  }

  boolean isTableChanged(Catalog.Table table) throws SQLException {
    String name = table.schema().name();
    return !tables.isOwner(name) || !tables.isUnchanged(table.id(), name);
  }

  /** Implements {@link io.twofold.rowstore.external.RowDatabase#findOutdatingChange}. */
  Optional<String> findOutdatingChange(Catalog.Table table) throws SQLException {
    if (hasRenamedLabels(table)) {
      return Optional.of(
          "an enum's label that was renamed; rename it back, and rename it again while nothing writes the table");
    }
    // With other columns than the recorded ones, only the acceptance lets the rows be flushed.
    boolean hasNewExpression =
        table.schema().columns().stream().anyMatch(column -> column.traits().isGenerated())
            && tables.hasRecord(
                table.id(),
                table.schema().name(),
                TableGuard.HAS_RECORDED_COLUMNS + " AND " + TableGuard.HAS_OTHER_DETAILS);
    return hasNewExpression
        ? Optional.of("the value of an earlier generation expression")
        : Optional.empty();
  }

  private boolean hasRenamedLabels(Catalog.Table table) throws SQLException {
    return session
        .query(
            "SELECT column_signature, (SELECT %s FROM to_regclass(?) relation) FROM twofold_internal.tables WHERE founding_id = ? AND table_id = ?"
                .formatted(TableGuard.COLUMN_SIGNATURE),
            row -> containsInOrder(listLabels(row.getString(2)), listLabels(row.getString(1))),
            tables.qualifyName(table.schema().name()),
            foundingId,
            table.id())
        .contains(false);
  }

  private static List<String> listLabels(@Nullable String columnSignature) {
    return columnSignature == null
        ? List.of()
        : LABEL.matcher(columnSignature).results().map(MatchResult::group).toList();
  }

  private static boolean containsInOrder(List<String> labels, List<String> expected) {
    int foundCount = 0;
    for (String label : labels) {
      if (foundCount < expected.size() && label.equals(expected.get(foundCount))) {
        foundCount++;
      }
    }
    return foundCount == expected.size();
  }

  /** Implements {@link io.twofold.rowstore.external.RowDatabase#reattachTable}. */
  long reattachTable(Catalog catalog, String name) throws SQLException {
    RecordedCatalog recorded = tables.requireNoNewerCatalog(catalog);
    Catalog.Table table = catalog.getTable(name);
    if (table.alteredVersion() > recorded.version()
        || recorded.listChanges(catalog).stream().anyMatch(change -> change.name().equals(name))) {
      throw ClusterTables.createPendingError(name);
    }
    tables.requireAttachable(name);
    if (isTableChanged(table)
        && !tables.hasRecord(table.id(), name, TableGuard.HAS_PENDING_GUARD)) {
      installPendingGuard(table);
    }
    // The transaction that last wrote the table's record identifies the last user of its guard.
    return session
        .query(
            "UPDATE twofold_internal.tables SET name = name WHERE founding_id = ? AND table_id = ? RETURNING xmin::text::int8",
            row -> row.getLong(1),
            foundingId,
            table.id())
        .getFirst();
  }

  /** Implements {@link io.twofold.rowstore.external.RowDatabase#cancelReattachment}. */
  void cancelReattachment(String name, long callId) throws SQLException {
    String isOwnGuard =
        "xmin::text::int8 = %s AND %s".formatted(callId, TableGuard.HAS_PENDING_GUARD);
    for (StoredTable table : tables.queryRecords().tables()) {
      if (table.name().equals(name) && tables.hasRecord(table.id(), name, isOwnGuard)) {
        TableGuard.dropTriggers(session, tables.qualifyName(name), foundingId);
      }
    }
  }

  private void installPendingGuard(Catalog.Table table) throws SQLException {
    String name = table.schema().name();
    ViewExclusion.requireNoChange(session, foundingId);
    // The guard's lock keeps writers out while the rows are checked.
    tables.installGuard(table.id(), name, GuardState.ATTACHING);
    tables.inspect(name).requireConformance(table.schema());
    // Either comment marks the table as attached.
    TableGuard.recordRowCheck(session, tables.qualifyName(name));
    TableGuard.recordDetails(session, tables.qualifyName(name));
  }
}
