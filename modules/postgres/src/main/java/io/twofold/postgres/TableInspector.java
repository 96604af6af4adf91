package io.twofold.postgres;

import static java.util.stream.Collectors.joining;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.rowstore.format.TableLayout;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Derives the schema of an existing table. A flush must never fail after its transactions have
 * committed (R9), so whatever could reject a row and is not enforced by that schema is refused.
 */
final class TableInspector {
  private static final String VIOLATIONS =
      """
      WITH t AS (SELECT * FROM pg_class WHERE oid = ?::regclass)
      SELECT 'it is UNLOGGED' FROM t WHERE relpersistence <> 'p'
      UNION ALL SELECT 'it has row-level security' FROM t WHERE relrowsecurity
      UNION ALL SELECT DISTINCT 'it has a parent or child table'
        FROM t JOIN pg_inherits ON t.oid IN (inhrelid, inhparent)
      UNION ALL SELECT format('constraint %I of %s is %s', conname, conrelid::regclass, pg_get_constraintdef(c.oid))
        FROM t JOIN pg_constraint c ON t.oid IN (conrelid, confrelid)
        WHERE contype IN ('f', 'x') OR condeferrable OR NOT convalidated
      UNION ALL SELECT format('it has the trigger %I', tgname)
        FROM t JOIN pg_trigger ON tgrelid = t.oid WHERE NOT tgisinternal
          AND tgname NOT IN ('twofold_guard', 'twofold_guard_write', 'twofold_guard_delete')
      UNION ALL SELECT format('it has the rule %I', rulename) FROM t JOIN pg_rewrite ON ev_class = t.oid
      UNION ALL SELECT 'it has no replica identity, so a publication would reject its updates'
        FROM t WHERE relreplident = 'n' OR relreplident = 'i'
          AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = t.oid AND indisreplident)
      UNION ALL SELECT format('publication %I has a row filter or a column list', pubname)
        FROM t JOIN pg_publication_rel ON prrelid = t.oid JOIN pg_publication p ON p.oid = prpubid
        WHERE prqual IS NOT NULL OR prattrs IS NOT NULL
      UNION ALL SELECT DISTINCT 'a subscription writes it' FROM t JOIN pg_subscription_rel ON srrelid = t.oid
      UNION ALL SELECT format('column %I is generated', attname)
        FROM t JOIN pg_attribute ON attrelid = t.oid LEFT JOIN pg_index ON indrelid = t.oid AND indisprimary
        WHERE NOT attisdropped AND (attgenerated <> '' OR attidentity = 'a' AND attnum <> ALL (indkey))
      UNION ALL SELECT format('column %I has STORAGE PLAIN, which rejects long values', attname)
        FROM t JOIN pg_attribute ON attrelid = t.oid
        WHERE NOT attisdropped AND attstorage = 'p' AND attlen < 0
      UNION ALL SELECT format('role %I lacks the privilege %s', current_user, privilege)
        FROM t, unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) privilege
        WHERE NOT has_table_privilege(t.oid, privilege)
      UNION ALL SELECT format('index %I %s', name, defect) FROM (
        SELECT i.relname AS name, CASE
          WHEN indisunique AND NOT EXISTS (
            SELECT FROM pg_constraint WHERE conrelid = t.oid AND contype = 'p'
              AND NOT EXISTS (SELECT FROM unnest(conkey) k WHERE k <> ALL ((indkey::int2[])[0:indnkeyatts - 1])))
            THEN 'is unique'
          WHEN indexprs IS NOT NULL THEN 'has an expression, which could fail'
          WHEN indpred IS NOT NULL THEN 'has a WHERE clause, which could fail'
          WHEN indisunique AND EXISTS (
            SELECT FROM pg_collation c WHERE c.oid = ANY (indcollation) AND NOT collisdeterministic)
            THEN 'has a nondeterministic collation'
          WHEN amname <> 'hash' AND EXISTS (
            SELECT FROM pg_attribute JOIN pg_constraint ON conrelid = attrelid AND contype = 'p'
            WHERE attrelid = t.oid AND attnum = ANY (indkey) AND attnum <> ALL (conkey)
              AND attlen < 0 AND atttypid <> 'numeric'::regtype)
            AND (amname = 'btree' AND (
              SELECT 2600 >= sum(24 + CASE
                WHEN attlen >= 0 OR atttypid = 'numeric'::regtype THEN 0
                WHEN atttypid = 'varchar'::regtype AND atttypmod > 0 THEN 4 * (atttypmod - 4)
                ELSE 2600 END)
              FROM unnest(indkey) k JOIN pg_attribute ON attrelid = t.oid AND attnum = k)) IS NOT TRUE
            THEN 'would reject a value of over 2,700 bytes, which a hash index would not'
          END AS defect
        FROM t JOIN pg_index ON indrelid = t.oid JOIN pg_class i ON i.oid = indexrelid
          JOIN pg_am am ON am.oid = i.relam) indexes
        WHERE defect IS NOT NULL
      """;

  private static final String COLUMNS =
      """
      SELECT attname, format_type(atttypid, atttypmod), NOT attnotnull, pg_get_expr(adbin, adrelid)
      FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) AND attgenerated = ''
      WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum
      """;

  private static final String KEY_NAMES =
      """
      SELECT attname FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
      WHERE conrelid = ?::regclass AND contype = 'p' ORDER BY array_position(conkey, attnum)
      """;

  private static final String CHECKS =
      "SELECT conname, pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conrelid = ?::regclass AND contype = 'c' ORDER BY conname";

  /** A literal, as {@code pg_get_expr} prints it. */
  private static final Pattern CONSTANT =
      Pattern.compile("(?:true|false|NULL|[\\d.]+|(?:'[^']*')+)(?:::[a-z ]+)?");

  private static final Pattern DECIMAL_TYPE = Pattern.compile("numeric\\((\\d+),(\\d+)\\)");

  private static final Pattern VARCHAR_TYPE = Pattern.compile("character varying\\((\\d+)\\)");

  private final SqlSession session;
  private final String qualifiedName;
  private final String name;

  private record SqlColumn(
      String name, String type, boolean isNullable, @Nullable String defaultExpression) {}

  private record Check(String name, String expression) {}

  /** {@code columns} have the widest bounds that the table's types and constraints admit. */
  private record StoredDefinition(
      List<String> keyNames, Map<String, Column> columns, List<String> violations) {}

  TableInspector(SqlSession session, String qualifiedName, String name) {
    this.session = session;
    this.qualifiedName = qualifiedName;
    this.name = name;
  }

  void requireOrdinaryTable() throws SQLException {
    requireNone(
        session.queryStrings(
            "SELECT 'it is a view, is partitioned or is otherwise no ordinary table' FROM pg_class WHERE oid = ?::regclass AND relkind <> 'r'",
            qualifiedName));
  }

  /**
   * Returns a schema whose partition key is the first column of the primary key, or throws an
   * INVALID {@link TwofoldException} that lists every violation.
   */
  TableSchema readSchema() throws SQLException {
    StoredDefinition stored = readDefinition(true);
    requireNone(stored.violations());
    List<String> keyNames = stored.keyNames();
    return new TableSchema(
        name,
        keyNames.subList(0, 1),
        keyNames.subList(1, keyNames.size()),
        List.copyOf(stored.columns().values()));
  }

  static String describeFlushViolations(String tableName, List<String> violations) {
    return "PostgreSQL could reject a committed row of table %s: %s"
        .formatted(tableName, String.join("; ", violations));
  }

  /** Returns all that could reject or change a row that {@code schema} admits. */
  List<String> listFlushViolations(TableSchema schema) throws SQLException {
    StoredDefinition stored = readDefinition(false);
    List<String> violations = new ArrayList<>(stored.violations());
    Map<String, Column> remainingColumns = new LinkedHashMap<>(stored.columns());
    for (Column column : schema.columns()) {
      Column widest = remainingColumns.remove(column.name());
      if (widest == null || !widest.describeType().equals(column.describeType())) {
        violations.add(
            "column %s is missing or is no %s".formatted(column.name(), column.describeType()));
      } else if (column.nullable() && !widest.nullable()) {
        violations.add("column %s is NOT NULL only in PostgreSQL".formatted(column.name()));
      } else if (!widest.isAsWideAs(column)) {
        violations.add(
            "the bounds of column %s exceed those of a CHECK constraint, or of its type smallint, integer or varchar"
                .formatted(column.name()));
      }
    }
    remainingColumns
        .keySet()
        .forEach(extra -> violations.add("column %s exists only in PostgreSQL".formatted(extra)));
    if (!stored.keyNames().stream().allMatch(schema::isKeyColumn)
        || stored.keyNames().size() != listKeyColumns(schema).size()) {
      violations.add("its primary key is not Twofold's key");
    }
    return violations;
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
    addSizeCondition(listKeyColumns(schema), Limits.MAX_KEY_BYTES, conditions);
    addSizeCondition(schema.columns(), Limits.MAX_ROW_BYTES, conditions);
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

  private StoredDefinition readDefinition(boolean includesDefaults) throws SQLException {
    List<String> violations = new ArrayList<>(session.queryStrings(VIOLATIONS, qualifiedName));
    List<String> keyNames = session.queryStrings(KEY_NAMES, qualifiedName);
    if (keyNames.isEmpty()) {
      violations.add("it has no primary key");
    }
    Map<String, Column> columns = new LinkedHashMap<>();
    for (SqlColumn stored : queryColumns()) {
      try {
        Column column =
            stored.isNullable() ? convertType(stored).withNullable() : convertType(stored);
        columns.put(stored.name(), includesDefaults ? addDefault(column, stored) : column);
      } catch (TwofoldException e) {
        violations.add(e.getError().message());
      }
    }
    for (Check check :
        session.query(
            CHECKS, row -> new Check(row.getString(1), row.getString(2)), qualifiedName)) {
      if (!CheckConstraints.applyAsBounds(check.expression(), columns)) {
        violations.add(
            "constraint %s is CHECK %s, which is not a constant bound of a number"
                .formatted(check.name(), check.expression()));
      }
    }
    return new StoredDefinition(keyNames, columns, violations);
  }

  private static List<Column> listKeyColumns(TableSchema schema) {
    return new TableLayout(new Catalog.Table(0, schema)).getKeyColumns();
  }

  private List<SqlColumn> queryColumns() throws SQLException {
    return session.query(
        COLUMNS,
        row ->
            new SqlColumn(row.getString(1), row.getString(2), row.getBoolean(3), row.getString(4)),
        qualifiedName);
  }

  /** A NOT NULL column loses a computed default, so that a write without it is refused. */
  private Column addDefault(Column column, SqlColumn stored) throws SQLException {
    String expression = stored.defaultExpression();
    if (expression != null && CONSTANT.matcher(expression).matches()) {
      // A cast to varchar(n) would truncate.
      String sql =
          "SELECT (%s)::%s".formatted(expression, SqlType.formatType(column.withMaxLength(0)));
      return session
          .query(sql, row -> Optional.ofNullable(SqlType.readValue(row, 1, column)))
          .getFirst()
          .map(column::withDefault)
          .orElseThrow(
              () ->
                  TwofoldException.invalid(
                      ErrorCode.MALFORMED,
                      "the default of column %s is %s, which Twofold cannot represent"
                          .formatted(stored.name(), expression)));
    }
    if (expression != null && stored.isNullable()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "column %s is nullable and has the computed default %s, in whose place Twofold would write null"
              .formatted(stored.name(), expression));
    }
    return column;
  }

  private static Column convertType(SqlColumn stored) {
    String name = stored.name();
    Matcher decimal = DECIMAL_TYPE.matcher(stored.type());
    if (decimal.matches()) {
      return Column.ofDecimal(
          name, Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)));
    }
    Matcher varchar = VARCHAR_TYPE.matcher(stored.type());
    if (varchar.matches()) {
      return Column.of(name, ColumnType.STRING).withMaxLength(Integer.parseInt(varchar.group(1)));
    }
    return switch (stored.type().replace("timestamp(6)", "timestamp")) {
      case "bigint" -> Column.of(name, ColumnType.INT64);
      case "integer" -> createIntegerColumn(name, Integer.MIN_VALUE, Integer.MAX_VALUE);
      case "smallint" -> createIntegerColumn(name, Short.MIN_VALUE, Short.MAX_VALUE);
      case "double precision" -> Column.of(name, ColumnType.FLOAT64);
      case "text", "character varying" -> Column.of(name, ColumnType.STRING);
      case "boolean" -> Column.of(name, ColumnType.BOOL);
      case "date" -> Column.of(name, ColumnType.DATE);
      case "uuid" -> Column.of(name, ColumnType.UUID);
      case "bytea" -> Column.of(name, ColumnType.BYTES);
      case "timestamp with time zone", "timestamp without time zone" ->
          Column.of(name, ColumnType.TIMESTAMP);
      default ->
          throw TwofoldException.invalid(
              ErrorCode.MALFORMED,
              "column %s has the unsupported type %s%s"
                  .formatted(
                      name,
                      stored.type(),
                      stored.type().startsWith("character")
                          ? ", which can be altered to text"
                          : ""));
    };
  }

  private static Column createIntegerColumn(String name, long min, long max) {
    return Column.of(name, ColumnType.INT64).withMin(Value.of(min)).withMax(Value.of(max));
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
                    "coalesce(octet_length(%s), 0)::int8"
                        .formatted(SqlSession.quoteName(column.name())))
            .collect(joining(" + "));
    return sum.isEmpty() ? "0" : sum;
  }

  private void requireNone(List<String> violations) {
    if (!violations.isEmpty()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "cannot attach table %s: %s".formatted(name, String.join("; ", violations)));
    }
  }
}
