package io.twofold.postgres;

import static io.twofold.postgres.SqlSession.quoteName;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.SqlTraits;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.sql.Array;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the types and defaults of a table's columns. */
record ColumnInspector(SqlSession session, String qualifiedName, StoredDefinition stored) {
  /**
   * The {@code id} and {@code modifier} of the type of a row of {@code pg_attribute}, without
   * domains.
   */
  static final String BASE_TYPE =
      """
      (WITH RECURSIVE chain(id, modifier, depth) AS (
        SELECT atttypid, atttypmod, 0
        UNION ALL SELECT typbasetype, typtypmod, depth + 1 FROM chain JOIN pg_type ON oid = id AND typtype = 'd')
      SELECT * FROM chain ORDER BY depth DESC LIMIT 1)
      """;

  /** The catalog has an enum's labels once for each column and index, up to this size. */
  private static final int MAX_LABEL_BYTES = 4_096;

  private static final String COLUMNS =
      """
      SELECT attnum, attname, format_type(base.id, base.modifier), format_type(base.id, -1), NOT attnotnull,
        coalesce(pg_get_expr(adbin, adrelid), (SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid = atttypid)),
        attgenerated <> '',
        EXISTS (SELECT FROM pg_type y JOIN pg_type e ON e.oid IN (y.oid, y.typelem) WHERE y.oid = base.id AND e.typtype = 'e'),
        (SELECT array_agg(enumlabel::text ORDER BY enumsortorder) FROM pg_enum
          WHERE enumtypid IN (base.id, (SELECT typelem FROM pg_type WHERE oid = base.id))
          HAVING sum(octet_length(enumlabel::text) + 2) <= %d)
      FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
        LATERAL %s base
      WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum
      """
          .formatted(MAX_LABEL_BYTES, BASE_TYPE);

  /** The types directly within {@code id} and its row of {@code pg_type}, with nulls and zeros. */
  static final String INNER_TYPES =
      """
      unnest(ARRAY[typbasetype, CASE typcategory WHEN 'A' THEN typelem END,
        (SELECT rngsubtype FROM pg_range WHERE rngtypid = id), (SELECT rngsubtype FROM pg_range WHERE rngmultitypid = id)])
      """;

  /**
   * Each type within a column's type, with each constraint of a domain. The text of a supported
   * type means the same value in every later session, and {@link TableGuard#COLUMN_SIGNATURE} has
   * the labels of a supported enum.
   */
  private static final String TYPE_PARTS =
      """
      WITH RECURSIVE parts(name, column_type, id) AS (
        SELECT attname, atttypid, atttypid FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped
        UNION SELECT name, column_type, part FROM parts JOIN pg_type ON oid = id, %s part
        WHERE part > 0)
      SELECT name, format_type(id, NULL), CASE
          WHEN typtype = 'e' THEN (SELECT id IN (oid, typelem, typbasetype) FROM pg_type WHERE oid = column_type)
          WHEN typtype <> 'b' OR typcategory = 'A' THEN typtype NOT IN ('c', 'p')
          WHEN id < 16384 THEN typname !~ '^(reg|pg_|money$|aclitem$)'
          ELSE (SELECT provolatile = 'i' FROM pg_proc WHERE oid = typinput) END,
        typnotnull OR conbin NOTNULL, conname, conbin::text, convalidated, format_type(column_type, -1)
      FROM parts JOIN pg_type y ON y.oid = id LEFT JOIN pg_constraint ON contypid = id AND contype = 'c'
      ORDER BY name, id, conname
      """
          .formatted(INNER_TYPES);

  /** A literal, as {@code pg_get_expr} prints it. */
  private static final Pattern CONSTANT =
      Pattern.compile("(?:true|false|NULL|[\\d.]+|(?:'[^']*')++)(?:::[a-z ]+)?");

  /** Likewise for a type that is held as text, which may also be an array of literals. */
  private static final Pattern OPAQUE_CONSTANT =
      Pattern.compile(
          "(?:%1$s|ARRAY\\[(?:%1$s%2$s(?:, )?){0,100}])%2$s"
              .formatted(
                  "(?:[\\d.]++|(?:'[^']*')++)",
                  "(?:::[\\w .\"]++(?:\\(\\d++(?:,\\d++)?\\)[a-z ]*+)?(?:\\[])?)?"));

  private static final Pattern SCHEMA_PREFIX = Pattern.compile("^(?:[^\".]+|(?:\"[^\"]*\")+)\\.");
  private static final Pattern DECIMAL_TYPE = Pattern.compile("numeric\\((\\d+),(\\d+)\\)");
  private static final Pattern LENGTH_TYPE = Pattern.compile("character( varying)?\\((\\d+)\\)");
  private static final Pattern ROUNDED_TIMESTAMP_TYPE =
      Pattern.compile("timestamp\\([0-5]\\) with(out)? time zone");
  private static final int MAX_DECIMAL_PRECISION = 18;

  /** {@code castType} lacks the modifier, since a cast to that would truncate. */
  private record SqlColumn(
      int number,
      String name,
      String type,
      String castType,
      boolean isNullable,
      @Nullable String defaultExpression,
      boolean isGenerated,
      boolean hasEnum,
      List<String> labels) {}

  private record TypePart(
      String column,
      String type,
      boolean isSupported,
      boolean isConstrained,
      @Nullable String constraint,
      @Nullable String tree,
      boolean isValidated,
      String columnType) {}

  void readColumns(boolean includesDefaults) throws SQLException {
    for (SqlColumn sql :
        session.query(
            COLUMNS,
            row ->
                new SqlColumn(
                    row.getInt(1),
                    row.getString(2),
                    row.getString(3),
                    row.getString(4),
                    row.getBoolean(5),
                    row.getString(6),
                    row.getBoolean(7),
                    row.getBoolean(8),
                    readLabels(row.getArray(9))),
            qualifiedName)) {
      if (stored.ignoredNames.contains(sql.name())) {
        continue;
      }
      stored.columnNames.put(sql.number(), sql.name());
      stored.baseTypes.put(sql.name(), sql.castType());
      try {
        Column column = sql.isNullable() ? convertType(sql).withNullable() : convertType(sql);
        requireKeyType(column, sql);
        if (sql.isGenerated()) {
          column = column.withTraits(column.traits().withGeneration());
        } else if (includesDefaults) {
          column = addDefault(column, sql);
        }
        stored.columns.put(sql.name(), column);
      } catch (TwofoldException e) {
        stored.violations.add(e.getError().message());
      } catch (SQLException e) {
        // Class 22 has the data exceptions. An open transaction accepts no further statement.
        if (!String.valueOf(e.getSQLState()).startsWith("22") || session.isInTransaction()) {
          throw e;
        }
        stored.violations.add(
            "the default of column %s fails: %s".formatted(sql.name(), e.getMessage()));
      }
    }
    for (TypePart part :
        session.query(
            TYPE_PARTS,
            row ->
                new TypePart(
                    row.getString(1),
                    row.getString(2),
                    row.getBoolean(3),
                    row.getBoolean(4),
                    row.getString(5),
                    row.getString(6),
                    row.getBoolean(7),
                    row.getString(8)),
            qualifiedName)) {
      if (!stored.ignoredNames.contains(part.column())) {
        checkTypePart(part);
      }
    }
  }

  private static List<String> readLabels(@Nullable Array labels) throws SQLException {
    return labels == null ? List.of() : List.of((String[]) labels.getArray());
  }

  private void checkTypePart(TypePart part) throws SQLException {
    if (!part.isSupported()) {
      stored.violations.add(
          "column %s has the unsupported type %s; ALTER TABLE %s ALTER %s TYPE text replaces it"
              .formatted(part.column(), part.type(), qualifiedName, quoteName(part.column())));
    }
    if (part.isConstrained()) {
      stored.requireDryRun(List.of(part.column()), "domain " + part.type() + " has a constraint");
    }
    if (part.tree() != null && part.constraint() != null) {
      if (new ExpressionTree(part.tree()).hasTextCast()) {
        stored.settingDependentFailures.add(
            "num_nulls(%s::text::%s) < 0".formatted(quoteName(part.column()), part.columnType()));
      }
      String defect =
          part.isValidated() ? new ExpressionTree(part.tree()).findDefect(session) : "is NOT VALID";
      if (defect != null) {
        stored.violations.add(
            "constraint %1$s of domain %2$s %3$s; ALTER DOMAIN %2$s DROP CONSTRAINT %1$s removes it"
                .formatted(quoteName(part.constraint()), part.type(), defect));
      }
    }
  }

  private void requireKeyType(Column column, SqlColumn sql) {
    if (stored.keyNames.contains(sql.name())
        && (column.traits().isOpaque() || column.traits().isReal() || sql.isGenerated())) {
      throw createError(
          "key column %s %s, so Twofold cannot compare its values"
              .formatted(
                  sql.name(), sql.isGenerated() ? "is generated" : "has the type " + sql.type()));
    }
  }

  /**
   * A key precedes the dry run, and a dry run cannot advance a sequence. So such a column loses its
   * computed default, and a write without it is refused.
   */
  private Column addDefault(Column column, SqlColumn sql) throws SQLException {
    String expression = sql.defaultExpression();
    if (expression == null) {
      if (!sql.isNullable() && !stored.keyNames.contains(sql.name())) {
        stored.requiredNames.add(sql.name());
      }
      return column;
    }
    if (!column.traits().isOpaque() && CONSTANT.matcher(expression).matches()) {
      // A cast to varchar(n) would truncate.
      return session
          .query(
              "SELECT (%s)::%s".formatted(expression, SqlType.formatType(column.withMaxLength(0))),
              row -> Optional.ofNullable(SqlType.readValue(row, 1, column)))
          .getFirst()
          .map(value -> column.withDefault(trimExcessSpaces(value, column.maxLength())))
          .orElseThrow(
              () ->
                  createError(
                      "the default of column %s is %s, which Twofold cannot represent"
                          .formatted(sql.name(), expression)));
    }
    boolean usesSequence = expression.contains("nextval(");
    if (usesSequence && sql.isNullable()) {
      throw createError(
          "column %s is nullable and has the default %s, in whose place Twofold would write null; ALTER TABLE %s ALTER %s SET NOT NULL makes each write give it"
              .formatted(sql.name(), expression, qualifiedName, quoteName(sql.name())));
    }
    return addOpaqueConstant(column, sql, expression)
        .withTraits(
            column
                .traits()
                .withComputedDefault(!usesSequence && !stored.keyNames.contains(sql.name())));
  }

  /** An assignment to {@code varchar(maxLength)} drops an excess that consists of spaces. */
  private static Value trimExcessSpaces(Value value, int maxLength) {
    if (maxLength == 0
        || !(value instanceof Value.Text(String text))
        || text.codePointCount(0, text.length()) <= maxLength) {
      return value;
    }
    int end = text.offsetByCodePoints(0, maxLength);
    return text.chars().skip(end).allMatch(each -> each == ' ')
        ? Value.of(text.substring(0, end))
        : value;
  }

  /** Dry runs still compute this default, but a restore or an import keeps only a constant. */
  private Column addOpaqueConstant(Column column, SqlColumn sql, String expression)
      throws SQLException {
    if (!column.traits().isOpaque() || !OPAQUE_CONSTANT.matcher(expression).matches()) {
      return column;
    }
    List<String> texts =
        session.queryStrings(
            "SELECT printed FROM concat((%s)::%s) printed WHERE octet_length(printed) <= %d"
                .formatted(expression, sql.type(), Limits.MAX_DEFAULT_VALUE_BYTES));
    if (!PrintedTypes.getExactCast(column).isEmpty()) {
      texts = XmlDefaults.correctTexts(session, qualifiedName, column, texts);
    }
    if (texts.isEmpty()) {
      stored.unrecordedLiteralNames.add(column.name());
      return column;
    }
    return column.withDefault(Value.of(texts.getFirst()));
  }

  private static Column convertType(SqlColumn sql) {
    String name = sql.name();
    Matcher decimal = DECIMAL_TYPE.matcher(sql.type());
    if (decimal.matches()) {
      int precision = Integer.parseInt(decimal.group(1));
      int scale = Integer.parseInt(decimal.group(2));
      if (precision <= MAX_DECIMAL_PRECISION && scale <= precision) {
        return Column.ofDecimal(name, precision, scale);
      }
    }
    Matcher length = LENGTH_TYPE.matcher(sql.type());
    if (length.matches()) {
      return Column.of(name, ColumnType.STRING)
          .withMaxLength(Integer.parseInt(length.group(2)))
          .withTraits(SqlTraits.NONE.withType(length.group(1) == null ? SqlTraits.CHAR : ""));
    }
    if (ROUNDED_TIMESTAMP_TYPE.matcher(sql.type()).matches()) {
      return Column.of(name, ColumnType.TIMESTAMP).withTraits(SqlTraits.NONE.withCheck());
    }
    return switch (sql.type().replace("timestamp(6)", "timestamp")) {
      case "bigint" -> Column.of(name, ColumnType.INT64);
      case "integer" -> createIntegerColumn(name, Integer.MIN_VALUE, Integer.MAX_VALUE);
      case "smallint" -> createIntegerColumn(name, Short.MIN_VALUE, Short.MAX_VALUE);
      case "double precision" -> Column.of(name, ColumnType.FLOAT64);
      case "real" ->
          Column.of(name, ColumnType.FLOAT64).withTraits(SqlTraits.NONE.withType(SqlTraits.REAL));
      case "text", "character varying" -> Column.of(name, ColumnType.STRING);
      case "boolean" -> Column.of(name, ColumnType.BOOL);
      case "date" -> Column.of(name, ColumnType.DATE);
      case "uuid" -> Column.of(name, ColumnType.UUID);
      case "bytea" -> Column.of(name, ColumnType.BYTES);
      case "timestamp with time zone", "timestamp without time zone" ->
          Column.of(name, ColumnType.TIMESTAMP);
      case "bpchar" ->
          throw createError(
              "column %s has the type bpchar without a length, whose trailing spaces Twofold would lose; alter it to text"
                  .formatted(name));
      default -> createOpaqueColumn(sql);
    };
  }

  private static Column createOpaqueColumn(SqlColumn sql) {
    String type = sql.castType();
    String comparedType =
        type.equals("numeric")
            ? sql.type()
            : sql.hasEnum() ? type : SCHEMA_PREFIX.matcher(type).replaceFirst("");
    return Column.of(sql.name(), ColumnType.STRING)
        .withTraits(
            SqlTraits.NONE
                .withType(type)
                .withComparedType(comparedType.equals(type) ? "" : comparedType)
                .withLabels(sql.labels())
                .withCheck());
  }

  private static Column createIntegerColumn(String name, long min, long max) {
    return Column.of(name, ColumnType.INT64).withMin(Value.of(min)).withMax(Value.of(max));
  }

  private static TwofoldException createError(String message) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, message);
  }
}
