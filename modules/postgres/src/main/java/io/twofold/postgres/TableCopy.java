package io.twofold.postgres;

import static io.twofold.postgres.SqlSession.quoteName;
import static io.twofold.postgres.SqlSession.quoteText;
import static java.util.Objects.requireNonNull;

import io.twofold.model.Column;
import io.twofold.model.Limits;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.RowDryRun;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteKey;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An empty temporary table with a managed table's types, defaults, checks, indexes and adopted
 * triggers, on which a session runs dry runs (R170). No rule depends on its lifetime (R140): each
 * dry run first creates it, unless the session has a current one.
 */
record TableCopy(SqlSession session, String foundingId, String schemaName, SqlTable table) {
  /** Rolled-back rows stay, since nothing vacuums a temporary table. */
  private static final int MAX_COPY_BYTES = 2 << 20;

  private static final String COPY_PREFIX = "twofold_copy_";

  private static final String STATE =
      """
      SELECT version, obj_description(c.oid, 'pg_class') = version, pg_total_relation_size(c.oid) >= %d, relhastriggers
      FROM to_regclass(?) relation CROSS JOIN md5(%s || ?::text) version LEFT JOIN pg_class c ON c.oid = to_regclass(?)
      """
          .formatted(MAX_COPY_BYTES, TableMonitor.DEFINITION_VERSION);

  private static final String RULE_DROPS =
      """
      WITH copy(id) AS (VALUES (?::regclass))
      SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', id, conname) FROM copy JOIN pg_constraint ON conrelid = id AND contype = 'c'
      UNION ALL SELECT format('DROP INDEX %s', indexrelid::regclass) FROM copy JOIN pg_index ON indrelid = id AND NOT indisunique
      """;

  /** A column's default as its type without domains, whose checks apply only to a stored value. */
  private static final String DEFAULT =
      """
      SELECT format('(%%s)::%%s', coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(typdefaultbin, 0), 'NULL'), format_type(base.id, base.modifier))
      FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), LATERAL %s base
      WHERE attrelid = ?::regclass AND attname = ?
      """
          .formatted(ColumnInspector.BASE_TYPE);

  /** The OID of a built-in function has at most four digits. That of {@code set_config} is 2078. */
  private static final String COLUMNS_WITH_USER_CODE =
      """
      SELECT quote_ident(attname)
      FROM pg_attribute JOIN pg_type y ON y.oid = atttypid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
      WHERE attrelid = ?::regclass AND attname = ANY (?::name[]) AND attgenerated = ''
        AND coalesce(adbin, typdefaultbin)::text ~ 'funcid (\\d{5}|2078 )'
      """;

  /** The column that an update of no column sets to itself. It fires the fewest triggers. */
  private static final String COLUMN_WITHOUT_TRIGGER =
      """
      SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND attgenerated = ''
      ORDER BY (SELECT count(*) FROM pg_trigger WHERE tgrelid = attrelid AND attnum = ANY (tgattr)), attnum LIMIT 1
      """;

  private static final String LIMIT_EXCEEDED_STATE = "54000";

  private record State(String version, boolean isCurrent, boolean isFull, boolean hasTriggers) {}

  private interface ParameterBinder {
    /** Returns the SQL that stands for {@code value}. */
    String addParameter(Column column, Value value);
  }

  /** Begins a transaction in which the copy is current, and returns whether it has triggers. */
  boolean beginTransaction() throws SQLException {
    session.extendSearchPath(schemaName);
    session.begin();
    State state =
        session
            .query(
                STATE,
                row ->
                    new State(
                        row.getString(1), row.getBoolean(2), row.getBoolean(3), row.getBoolean(4)),
                table.getQualifiedName(),
                // The copy has only these defaults, and the catalog follows a change with a delay.
                streamComputedDefaultColumns().map(Column::name).toList().toString(),
                getCopyName())
            .getFirst();
    if (!state.isCurrent()) {
      return createCopy(state.version());
    }
    if (state.isFull()) {
      session.execute("TRUNCATE " + getCopyName());
      session.commitAndChain();
    }
    return state.hasTriggers();
  }

  /**
   * In a pooler's server session the copy would keep users from dropping their types and functions.
   * A pooler discards a session whose client leaves within a transaction.
   */
  void dropCopy() {
    try {
      session.execute(
          "ROLLBACK AND CHAIN; SET TRANSACTION READ WRITE; DROP TABLE IF EXISTS " + getCopyName());
      session.commit();
    } catch (SQLException _) {
      session.close();
    }
  }

  /** The caller rolls this back. */
  void dropChecksAndIndexes() throws SQLException {
    session.execute(String.join("; ", session.queryStrings(RULE_DROPS, getCopyName())));
  }

  void deleteRowsAndSkipTriggers() throws SQLException {
    session.execute(
        "SET LOCAL %s = on; DELETE FROM %s".formatted(RowTrigger.SKIP_SETTING, getCopyName()));
  }

  /**
   * Throws if PostgreSQL's text of the written values exceeds the size of a row. The error of a
   * check or a trigger could quote that text, and the driver reads an error of any size.
   */
  void requirePrintableValues(RowDryRun dryRun) throws SQLException {
    TableLayout layout = table.getLayout();
    Value[] values = layout.decodeValues(dryRun.newRow().bytes());
    List<String> sizes = new ArrayList<>();
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int index : dryRun.writtenIndexes().stream().toArray()) {
      Column column = layout.getValueColumns().get(index);
      if (column.traits().isOpaque()
          && !layout.isDropped(index)
          && !column.traits().isGenerated()) {
        sizes.add(
            "coalesce(octet_length(%s::text), 0)::int8".formatted(SqlType.formatParameter(column)));
        parameters.add(
            dryRun.omittedIndexes().get(index)
                ? null
                : SqlType.toJdbc(column.fromStored(values[index])));
      }
    }
    if (!sizes.isEmpty()) {
      requireRowSize(
          session
              .query(
                  "SELECT " + String.join(" + ", sizes),
                  row -> row.getLong(1),
                  parameters.toArray())
              .getFirst());
    }
  }

  /** Makes {@code write} plan the defaults of the omitted columns that run code of the user. */
  void planDefaults(RowDryRun dryRun, ObservedWrite write) throws SQLException {
    List<Column> columns = table.getLayout().getValueColumns();
    write.planDefaults(
        getCopyName(),
        listColumnsWithUserCode(dryRun.omittedIndexes().stream().mapToObj(columns::get)));
  }

  /**
   * Returns the quoted names of those {@code columns} whose default calls a function of the user,
   * or changes a setting.
   */
  private List<String> listColumnsWithUserCode(Stream<Column> columns) throws SQLException {
    String[] names = columns.map(Column::name).toArray(String[]::new);
    return names.length == 0
        ? List.of()
        : session.queryStrings(
            COLUMNS_WITH_USER_CODE, getCopyName(), session.createArray("text", names));
  }

  /** Returns the stored row. The write must run no code of the user. */
  List<Entry> insertRow(ByteKey key, ByteKey newRow) throws SQLException {
    List<@Nullable Object> parameters = new ArrayList<>();
    String insert = formatInsert(key, newRow, new BitSet(), bindTo(parameters));
    return queryRow("%s RETURNING %s".formatted(insert, table.formatOutputs()), parameters);
  }

  /** Returns the stored row, or none if a trigger skips it. */
  List<Entry> insertRow(RowDryRun dryRun, ObservedWrite write) throws SQLException {
    return readRow(runInsert(dryRun, write));
  }

  /**
   * Returns the new row with the defaults of its omitted columns, which must be numbers. It is not
   * written, since an add starts from these values, and only its sums must satisfy the rules.
   */
  List<Entry> computeDefaults(RowDryRun dryRun, ObservedWrite write) throws SQLException {
    List<Column> columns = table.getLayout().getValueColumns();
    int[] indexes = dryRun.omittedIndexes().stream().toArray();
    List<String> expressions = new ArrayList<>();
    List<String> outputs = new ArrayList<>();
    for (int index : indexes) {
      String type = SqlType.getName(columns.get(index));
      String expression =
          session.queryStrings(DEFAULT, getCopyName(), columns.get(index).name()).getFirst();
      expressions.add("%s::%s::text".formatted(expression, type));
      outputs.add("texts[%d]::%s".formatted(expressions.size(), type));
    }
    return session.query(
        "SELECT %s FROM (SELECT ?::text::text[]) given(texts)"
            .formatted(String.join(", ", outputs)),
        row -> {
          Value[] values = table.getLayout().decodeValues(dryRun.newRow().bytes());
          for (int position = 0; position < indexes.length; position++) {
            Column column = columns.get(indexes[position]);
            Value value = SqlType.readValue(row, position + 1, column);
            values[indexes[position]] = value == null ? Value.NULL : column.toStored(value);
          }
          return new Entry(dryRun.key().bytes(), RowCodec.encode(values));
        },
        requireNonNull(
            write.runStatement("SELECT ARRAY[%s]".formatted(String.join(", ", expressions)))));
  }

  /** Returns the id of the row, for {@link #updateRow}. */
  String insertWithoutTriggers(ByteKey key, ByteKey row) throws SQLException {
    List<@Nullable Object> parameters = new ArrayList<>();
    session.execute("SET LOCAL %s = on".formatted(RowTrigger.SKIP_SETTING));
    String insert = formatInsert(key, row, new BitSet(), bindTo(parameters));
    return session
        .queryStrings(
            insert
                + " RETURNING ctid::text, set_config('%s', 'off', true)"
                    .formatted(RowTrigger.SKIP_SETTING),
            parameters.toArray())
        .getFirst();
  }

  /**
   * Sets the columns that {@code dryRun} writes. Returns the row, or none if a trigger skips it.
   */
  List<Entry> updateRow(String rowId, RowDryRun dryRun, ObservedWrite write) throws SQLException {
    Map<String, String> expressions = new LinkedHashMap<>();
    addValues(
        dryRun.newRow(),
        dryRun.writtenIndexes()::get,
        dryRun.omittedIndexes(),
        expressions,
        write::addParameter);
    if (expressions.isEmpty()) {
      String name = session.queryStrings(COLUMN_WITHOUT_TRIGGER, getCopyName()).getFirst();
      expressions.put(name, name);
    }
    return readRow(
        write.runWrite(
            "UPDATE %s t SET (%s) = ROW(%s) WHERE ctid = %s"
                .formatted(
                    getCopyName(),
                    String.join(", ", expressions.keySet()),
                    String.join(", ", expressions.values()),
                    quoteText(rowId))));
  }

  /** Returns {@code message} with the table's name in place of the copy's. */
  String replaceCopyName(String message) {
    return message.replace(COPY_PREFIX + table.getTable().id(), table.getLayout().getName());
  }

  /** Returns whether the copy has triggers. */
  private boolean createCopy(@Nullable String version) throws SQLException {
    List<String> statements = new ArrayList<>();
    statements.add(
        "DROP TABLE IF EXISTS %1$s; CREATE TABLE %1$s (LIKE %2$s INCLUDING ALL EXCLUDING IDENTITY EXCLUDING STATISTICS); COMMENT ON TABLE %1$s IS %3$s"
            .formatted(
                getCopyName(), table.getQualifiedName(), quoteText(String.valueOf(version))));
    for (Column column : table.getTable().schema().columns()) {
      // A dependency on the sequence of a serial column would keep its table from being dropped.
      if (!column.traits().isComputed()) {
        statements.add(
            "ALTER TABLE %s ALTER %s DROP DEFAULT"
                .formatted(getCopyName(), quoteName(column.name())));
      }
    }
    RowTrigger.Adopted adopted =
        RowTrigger.queryAdopted(
            session, foundingId, table.getQualifiedName(), table.getLayout().getName());
    if (!adopted.violations().isEmpty()) {
      throw new SQLException(adopted.violations().getFirst());
    }
    List<RowTrigger> triggers = adopted.triggers();
    for (RowTrigger trigger : triggers) {
      statements.add(trigger.formatCopy(getCopyName()));
      // The role may have session_replication_role = replica.
      statements.add(
          "ALTER TABLE %s ENABLE ALWAYS TRIGGER %s".formatted(getCopyName(), trigger.quotedName()));
    }
    session.execute(String.join("; ", statements));
    if (!listColumnsWithUserCode(streamComputedDefaultColumns()).isEmpty()) {
      session.execute(ObservedWrite.CREATE_EXPLAIN_FUNCTION);
    }
    session.commitAndChain();
    return !triggers.isEmpty();
  }

  private Stream<Column> streamComputedDefaultColumns() {
    return table.getTable().schema().columns().stream()
        .filter(column -> column.traits().hasComputedDefault());
  }

  private @Nullable String runInsert(RowDryRun dryRun, ObservedWrite write) throws SQLException {
    return write.runWrite(
        formatInsert(dryRun.key(), dryRun.newRow(), dryRun.omittedIndexes(), write::addParameter));
  }

  private List<Entry> readRow(@Nullable String rowId) throws SQLException {
    return queryRow(formatSelect(table.formatOutputs()), Collections.singletonList(rowId));
  }

  private String formatSelect(String outputs) {
    return "SELECT %s FROM %s t WHERE ctid = ?::text::tid".formatted(outputs, getCopyName());
  }

  /**
   * Fetches the row that {@code statement} returns only if its values are small enough. The text of
   * a value can be thousands of times as long as the one from which it was parsed.
   */
  private List<Entry> queryRow(String statement, List<@Nullable Object> parameters)
      throws SQLException {
    return session.query(
        """
        WITH written AS MATERIALIZED (%s)
        SELECT "byte count", fitting.* FROM written, LATERAL (SELECT %s) size("byte count")
          LEFT JOIN LATERAL (SELECT written.* WHERE "byte count" <= %d) fitting ON true
        """
            .formatted(statement, table.formatValueBytes("written"), Limits.MAX_ROW_BYTES),
        row -> {
          requireRowSize(row.getLong(1));
          return table.readRow(row, 2);
        },
        parameters.toArray());
  }

  private static ParameterBinder bindTo(List<@Nullable Object> parameters) {
    return (column, value) -> {
      parameters.add(SqlType.toJdbc(value));
      return SqlType.formatParameter(column);
    };
  }

  private static void requireRowSize(long byteCount) throws SQLException {
    if (byteCount > Limits.MAX_ROW_BYTES) {
      throw new SQLException(
          "its values take %d bytes as PostgreSQL prints them, the limit is %d"
              .formatted(byteCount, Limits.MAX_ROW_BYTES),
          LIMIT_EXCEEDED_STATE);
    }
  }

  private String formatInsert(
      ByteKey key, ByteKey row, BitSet omittedIndexes, ParameterBinder parameters) {
    Map<String, String> expressions = new LinkedHashMap<>();
    Iterator<Value> keyValues = table.getLayout().decodeKey(key.bytes()).iterator();
    for (Column column : table.getLayout().getKeyColumns()) {
      expressions.put(
          quoteName(column.name()),
          parameters.addParameter(column, column.fromStored(keyValues.next())));
    }
    addValues(row, _ -> true, omittedIndexes, expressions, parameters);
    return "INSERT INTO %s AS t (%s) VALUES (%s)"
        .formatted(
            getCopyName(),
            String.join(", ", expressions.keySet()),
            String.join(", ", expressions.values()));
  }

  /**
   * Adds an expression, by quoted column name, for each value index that {@code filter} accepts.
   */
  private void addValues(
      ByteKey row,
      IntPredicate filter,
      BitSet omittedIndexes,
      Map<String, String> expressions,
      ParameterBinder parameters) {
    TableLayout layout = table.getLayout();
    Value[] values = layout.decodeValues(row.bytes());
    for (int index = 0; index < layout.getValueColumns().size(); index++) {
      Column column = layout.getValueColumns().get(index);
      if (!filter.test(index) || layout.isDropped(index) || column.traits().isGenerated()) {
        continue;
      }
      expressions.put(
          quoteName(column.name()),
          omittedIndexes.get(index)
              ? "DEFAULT"
              : parameters.addParameter(column, column.fromStored(values[index])));
    }
  }

  /**
   * A function with its own search path finds temporary tables first, so no table has this name.
   */
  private String getCopyName() {
    return "pg_temp." + COPY_PREFIX + table.getTable().id();
  }
}
