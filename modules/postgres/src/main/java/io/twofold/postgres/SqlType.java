package io.twofold.postgres;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SqlTraits;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** How the values of a {@link ColumnType} travel to and from PostgreSQL, without loss. */
final class SqlType {
  private static final Instant MIN_TIME = Instant.parse("0001-01-01T00:00:00Z");
  private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59.999999Z");

  private SqlType() {}

  static String getName(Column column) {
    return switch (column.type()) {
      case INT64 -> "int8";
      case FLOAT64 -> "float8";
      case STRING -> "text";
      case BOOL -> "bool";
      case BYTES -> "bytea";
      case TIMESTAMP -> "timestamptz";
      case DECIMAL -> "numeric";
      case DATE -> "date";
      case UUID -> "uuid";
    };
  }

  /** Returns {@link #getName} with a decimal's precision and scale, or a string's length. */
  static String formatType(Column column) {
    if (column.maxLength() > 0) {
      return "varchar(%d)".formatted(column.maxLength());
    }
    return column.type() == ColumnType.DECIMAL
        ? "numeric(%s, %s)".formatted(column.precision(), column.scale())
        : getName(column);
  }

  static boolean hasVariableLength(Column column) {
    return column.type() == ColumnType.STRING || column.type() == ColumnType.BYTES;
  }

  /**
   * Returns the most that a value takes in a heap page, with padding, once long ones are moved out.
   */
  static int getMaxInlineBytes(Column column) {
    return switch (column.type()) {
      case INT64, FLOAT64, BOOL, TIMESTAMP, DATE -> 8;
      case DECIMAL, UUID -> 16;
      // The longest built-in type of fixed size is name.
      case STRING, BYTES -> column.traits().isOpaque() ? 72 : 24;
    };
  }

  static boolean isInRange(Instant time) {
    return !time.isBefore(MIN_TIME) && !time.isAfter(MAX_TIME);
  }

  /** Returns why PostgreSQL cannot store {@code value} exactly, or null. */
  static @Nullable String findValidationError(Value value) {
    return switch (value) {
      case Value.Text(String text) when text.indexOf('\0') >= 0 ->
          "PostgreSQL cannot store the character U+0000 in text";
      case Value.Timestamp(Instant time) when !time.truncatedTo(ChronoUnit.MICROS).equals(time) ->
          "PostgreSQL stores whole microseconds, got " + time;
      case Value.Timestamp(Instant time) when !isInRange(time) ->
          "with PostgreSQL the year must be from 1 to 9999, got " + time;
      case Value.Date(LocalDate date) when date.getYear() < 1 || date.getYear() > 9999 ->
          "with PostgreSQL the year must be from 1 to 9999, got " + date;
      case Value.Float64(double number) when !Double.isFinite(number) -> number + " is not finite";
      default -> null;
    };
  }

  /**
   * Returns the SQL condition that Twofold can represent a stored value, or null if it always can.
   */
  static @Nullable String findValueCondition(Column column) {
    String name = SqlSession.quoteName(column.name());
    if (column.traits().isOpaque()) {
      // Each flush of the row parses this text.
      return "%s::text = %s::text".formatted(formatInput(column, name + "::text"), name);
    }
    return switch (column.type()) {
      case INT64, STRING, BOOL, BYTES, UUID -> null;
      case FLOAT64, DECIMAL -> "abs(%s) < 'Infinity'".formatted(name);
      case TIMESTAMP, DATE -> "%s BETWEEN '%s' AND '%s'".formatted(name, MIN_TIME, MAX_TIME);
    };
  }

  static String formatLiteral(Value value) {
    return SqlSession.quoteText(formatText(value));
  }

  /** Returns the text that PostgreSQL parses as {@code value}, which must not be null. */
  static String formatText(Value value) {
    Object element = requireNonNull(toJdbc(value));
    return element instanceof byte[] bytes
        ? "\\x" + HexFormat.of().formatHex(bytes)
        : element.toString();
  }

  /** Returns the SQL for a parameter from {@link #toJdbc}. */
  static String formatParameter(Column column) {
    return formatInput(column, "?::%s::%s".formatted(getTransportName(column), getName(column)));
  }

  /** Converts an expression of the type {@link #getName} to one that the column accepts. */
  static String formatInput(Column column, String expression) {
    SqlTraits traits = column.traits();
    return traits.type().isEmpty() || traits.isReal()
        ? expression
        : expression + "::" + traits.type();
  }

  /** Is {@link #findValidationError(Value)} for a key, which must equal no other key in SQL. */
  static boolean isStorableKey(Column column, Value value) {
    return findValidationError(value) == null
        && !(column.traits().type().equals(SqlTraits.CHAR) && value.asString().endsWith(" "));
  }

  /** Returns the SQL for a parameter from {@link #createArray}. */
  static String formatArrayParameter(Column column) {
    return "?::%s[]::%s[]".formatted(getTransportName(column), getName(column));
  }

  static Object createArray(
      SqlSession session, Column column, int length, IntFunction<Value> getValue)
      throws SQLException {
    // The driver chooses its binary encoding by the array's class.
    @Nullable Object[] elements =
        switch (column.type()) {
          case INT64 -> new Long[length];
          case FLOAT64 -> new Double[length];
          case BOOL -> new Boolean[length];
          case BYTES -> new byte[length][];
          case STRING, TIMESTAMP, DECIMAL, DATE, UUID -> new String[length];
        };
    for (int index = 0; index < length; index++) {
      elements[index] = toJdbc(getValue.apply(index));
    }
    return session.createArray(getTransportName(column), elements);
  }

  static @Nullable Object toJdbc(Value value) {
    return switch (value) {
      case Value.Null _ -> null;
      case Value.Int64(long number) -> number;
      case Value.Float64(double number) -> number;
      case Value.Text(String text) -> text;
      case Value.Bool(boolean flag) -> flag;
      case Value.Bytes(byte[] bytes) -> bytes;
      case Value.Timestamp(Instant time) -> time.toString();
      case Value.Decimal(BigDecimal number) -> number.toPlainString();
      case Value.Date(LocalDate date) -> date.toString();
      case Value.Uuid(UUID uuid) -> uuid.toString();
    };
  }

  /**
   * Reads a result column that has been cast to {@link #getName}. Returns null for a value that
   * {@code column} cannot hold, such as NaN or infinity.
   */
  static @Nullable Value readValue(ResultSet row, int index, Column column) throws SQLException {
    Object stored =
        switch (column.type()) {
          case TIMESTAMP -> row.getObject(index, OffsetDateTime.class);
          case DATE -> row.getObject(index, LocalDate.class);
          default -> row.getObject(index);
        };
    if (stored == null) {
      return Value.NULL;
    }
    Value value =
        switch (column.type()) {
          case INT64 -> Value.of((long) stored);
          case FLOAT64 -> Value.of((double) stored);
          case STRING -> Value.of((String) stored);
          case BOOL -> Value.of((boolean) stored);
          case BYTES -> Value.of((byte[]) stored);
          case TIMESTAMP -> Value.of(((OffsetDateTime) stored).toInstant());
          case DECIMAL ->
              stored instanceof BigDecimal number ? Value.of(number) : Value.of((double) stored);
          case DATE -> Value.of((LocalDate) stored);
          case UUID -> Value.of((UUID) stored);
        };
    try {
      return findValidationError(value) == null ? column.convert(value) : null;
    } catch (TwofoldException _) {
      return null;
    }
  }

  private static String getTransportName(Column column) {
    return switch (column.type()) {
      case INT64, FLOAT64, BOOL, BYTES -> getName(column);
      case STRING, TIMESTAMP, DECIMAL, DATE, UUID -> "text";
    };
  }
}
