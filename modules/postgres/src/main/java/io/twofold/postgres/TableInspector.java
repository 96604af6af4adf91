package io.twofold.postgres;

import static java.util.stream.Collectors.joining;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.replication.FeatureGate;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.Feature;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Derives the schema of an existing table. A flush must never fail after its transactions have
 * committed (R9), so whatever could reject a row and is not enforced by that schema is refused.
 */
final class TableInspector {
  /** Defines {@code t}, the table in parameter 1, and {@code family}, which adds its partitions. */
  static final String WITH_FAMILY =
      """
      WITH t AS (SELECT * FROM pg_class WHERE oid = ?::regclass),
      family AS (SELECT * FROM t UNION ALL
        SELECT p.* FROM t JOIN pg_inherits ON inhparent = t.oid JOIN pg_class p ON p.oid = inhrelid AND p.relispartition)
      """;

  /** A condition on a row {@code c} of {@code pg_constraint}. Version 18 added the column. */
  static final String IS_ENFORCED = "to_jsonb(c) ->> 'conenforced' IS DISTINCT FROM 'false'";

  /** A condition on a row of {@code pg_index}: it is unique, and lacks a column of the key. */
  static final String IS_UNIQUE_BEYOND_KEY =
      """
      indisunique AND NOT EXISTS (
        SELECT FROM pg_constraint WHERE conrelid = indrelid AND contype = 'p'
          AND NOT EXISTS (SELECT FROM unnest(conkey) k WHERE k <> ALL ((indkey::int2[])[0:indnkeyatts - 1])))
      """;

  /**
   * Selects the columns that a row of {@code pg_index} compares as another type, as {@code
   * bpchar_ops} does with a {@code varchar}. Values that differ in Twofold can be equal then.
   */
  static final String COERCED_COLUMNS =
      """
      SELECT attnum FROM unnest(indclass::oid[], indkey::int2[]) k(class_id, number) JOIN pg_opclass o ON o.oid = class_id
        JOIN pg_attribute ON attrelid = indrelid AND attnum = number, LATERAL %s base
      WHERE opcintype <> base.id AND (opcintype, base.id) <> ('text'::regtype::oid, 'varchar'::regtype::oid)
        AND (SELECT typtype FROM pg_type WHERE oid = opcintype) <> 'p'
      """
          .formatted(ColumnInspector.BASE_TYPE);

  /** The first column is the {@link Alteration#subject} that would remove the violation. */
  private static final String VIOLATIONS =
      WITH_FAMILY
          + """
      SELECT '', 'it is UNLOGGED' FROM family WHERE relpersistence <> 'p'
      UNION ALL SELECT '', 'it has row-level security' FROM t WHERE relrowsecurity
      UNION ALL SELECT DISTINCT '', 'it has a parent or child table'
        FROM t JOIN pg_inherits ON t.oid = inhrelid OR t.oid = inhparent AND relkind <> 'p'
      UNION ALL SELECT '', format('its partition %I is partitioned or foreign', relname)
        FROM family WHERE relispartition AND relkind <> 'r'
      UNION ALL SELECT 'default partition', 'it is partitioned, and some keys have no partition'
        FROM t JOIN pg_partitioned_table ON partrelid = t.oid WHERE partdefid = 0 AND (
          SELECT abs(sum(1.0 / substring(pg_get_expr(relpartbound, oid), '^FOR VALUES WITH .modulus (\\d+)')::int8) - 1) < 1e-12
          FROM family WHERE relispartition) IS NOT TRUE
      UNION ALL SELECT '', format('partition %I has its own constraint on column %I', f.relname, own.attname)
        FROM t, family f JOIN pg_attribute own ON own.attrelid = f.oid AND own.attnum > 0
        WHERE f.oid <> t.oid AND own.attnotnull
              AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = t.oid AND attname = own.attname AND NOT attnotnull)
          UNION ALL SELECT '', format('partition %I has its own constraint %I', f.relname, conname)
            FROM t, family f JOIN pg_constraint c ON conrelid = f.oid WHERE f.oid <> t.oid AND contype = 'c' AND coninhcount = 0 AND IS_ENFORCED
          UNION ALL SELECT '', format('partition %I has its own expression for the generated column %I', f.relname, own.attname)
        FROM t, family f JOIN pg_attribute own ON own.attrelid = f.oid JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (f.oid, own.attnum)
        WHERE f.oid <> t.oid AND own.attgenerated <> '' AND pg_get_expr(d.adbin, d.adrelid) IS DISTINCT FROM (
          SELECT pg_get_expr(adbin, adrelid) FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
          WHERE attrelid = t.oid AND attname = own.attname AND attgenerated <> '')
      UNION ALL SELECT DISTINCT
          CASE contype WHEN 'u' THEN format('index %I', conname) ELSE format('constraint %I of %s', conname, conrelid::regclass) END,
          format('constraint %I of %s is %s', conname, conrelid::regclass, pg_get_constraintdef(c.oid))
        FROM family f JOIN pg_constraint c ON f.oid IN (conrelid, confrelid)
        WHERE conparentid = 0 AND (contype IN ('f', 'x') OR condeferrable OR NOT convalidated) AND IS_ENFORCED
      UNION ALL SELECT DISTINCT format('trigger %I', tgname), format('it has the trigger %I', tgname)
        FROM family f JOIN pg_trigger ON tgrelid = f.oid WHERE NOT tgisinternal AND tgenabled <> 'D'
          AND tgname NOT IN ('twofold_guard', 'twofold_guard_write', 'twofold_guard_delete')
      UNION ALL SELECT '', format('it has the rule %I', rulename) FROM t JOIN pg_rewrite ON ev_class = t.oid
      UNION ALL SELECT '', 'it has no replica identity, so a publication would reject its updates'
        FROM family f WHERE relreplident = 'n' OR relreplident = 'i'
          AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = f.oid AND indisreplident)
      UNION ALL SELECT '', format('publication %I has a row filter or a column list', pubname)
        FROM family f JOIN pg_publication_rel ON prrelid = f.oid JOIN pg_publication p ON p.oid = prpubid
        WHERE prqual IS NOT NULL OR prattrs IS NOT NULL
      UNION ALL SELECT DISTINCT '', 'a subscription writes it' FROM family f JOIN pg_subscription_rel ON srrelid = f.oid
      UNION ALL SELECT format('column %I', attname), format('column %I is generated always', attname)
        FROM t JOIN pg_attribute ON attrelid = t.oid LEFT JOIN pg_index ON indrelid = t.oid AND indisprimary
        WHERE NOT attisdropped AND attidentity = 'a' AND attnum <> ALL (indkey)
      UNION ALL SELECT DISTINCT '', format('column %I has STORAGE PLAIN, which rejects long values', attname)
        FROM family f JOIN pg_attribute ON attrelid = f.oid
        WHERE NOT attisdropped AND attstorage = 'p' AND attlen < 0
      UNION ALL SELECT '', format('role %I lacks the privilege %s', current_user, privilege)
        FROM t, unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) privilege
        WHERE NOT has_table_privilege(t.oid, privilege)
      UNION ALL SELECT format('index %I', name), format('index %I %s', name, defect) FROM (
        SELECT i.relname AS name, CASE
          WHEN IS_UNIQUE_BEYOND_KEY THEN 'is unique'
          WHEN indisunique AND EXISTS (
            SELECT FROM pg_collation c WHERE c.oid = ANY (indcollation) AND NOT collisdeterministic)
            THEN 'has a nondeterministic collation'
              WHEN indisunique AND ARRAY(COERCED_COLUMNS) && (SELECT conkey FROM pg_constraint WHERE conrelid = indrelid AND contype = 'p')
                THEN 'compares the key as another type'
          END AS defect
        FROM family f JOIN pg_index ON indrelid = f.oid JOIN pg_class i ON i.oid = indexrelid
        WHERE NOT i.relispartition) indexes
        WHERE defect IS NOT NULL
      """
              .replace("IS_ENFORCED", IS_ENFORCED)
              .replace("COERCED_COLUMNS", COERCED_COLUMNS)
              .replace("IS_UNIQUE_BEYOND_KEY", IS_UNIQUE_BEYOND_KEY);

  /** Whether release 0.5.0 would refuse a table even if its columns have no {@link SqlTraits}. */
  private static final String HAS_NEWER_OBJECTS =
      WITH_FAMILY
          + """
          SELECT FROM t WHERE relkind = 'p'
            OR EXISTS (SELECT FROM pg_constraint WHERE t.oid IN (conrelid, confrelid) AND NOT convalidated)
            OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = t.oid AND NOT starts_with(tgname, 'twofold_guard'))
            OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = t.oid AND atttypid >= 16384)
          """;

  static final String MISSING_TEMPORARY_PRIVILEGE =
      """
      SELECT format('its dry runs need GRANT TEMPORARY ON DATABASE %I TO %I', current_database(), current_user)
      WHERE NOT has_database_privilege(current_database(), 'TEMPORARY')
      """;

  /** The index of a copy is in the tablespace of its original. */
  private static final String MISSING_TABLESPACE_PRIVILEGES =
      """
      SELECT DISTINCT format('its dry runs need GRANT CREATE ON TABLESPACE %I TO %I', spcname, current_user)
      FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_tablespace s ON s.oid = reltablespace
      WHERE indrelid = ?::regclass AND NOT has_tablespace_privilege(s.oid, 'CREATE')
      """;

  private static final String KEY_NAMES =
      """
      SELECT attname FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
      WHERE conrelid = ?::regclass AND contype = 'p' ORDER BY array_position(conkey, attnum)
      """;

  /** The longest encoding of a value of fixed size, which is that of a UUID, in an index entry. */
  private static final int MAX_FIXED_INDEXED_BYTES = 36;

  private final SqlSession session;
  private final String foundingId;
  private final String qualifiedName;
  private final String name;

  TableInspector(SqlSession session, String foundingId, String qualifiedName, String name) {
    this.session = session;
    this.foundingId = foundingId;
    this.qualifiedName = qualifiedName;
    this.name = name;
  }

  void requireOrdinaryTable() throws SQLException {
    requireNone(
        session.queryStrings(
            "SELECT 'it is a view or is otherwise no ordinary table' FROM pg_class WHERE oid = ?::regclass AND relkind NOT IN ('r', 'p')",
            qualifiedName));
  }

  /**
   * Returns a schema whose partition key is the first column of the primary key, or throws an
   * INVALID {@link TwofoldException} that lists every violation.
   */
  TableSchema readSchema() throws SQLException {
    StoredDefinition stored = readDefinition(true, Set.of());
    requireNone(stored.violations);
    return stored.toSchema(name);
  }

  /** Is {@link #readSchema} for what all nodes of a cluster with {@code clusterVersion} serve. */
  TableSchema readSchema(int clusterVersion) throws SQLException {
    if (Feature.PRINTED_TYPES.isEnabledAt(clusterVersion)) {
      return PrintedTypes.markColumns(readSchema());
    }
    TableSchema schema = omitOpaqueDetails(readSchema());
    if (Feature.COLUMN_TYPES.isEnabledAt(clusterVersion)) {
      return schema;
    }
    TableSchema older = omitRequiredDefaults(schema);
    if (older.columns().stream().anyMatch(column -> !column.traits().equals(SqlTraits.NONE))
        || session.hasResult(HAS_NEWER_OBJECTS, qualifiedName)) {
      FeatureGate.requireEnabled(Feature.COLUMN_TYPES, clusterVersion);
    }
    return older;
  }

  /** Implements {@link io.twofold.rowstore.external.RowDatabase#readColumns}. */
  List<Column> readColumns() throws SQLException {
    StoredDefinition stored = new StoredDefinition(List.of());
    new ColumnInspector(session, qualifiedName, stored).readColumns(true);
    if (!stored.violations.isEmpty()) {
      StoredDefinition withoutDefaults = new StoredDefinition(List.of());
      new ColumnInspector(session, qualifiedName, withoutDefaults).readColumns(false);
      withoutDefaults.columns.forEach(
          (columnName, column) ->
              stored.columns.putIfAbsent(
                  columnName, column.withTraits(column.traits().withComputedDefault(true))));
    }
    stored.unrecordedLiteralNames.forEach(
        columnName ->
            stored.changeTraits(columnName, "", traits -> traits.withChangedDefault(Value.NULL)));
    return List.copyOf(stored.columns.values());
  }

  /** Returns whether an attachment under any cluster version yields {@code schema}. */
  boolean hasSchema(TableSchema schema) throws SQLException {
    return omitRequiredDefaults(PrintedTypes.markColumns(omitOpaqueDetails(readSchema())))
        .equals(omitRequiredDefaults(PrintedTypes.markColumns(omitOpaqueDetails(schema))));
  }

  /** Omits what cluster versions 7 and 8 have added to the columns that hold a type as text. */
  private static TableSchema omitOpaqueDetails(TableSchema schema) {
    return schema.mapColumns(
        column ->
            (column.traits().isOpaque() ? column.withDefault(Value.NULL) : column)
                .withTraits(
                    column
                        .traits()
                        .withComparedType("")
                        .withLabels(List.of())
                        .withChangedDefault(null)));
  }

  /** Makes each write give the NOT NULL columns that have a computed default. */
  private static TableSchema omitRequiredDefaults(TableSchema schema) {
    return new TableSchema(
        schema.name(),
        schema.partitionKey(),
        schema.clusteringKey(),
        schema.columns().stream()
            .map(
                column ->
                    column.nullable()
                        ? column
                        : column.withTraits(column.traits().withComputedDefault(false)))
            .toList());
  }

  static String describeFlushViolations(String tableName, List<String> violations) {
    return "PostgreSQL could reject a committed row of table %s: %s"
        .formatted(tableName, String.join("; ", violations));
  }

  /** Returns all that could reject or change a row that {@code schema} admits. */
  List<String> listFlushViolations(TableSchema schema) throws SQLException {
    StoredDefinition stored =
        readDefinition(
            false, Set.of(), UnmanagedColumns.queryAlwaysValid(session, qualifiedName, schema));
    List<String> violations = new ArrayList<>(stored.violations);
    Map<String, Column> remainingColumns = new LinkedHashMap<>(stored.columns);
    for (Column column : schema.columns()) {
      Column widest = remainingColumns.remove(column.name());
      if (widest != null
          && widest.traits().isOpaque()
          && column.traits().isOpaque()
          && !widest.traits().type().equals(PrintedTypes.getUnmarkedType(column))) {
        violations.add(
            "column %s has the type %s in place of %s"
                .formatted(
                    column.name(), widest.traits().type(), PrintedTypes.getUnmarkedType(column)));
      } else if (widest == null
          || !widest.describeType().equals(column.describeType())
          || !widest.traits().type().equals(PrintedTypes.getUnmarkedType(column))) {
        violations.add(
            "column %s is missing or is no %s".formatted(column.name(), column.describeType()));
      } else if (column.traits().isOpaque()
          && !column.traits().comparedType().isEmpty()
          && !column.traits().comparedType().equals(widest.traits().comparedType())) {
        violations.add(
            "column %s is no %s".formatted(column.name(), column.traits().comparedType()));
      } else if (column.nullable() && !widest.nullable()) {
        violations.add("column %s is NOT NULL only in PostgreSQL".formatted(column.name()));
      } else if (!hasTraitsOf(
          column, widest.traits(), stored.partitionIndexedNames.contains(column.name()))) {
        violations.add(
            "%s, but column %s was attached without that"
                .formatted(
                    stored.traitReasons.getOrDefault(column.name(), "its generation has changed"),
                    column.name()));
      } else if (!widest.isAsWideAs(column) && !column.traits().isChecked()) {
        violations.add(
            "the bounds of column %s exceed those of a CHECK constraint, or of its type smallint, integer or varchar"
                .formatted(column.name()));
      }
    }
    remainingColumns
        .keySet()
        .forEach(
            extra ->
                violations.add(
                    "column %s exists only in PostgreSQL, and its constraint, domain or default could reject a row; remove that, or run ALTER TABLE %s DROP COLUMN %s"
                        .formatted(extra, qualifiedName, SqlSession.quoteName(extra))));
    if (!stored.keyNames.stream().allMatch(schema::isKeyColumn)
        || stored.keyNames.size() != listKeyColumns(schema).size()) {
      violations.add("its primary key is not Twofold's key");
    }
    return violations;
  }

  /** Returns whether each write of {@code column} gets the checks that {@code needed} names. */
  private static boolean hasTraitsOf(Column column, SqlTraits needed, boolean isLimitOfPartition) {
    SqlTraits traits = column.traits();
    return (traits.isChecked() || !needed.isChecked())
        && (traits.hasUpdateTrigger() || !needed.hasUpdateTrigger())
        && traits.isGenerated() == needed.isGenerated()
        && (needed.maxBytes() == 0
            || traits.maxBytes() > 0
            || (traits.isChecked() && !isLimitOfPartition));
  }

  /** Throws unless the table can be served under {@code schema}, with the rows that it has. */
  void requireConformance(TableSchema schema) throws SQLException {
    requireNone(listFlushViolations(schema));
    List<String> conditions = new ArrayList<>();
    for (Column column : schema.columns()) {
      String columnName = SqlSession.quoteName(column.name());
      if (!column.nullable()) {
        conditions.add(columnName + " IS NOT NULL");
      }
      if (column.min() != null) {
        conditions.add(columnName + " >= " + SqlType.formatLiteral(column.min()));
      }
      if (column.max() != null) {
        conditions.add(columnName + " <= " + SqlType.formatLiteral(column.max()));
      }
    }
    requireRows(conditions);
    requireRepresentableRows(schema);
  }

  /** Reads the whole table, unless its types allow no value that Twofold cannot handle. */
  void requireRepresentableRows(TableSchema schema) throws SQLException {
    List<String> conditions = new ArrayList<>();
    schema.columns().stream()
        .map(SqlType::findValueCondition)
        .filter(Objects::nonNull)
        .forEach(conditions::add);
    for (Column column : schema.columns()) {
      if (column.traits().maxBytes() > 0) {
        addSizeCondition(List.of(column), column.traits().maxBytes(), conditions);
      }
    }
    addSizeCondition(listKeyColumns(schema), Limits.MAX_KEY_BYTES, conditions);
    addSizeCondition(schema.columns(), Limits.MAX_ROW_BYTES, conditions);
    StoredRowCheck check = new StoredRowCheck(session, qualifiedName, schema);
    requireNone(check.listUnreadableColumns());
    requireRows(conditions);
    requireNone(check.listMisspelledValues());
    StoredDefinition stored = readDefinition(false, Set.of());
    requireNone(check.listOversizedEntries(stored.longIndexedNames));
    requireNone(check.listViolatedChecks(stored.settingDependentFailures));
  }

  /** Throws unless every row's values of {@code columns} fit an entry of Twofold's indexes. */
  void requireIndexableRows(List<Column> columns) throws SQLException {
    // An entry doubles each zero byte, and frames each value.
    int maxBytes = Limits.MAX_INDEXED_BYTES - MAX_FIXED_INDEXED_BYTES * columns.size();
    boolean hasBytes = columns.stream().anyMatch(column -> column.type() == ColumnType.BYTES);
    List<String> conditions = new ArrayList<>();
    addSizeCondition(columns, hasBytes ? maxBytes / 2 : maxBytes, conditions);
    requireRows(conditions);
  }

  private void requireRows(List<String> conditions) throws SQLException {
    if (!conditions.isEmpty()) {
      String cases =
          conditions.stream()
              .map(
                  condition ->
                      "WHEN NOT (%s) THEN %s"
                          .formatted(
                              condition, SqlSession.quoteText("a row violates " + condition)))
              .collect(joining(" "));
      requireNone(
          session.queryStrings(
              "SELECT * FROM (SELECT CASE %s END FROM %s) checked(defect) WHERE defect IS NOT NULL LIMIT 1"
                  .formatted(cases, qualifiedName)));
    }
  }

  /** Reads the table as it will be after the alterations of {@code plannedSubjects}. */
  StoredDefinition readDefinition(boolean includesDefaults, Set<String> plannedSubjects)
      throws SQLException {
    return readDefinition(includesDefaults, plannedSubjects, List.of());
  }

  private StoredDefinition readDefinition(
      boolean includesDefaults, Set<String> plannedSubjects, List<String> ignoredNames)
      throws SQLException {
    StoredDefinition stored = new StoredDefinition(session.queryStrings(KEY_NAMES, qualifiedName));
    stored.ignoredNames.addAll(ignoredNames);
    for (Map.Entry<String, String> violation :
        session.query(
            VIOLATIONS, row -> Map.entry(row.getString(1), row.getString(2)), qualifiedName)) {
      if (!plannedSubjects.contains(violation.getKey())) {
        stored.violations.add(violation.getValue());
      }
    }
    if (stored.keyNames.isEmpty()) {
      stored.violations.add("it has no primary key");
    }
    new ColumnInspector(session, qualifiedName, stored).readColumns(includesDefaults);
    new RowRuleInspector(session, qualifiedName, stored).readRules();
    RowTrigger.Adopted adopted = RowTrigger.queryAdopted(session, foundingId, qualifiedName, name);
    stored.violations.addAll(adopted.violations());
    for (RowTrigger trigger : adopted.triggers()) {
      for (String keyName : stored.keyNames) {
        stored.changeTraits(
            keyName,
            "it has the " + trigger.subject(),
            trigger.firesOnUpdate() ? SqlTraits::withUpdateTrigger : SqlTraits::withCheck);
      }
      if (trigger.firesOnInsert()) {
        // The trigger may set them, and otherwise the dry run rejects the null.
        stored.requiredNames.forEach(
            required ->
                stored.changeTraits(
                    required,
                    "it has the " + trigger.subject(),
                    traits -> traits.withComputedDefault(true)));
      }
    }
    if (stored.columns.values().stream()
        .map(Column::traits)
        .anyMatch(traits -> traits.isChecked() || traits.isComputed())) {
      stored.violations.addAll(session.queryStrings(MISSING_TEMPORARY_PRIVILEGE));
      if (includesDefaults) {
        stored.violations.addAll(
            session.queryStrings(MISSING_TABLESPACE_PRIVILEGES, qualifiedName));
      }
    }
    return stored;
  }

  private static List<Column> listKeyColumns(TableSchema schema) {
    return new TableLayout(new Catalog.Table(0, schema)).getKeyColumns();
  }

  private static void addSizeCondition(
      List<Column> columns, int maxBytes, List<String> conditions) {
    if (columns.stream().anyMatch(SqlType::hasVariableLength)) {
      conditions.add(formatRawSize(columns) + " <= " + maxBytes);
    }
  }

  private static String formatRawSize(List<Column> columns) {
    String sum =
        columns.stream()
            .filter(SqlType::hasVariableLength)
            .map(
                column ->
                    "coalesce(octet_length(%s::%s), 0)::int8"
                        .formatted(SqlSession.quoteName(column.name()), SqlType.getName(column)))
            .collect(joining(" + "));
    return sum.isEmpty() ? "0" : sum;
  }

  private void requireNone(List<String> violations) {
    requireNone(name, violations);
  }

  static void requireNone(String name, List<String> violations) {
    if (!violations.isEmpty()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "cannot attach table %s: %s".formatted(name, String.join("; ", violations)));
    }
  }
}
