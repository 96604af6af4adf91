package io.twofold.model;

import static io.twofold.model.Bounds.isOrdered;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table. The constructor converts the default and the bounds to the column's type,
 * and throws an INVALID {@link TwofoldException} if they contradict each other.
 *
 * @param min the inclusive lower bound of a numeric, timestamp or date column
 * @param precision the digits of a decimal, from 1 to 18; 0 for any other type
 * @param scale the digits of a decimal that follow the point
 * @param maxLength the most code points of a string, or 0 for no limit
 */
public record Column(
    String name,
    ColumnType type,
    boolean nullable,
    @Nullable Value defaultValue,
    @Nullable Value min,
    @Nullable Value max,
    int precision,
    int scale,
    int maxLength,
    SqlTraits traits) {
  private static final int MAX_PRECISION = 18;

  /** That of PostgreSQL's {@code varchar}. */
  private static final int MAX_LENGTH_LIMIT = 10_485_760;

  public Column {
    Catalog.requireValidName(name, "column");
    boolean isDecimal = type == ColumnType.DECIMAL;
    if (isDecimal != (precision != 0)
        || precision > MAX_PRECISION
        || scale < 0
        || scale > precision) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "column %s of type %s %s"
              .formatted(
                  name,
                  type.getLabel(),
                  isDecimal
                      ? "needs a precision from 1 to 18 and a scale from 0 to the precision, got precision %d and scale %d"
                          .formatted(precision, scale)
                      : "cannot have precision or scale"));
    }
    ValueConverter converter = new ValueConverter(name, type, precision, scale, traits.isReal());
    defaultValue = convertOptional(converter, defaultValue);
    min = convertOptional(converter, min);
    max = convertOptional(converter, max);
    if ((min != null || max != null) && !type.allowsBounds()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "column %s of type %s cannot have min or max".formatted(name, type.getLabel()));
    }
    if (maxLength < 0 || maxLength > (type == ColumnType.STRING ? MAX_LENGTH_LIMIT : 0)) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "column %s of type %s has max_length %d; only a string has one, from 1 to %d"
              .formatted(name, type.getLabel(), maxLength, MAX_LENGTH_LIMIT));
    }
    if (exceedsLength(defaultValue, maxLength)) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "the default of column %s exceeds its max_length of %d".formatted(name, maxLength));
    }
    if (measureContent(defaultValue) > Limits.MAX_DEFAULT_VALUE_BYTES) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "the default of column "
              + name
              + " exceeds "
              + Limits.MAX_DEFAULT_VALUE_BYTES
              + " bytes");
    }
    if (!isOrdered(min, max) || !isOrdered(min, defaultValue) || !isOrdered(defaultValue, max)) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "column " + name + " must have min <= default <= max");
    }
  }

  /** Creates a column without {@link SqlTraits}. */
  public Column(
      String name,
      ColumnType type,
      boolean nullable,
      @Nullable Value defaultValue,
      @Nullable Value min,
      @Nullable Value max,
      int precision,
      int scale,
      int maxLength) {
    this(name, type, nullable, defaultValue, min, max, precision, scale, maxLength, SqlTraits.NONE);
  }

  /** Creates a column without a maximum length. */
  public Column(
      String name,
      ColumnType type,
      boolean nullable,
      @Nullable Value defaultValue,
      @Nullable Value min,
      @Nullable Value max,
      int precision,
      int scale) {
    this(name, type, nullable, defaultValue, min, max, precision, scale, 0);
  }

  /** Creates a column of any type but decimal. */
  public Column(
      String name,
      ColumnType type,
      boolean nullable,
      @Nullable Value defaultValue,
      @Nullable Value min,
      @Nullable Value max) {
    this(name, type, nullable, defaultValue, min, max, 0, 0);
  }

  /** Returns a NOT NULL column with no default and no bounds. */
  public static Column of(String name, ColumnType type) {
    return new Column(name, type, false, null, null, null);
  }

  /** Like {@link #of}, for a decimal. */
  public static Column ofDecimal(String name, int precision, int scale) {
    return new Column(name, ColumnType.DECIMAL, false, null, null, null, precision, scale);
  }

  /** Like the constructor, but accepts the extended years that earlier releases stored. */
  public static Column ofStored(
      String name,
      ColumnType type,
      boolean nullable,
      @Nullable Value defaultValue,
      @Nullable Value min,
      @Nullable Value max,
      int precision,
      int scale) {
    return new Column(
        name,
        type,
        nullable,
        allowExtendedYear(type, defaultValue),
        allowExtendedYear(type, min),
        allowExtendedYear(type, max),
        precision,
        scale);
  }

  public Column withName(String newName) {
    return ofStored(newName, type, nullable, defaultValue, min, max, precision, scale)
        .withLengthAndTraits(maxLength, traits);
  }

  public Column withNullable() {
    return ofStored(name, type, true, defaultValue, min, max, precision, scale)
        .withLengthAndTraits(maxLength, traits);
  }

  public Column withDefault(Value value) {
    return ofStored(name, type, nullable, convertNew(value), min, max, precision, scale)
        .withLengthAndTraits(maxLength, traits);
  }

  public Column withMin(Value value) {
    return ofStored(name, type, nullable, defaultValue, convertNew(value), max, precision, scale)
        .withLengthAndTraits(maxLength, traits);
  }

  public Column withMax(Value value) {
    return ofStored(name, type, nullable, defaultValue, min, convertNew(value), precision, scale)
        .withLengthAndTraits(maxLength, traits);
  }

  /** Replaces each bound that is not null. {@link Value#NULL} removes a bound. */
  Column withBounds(@Nullable Value newMin, @Nullable Value newMax) {
    return ofStored(
            name,
            type,
            nullable,
            defaultValue,
            newMin == null ? min : convertNew(newMin),
            newMax == null ? max : convertNew(newMax),
            precision,
            scale)
        .withLengthAndTraits(maxLength, traits);
  }

  public Column withMaxLength(int length) {
    return withLengthAndTraits(length, traits);
  }

  public Column withTraits(SqlTraits newTraits) {
    return withLengthAndTraits(maxLength, newTraits);
  }

  private Column withLengthAndTraits(int length, SqlTraits newTraits) {
    return length == maxLength && newTraits.equals(traits)
        ? this
        : new Column(
            name,
            type,
            nullable,
            allowExtendedYear(type, defaultValue),
            allowExtendedYear(type, min),
            allowExtendedYear(type, max),
            precision,
            scale,
            length,
            newTraits);
  }

  private ValueConverter createConverter() {
    return new ValueConverter(name, type, precision, scale, traits.isReal());
  }

  /** Returns the type's label, with a decimal's precision and scale. */
  public String describeType() {
    return createConverter().describeType();
  }

  /**
   * Returns {@code value} as this column's type. Exact numbers convert to float64 and decimal, and
   * a string to each type that JSON writes as one. Null stays null.
   *
   * @throws TwofoldException INVALID if there is no such conversion
   */
  public Value convert(Value value) {
    return createConverter().convert(value);
  }

  /** Throws an INVALID {@link TwofoldException} for a value that serves only to look rows up. */
  public void requireWritable(Value value) {
    createConverter().requireWritable(value);
  }

  /**
   * Returns a converted value as rows and keys store it, in the same order: a decimal as its
   * unscaled int64, a date as the int64 of its days since 1970, and a uuid as 16 bytes.
   */
  public Value toStored(Value value) {
    if (value instanceof Value.Decimal decimal) {
      return Value.of(decimal.value().unscaledValue().longValueExact());
    } else if (value instanceof Value.Date date) {
      return Value.of(date.value().toEpochDay());
    } else if (value instanceof Value.Uuid uuid) {
      return Value.of(
          ByteBuffer.allocate(2 * Long.BYTES)
              .putLong(uuid.value().getMostSignificantBits())
              .putLong(uuid.value().getLeastSignificantBits())
              .array());
    }
    return value;
  }

  /** Reverses {@link #toStored}. */
  public Value fromStored(Value stored) {
    if (type == ColumnType.DECIMAL && stored instanceof Value.Int64 unscaled) {
      return Value.of(BigDecimal.valueOf(unscaled.value(), scale));
    } else if (type == ColumnType.DATE && stored instanceof Value.Int64 day) {
      return Value.of(LocalDate.ofEpochDay(day.value()));
    } else if (type == ColumnType.UUID && stored instanceof Value.Bytes bytes) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes.value());
      return Value.of(new UUID(buffer.getLong(), buffer.getLong()));
    }
    return stored;
  }

  /** Returns whether a value of this column's type, or null, respects the bounds. */
  public boolean isWithinBounds(Value value) {
    return getBounds().contains(value);
  }

  /** Returns why {@code value} is too long for this column, or null. */
  public @Nullable String findLengthError(Value value) {
    if (traits.maxBytes() > 0 && measureContent(value) > traits.maxBytes()) {
      return "the value exceeds the %d bytes that its index in PostgreSQL can hold"
          .formatted(traits.maxBytes());
    }
    if (traits.type().equals(SqlTraits.CHAR)
        && value instanceof Value.Text text
        && text.value().endsWith(" ")) {
      return "a value of type char(%d) cannot end with a space, which PostgreSQL would ignore"
          .formatted(maxLength);
    }
    return exceedsLength(value, maxLength)
        ? "the string exceeds the max_length of %d characters".formatted(maxLength)
        : null;
  }

  private static boolean exceedsLength(@Nullable Value value, int maxLength) {
    return maxLength > 0
        && value instanceof Value.Text text
        && text.value().codePointCount(0, text.value().length()) > maxLength;
  }

  Bounds getBounds() {
    return new Bounds(min, max);
  }

  /** Returns whether every value within the bounds and length of {@code other} is within these. */
  public boolean isAsWideAs(Column other) {
    return (min == null || (other.min != null && isOrdered(min, other.min)))
        && (max == null || (other.max != null && isOrdered(other.max, max)))
        && (maxLength == 0 || (other.maxLength > 0 && other.maxLength <= maxLength));
  }

  /**
   * Returns whether PostgreSQL has replaced {@link #defaultValue}, which then is only the value in
   * the stored rows that precede the column.
   */
  public boolean hasOutdatedDefault() {
    return defaultValue != null && traits.hasComputedDefault() && !traits.isOpaque();
  }

  /**
   * Returns whether writes take a default that {@code stored}, its definition in PostgreSQL, lacks.
   */
  public boolean hasOtherDefault(Column stored) {
    return !traits.isComputed()
        && stored.name.equals(name)
        && (stored.traits.hasComputedDefault()
            || !Objects.equals(stored.defaultValue, defaultValue));
  }

  /** Returns whether {@link #toCopy} has another default. */
  public boolean hasReplacedDefault() {
    return hasOutdatedDefault() || (traits.changedDefault() != null && !traits.isOpaque());
  }

  /**
   * Returns the column of a restored or imported table. It has PostgreSQL's present constant as its
   * default, or none if that is unknown or outside the column's bounds.
   */
  public Column toCopy() {
    Column copy = withTraits(traits.toCopy());
    if (!hasReplacedDefault()) {
      return copy;
    }
    Value changed = traits.changedDefault();
    return copy.withDefault(
        changed != null && isWithinBounds(changed) && findLengthError(changed) == null
            ? changed
            : Value.NULL);
  }

  /** Returns the length of a string or bytes default, and 0 for any other. */
  public int getDefaultByteCount() {
    return measureContent(defaultValue);
  }

  private @Nullable Value convertNew(Value value) {
    return convertOptional(createConverter(), value);
  }

  /** Returns the size of a string in UTF-8 or of bytes, and 0 for any other value. */
  public static int measureContent(@Nullable Value value) {
    if (value instanceof Value.Text text) {
      return text.value().getBytes(UTF_8).length;
    }
    return value instanceof Value.Bytes bytes ? bytes.value().length : 0;
  }

  private static @Nullable Value convertOptional(ValueConverter converter, @Nullable Value value) {
    if (value == null || value instanceof Value.Null) {
      return null;
    }
    converter.requireWritable(value);
    return converter.convert(value);
  }

  private static @Nullable Value allowExtendedYear(ColumnType type, @Nullable Value value) {
    return value == null ? null : type.allowExtendedYear(value);
  }
}
