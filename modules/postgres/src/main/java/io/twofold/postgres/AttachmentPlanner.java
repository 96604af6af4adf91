package io.twofold.postgres;

import static java.util.Objects.requireNonNull;

import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.SqlTraits;
import io.twofold.model.TwofoldException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Plans the DDL after which no constraint across rows, and no trigger, can fail a flush (R172). */
final class AttachmentPlanner {
  private static final String IDENTITY_COLUMNS =
      """
      SELECT quote_ident(attname) FROM pg_attribute JOIN pg_index ON indrelid = attrelid AND indisprimary
      WHERE attrelid = ?::regclass AND NOT attisdropped AND attidentity = 'a' AND attnum <> ALL (indkey)
      """;

  /** A dry run fires the parent's trigger, and the undo gives each partition the parent's state. */
  private static final String PARTITION_TRIGGER_STATES =
      """
      SELECT format('trigger %I has another state on partition %s; ALTER TABLE %s ENABLE TRIGGER %1$I enables it on all',
        p.tgname, min(c.tgrelid::regclass::text), p.tgrelid::regclass)
      FROM pg_trigger p JOIN pg_trigger c ON c.tgparentid = p.oid
      WHERE p.tgrelid = ?::regclass AND NOT p.tgisinternal AND p.tgenabled NOT IN ('D', c.tgenabled)
      GROUP BY p.tgname, p.tgrelid ORDER BY 1
      """;

  private static final String LACKS_DEFAULT_PARTITION =
      "SELECT FROM pg_partitioned_table WHERE partrelid = ?::regclass AND partdefid = 0 AND partstrat <> 'h'";

  /** With its suffix, a default partition's name then has PostgreSQL's maximum length. */
  private static final int MAX_PARTITION_STEM_LENGTH = 47;

  private final ClusterTables tables;
  private final SqlSession session;
  private final List<String> tableNames;

  /** The foreign keys that an earlier attachment had altered, whose other table may be managed. */
  private final Map<String, Alteration> revertedBySubject = new HashMap<>();

  private final List<ForeignKey> foreignKeys;

  /**
   * First reverts what an interrupted attachment or a partial detachment of {@code tableNames} has
   * left, so that every plan starts from the user's definitions.
   */
  AttachmentPlanner(ClusterTables tables, List<String> tableNames) throws SQLException {
    this.tables = tables;
    this.session = tables.session();
    this.tableNames = tableNames;
    for (String name : tableNames) {
      // A pending drop would find the new guard, and so drop a table that was released.
      if (tables.isRecorded(name)) {
        throw ClusterTables.createPendingError(name);
      }
      for (Alteration alteration : tables.getAlterations().listAlterations(name)) {
        tables.getAlterations().revertAlteration(tables, alteration);
        revertedBySubject.put(alteration.subject(), alteration);
      }
    }
    this.foreignKeys = ForeignKey.queryAll(session, tables.schemaName());
  }

  /** Plans each set of tables that foreign keys link. */
  AttachmentPlan planGroups() throws SQLException {
    Map<String, Set<String>> groupsByTable = new LinkedHashMap<>();
    tableNames.forEach(name -> groupsByTable.put(name, new TreeSet<>(Set.of(name))));
    for (ForeignKey key : foreignKeys) {
      Set<String> children = groupsByTable.get(key.table());
      Set<String> parents = groupsByTable.get(key.parentTable());
      if (children != null && parents != null && !children.contains(key.parentTable())) {
        children.addAll(parents);
        parents.forEach(name -> groupsByTable.put(name, children));
      }
    }
    List<AttachmentPlan.Group> groups = new ArrayList<>();
    for (Set<String> names : new LinkedHashSet<>(groupsByTable.values())) {
      session.runAndReleaseLocks(() -> groups.add(planGroup(List.copyOf(names)).toGroup()));
    }
    return new AttachmentPlan(groups);
  }

  GroupPlan planGroup(List<String> names) throws SQLException {
    GroupPlan plan = new GroupPlan(names);
    List<String> usableNames = new ArrayList<>();
    for (String name : names) {
      try {
        tables.requireAttachable(name);
        usableNames.add(name);
      } catch (TwofoldException e) {
        plan.addRefusal(name, e.getError().message());
      }
    }
    for (ForeignKey key : foreignKeys) {
      if (names.contains(key.table()) || names.contains(key.parentTable())) {
        planForeignKey(plan, key);
      }
    }
    Map<String, StoredDefinition> definitions = new HashMap<>();
    for (String name : usableNames) {
      definitions.put(name, planTable(plan, name));
    }
    plan.getIndexes().forEach(index -> checkColumnTypes(plan, index, definitions));
    usableNames.forEach(
        name -> checkCatalogLimits(plan, name, requireNonNull(definitions.get(name))));
    return plan;
  }

  private void planForeignKey(GroupPlan plan, ForeignKey key) throws SQLException {
    boolean isChild = plan.getTableNames().contains(key.table());
    String table = isChild ? key.table() : key.parentTable();
    String other = isChild ? key.parentTable() : key.table();
    if (key.defect() != null) {
      plan.refuseSubject(table, key.subject(), key.defect(), key.formatDrop() + " removes it");
    } else if (plan.getTableNames().contains(other)
        || (revertedBySubject.containsKey(key.subject()) && tables.isRecorded(other))) {
      Alteration alteration =
          key.toAlteration(
              plan.addIndex(key.table(), key.name(), key.columns(), key.parentTable()));
      if (plan.getTableNames().contains(other)) {
        plan.addForeignKey(key);
      }
      // The other table's unflushed rows may have made the key return as NOT VALID.
      plan.addAlteration(
          tables.isRecorded(other)
              ? alteration.withStatementsOf(
                  revertedBySubject.getOrDefault(key.subject(), alteration))
              : alteration);
    } else {
      plan.refuseSubject(
          table,
          key.subject(),
          "links it to table " + other,
          "attach both with 'table attach --all --alter', or run " + key.formatDrop());
    }
  }

  private StoredDefinition planTable(GroupPlan plan, String name) throws SQLException {
    String qualifiedName = tables.qualifyName(name);
    for (UniqueIndex index : UniqueIndex.queryAll(session, qualifiedName)) {
      if (index.defect() == null) {
        plan.addAlteration(
            index.toAlteration(name, plan.addIndex(name, index.name(), index.columns(), null)));
      } else {
        plan.refuseSubject(
            name,
            index.subject(),
            "is unique and " + index.defect(),
            index.formatDrop() + " removes it");
      }
    }
    for (RowTrigger trigger : RowTrigger.queryAll(session, qualifiedName)) {
      planTrigger(plan, name, trigger);
    }
    session
        .queryStrings(PARTITION_TRIGGER_STATES, qualifiedName)
        .forEach(refusal -> plan.addRefusal(name, refusal));
    for (String column : session.queryStrings(IDENTITY_COLUMNS, qualifiedName)) {
      String alter = "ALTER TABLE %s ALTER %s SET GENERATED ".formatted(qualifiedName, column);
      plan.addAlteration(
          new Alteration(name, "column " + column, alter + "BY DEFAULT", alter + "ALWAYS"));
    }
    if (session.hasResult(LACKS_DEFAULT_PARTITION, qualifiedName)) {
      plan.addAlteration(createDefaultPartition(name));
    }
    StoredDefinition stored = tables.inspect(name).readDefinition(true, plan.getSubjects());
    stored.violations.forEach(violation -> plan.addRefusal(name, violation));
    return stored;
  }

  private static void planTrigger(GroupPlan plan, String tableName, RowTrigger trigger) {
    if (trigger.isDisabled()) {
      return;
    }
    String disable =
        "ALTER TABLE %s DISABLE TRIGGER %s".formatted(trigger.relation(), trigger.quotedName());
    if (trigger.isAdoptable() && trigger.dependsOnItsTable()) {
      plan.refuseSubject(
          tableName,
          trigger.subject(),
          "has an EXCEPTION handler or reads the name of its table, so it could act differently in a dry run",
          disable + " disables it");
    } else if (trigger.isAdoptable() && trigger.rowTypeFunction() != null) {
      plan.refuseSubject(
          tableName,
          trigger.subject(),
          "calls %s, but the row of a dry run has another type, so Twofold cannot attach it"
              .formatted(trigger.rowTypeFunction()),
          "pass the columns instead, or " + disable + " disables it");
    } else if (trigger.isAdoptable()) {
      String enable =
          "ALTER TABLE %s ENABLE %sTRIGGER %s"
              .formatted(
                  trigger.relation(),
                  trigger.state().equals("A") ? "ALWAYS " : "",
                  trigger.quotedName());
      plan.addAlteration(new Alteration(tableName, trigger.subject(), disable, enable));
    } else {
      plan.refuseSubject(
          tableName,
          trigger.subject(),
          "is no BEFORE row trigger on INSERT or UPDATE alone, and a flush merges writes and cannot abort",
          disable + " disables it");
    }
  }

  private Alteration createDefaultPartition(String name) {
    String stem =
        name.length() <= MAX_PARTITION_STEM_LENGTH
            ? name
            : "%.38s_%08x".formatted(name, name.hashCode());
    return Alteration.ofDefaultPartition(
        name, tables.qualifyName(name), tables.qualifyName(stem + "_twofold_default"));
  }

  private static void checkCatalogLimits(GroupPlan plan, String name, StoredDefinition stored) {
    if (!stored.violations.isEmpty()) {
      return;
    }
    try {
      Catalog catalog = Catalog.EMPTY.apply(new SchemaChange.CreateTable(stored.toSchema(name)));
      for (SchemaChange.AddIndex index : plan.getIndexes()) {
        if (index.table().equals(name)) {
          catalog =
              catalog.apply(
                  new SchemaChange.AddIndex(name, index.name(), index.columns(), false, null));
        }
      }
    } catch (TwofoldException e) {
      plan.addRefusal(name, e.getError().message());
    }
  }

  /** Twofold compares the stored forms of values. */
  private static void checkColumnTypes(
      GroupPlan plan, SchemaChange.AddIndex index, Map<String, StoredDefinition> definitions) {
    StoredDefinition own = definitions.get(index.table());
    StoredDefinition parent = definitions.get(index.parentTable());
    for (int position = 0; own != null && position < index.columns().size(); position++) {
      Column column = own.columns.get(index.columns().get(position));
      Column referenced = parent == null ? null : parent.columns.get(parent.keyNames.get(position));
      if (column != null && column.traits().isOpaque()) {
        plan.addRefusal(
            index.table(),
            "constraint %s compares column %s, whose type %s only PostgreSQL can compare; drop the constraint, or alter the column to text"
                .formatted(index.name(), column.name(), column.traits().type()));
      } else if (column != null && parent != null && referenced != null) {
        String type = own.baseTypes.get(column.name());
        String referencedType = parent.baseTypes.get(referenced.name());
        if (!hasEqualComparison(column, referenced, Objects.equals(type, referencedType))) {
          plan.addRefusal(
              index.table(),
              "constraint %s compares column %s of type %s with one of type %s; alter them to one type"
                  .formatted(
                      index.name(),
                      column.name(),
                      describeType(column, type),
                      describeType(referenced, referencedType)));
        }
      }
    }
  }

  /**
   * Only the casts among integers and among strings keep the value that Twofold reads. A {@code
   * char(n)} key equals a string with trailing spaces only in PostgreSQL.
   */
  private static boolean hasEqualComparison(
      Column column, Column referenced, boolean hasSameBaseType) {
    return column.type() == referenced.type()
        && column.scale() == referenced.scale()
        && (hasSameBaseType
            || column.type() == ColumnType.INT64
            || (column.type() == ColumnType.STRING && !isChar(referenced)));
  }

  private static @Nullable String describeType(Column column, @Nullable String baseType) {
    return switch (column.type()) {
      case FLOAT64, TIMESTAMP -> baseType;
      default -> isChar(column) ? "char" : column.describeType();
    };
  }

  private static boolean isChar(Column column) {
    return column.traits().type().equals(SqlTraits.CHAR);
  }
}
