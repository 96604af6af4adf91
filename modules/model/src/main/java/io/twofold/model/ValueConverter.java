package io.twofold.model;

import java.math.BigDecimal;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values that callers give to the type of one column. No conversion rounds a decimal.
 */
record ValueConverter(
    String columnName, ColumnType type, int precision, int scale, boolean isReal) {
  private static final int MAX_QUOTED_CODE_POINTS = 80;

  /** Returns {@code value} as the column's type, or throws an INVALID {@link TwofoldException}. */
  Value convert(Value value) {
    Value converted;
    if (value instanceof Value.Null) {
      return value;
    } else if (!(value instanceof Value.Text text)) {
      converted = convertTyped(value);
    } else if (type == ColumnType.STRING) {
      Limits.requireWellFormed(text.value(), columnName);
      return value;
    } else {
      Value parsed = ValueText.parse(type, text.value());
      converted = parsed == null || type == ColumnType.TIMESTAMP ? parsed : convertTyped(parsed);
    }
    if (converted == null) {
      throw createError(value);
    }
    return isReal ? roundToReal(converted) : converted;
  }

  /** Returns the float64 with the shortest decimal form of the nearest 32-bit number. */
  private Value roundToReal(Value value) {
    double number = ((Value.Float64) value).value();
    float rounded = (float) number;
    if (Float.isInfinite(rounded) || (rounded == 0 && number != 0)) {
      throw TwofoldException.invalid(
          ErrorCode.TYPE_MISMATCH,
          "column %s has the type real, whose range excludes %s".formatted(columnName, number));
    }
    double shortest = Double.parseDouble(Float.toString(rounded));
    return Value.of((float) shortest == rounded ? shortest : rounded);
  }

  void requireWritable(Value value) {
    if (type == ColumnType.TIMESTAMP
        && ValueText.hasExtendedYear(value)
        && !value.asString().endsWith(ValueText.EXTENDED_YEAR_SUFFIX)) {
      throw createError(value);
    }
  }

  String describeType() {
    return type == ColumnType.DECIMAL
        ? "decimal(" + precision + "," + scale + ")"
        : type.getLabel();
  }

  private @Nullable Value convertTyped(Value value) {
    boolean matches =
        switch (type) {
          case INT64 -> value instanceof Value.Int64;
          case FLOAT64 -> value instanceof Value.Float64 number && Double.isFinite(number.value());
          case BOOL -> value instanceof Value.Bool;
          case BYTES -> value instanceof Value.Bytes;
          case TIMESTAMP ->
              value instanceof Value.Timestamp time && ValueText.hasFourDigitYear(time.value());
          case DATE -> value instanceof Value.Date date && ValueText.hasFourDigitYear(date.value());
          case UUID -> value instanceof Value.Uuid;
          case STRING, DECIMAL -> false;
        };
    if (matches) {
      return value;
    }
    BigDecimal number = toExactNumber(value);
    if (number != null && type == ColumnType.FLOAT64) {
      return Double.isFinite(number.doubleValue()) ? Value.of(number.doubleValue()) : null;
    }
    return number != null && type == ColumnType.DECIMAL ? fitDecimal(number) : null;
  }

  /** A float64 is not exact, but JSON's -0.0 arrives as one. */
  private static @Nullable BigDecimal toExactNumber(Value value) {
    if (value instanceof Value.Int64 integer) {
      return BigDecimal.valueOf(integer.value());
    }
    if (value instanceof Value.Decimal decimal) {
      return decimal.value();
    }
    return value.equals(Value.of(-0.0)) ? BigDecimal.ZERO : null;
  }

  private @Nullable Value fitDecimal(BigDecimal number) {
    if (number.signum() != 0 && (long) number.precision() - number.scale() > precision - scale) {
      return null;
    }
    BigDecimal shortest = number.stripTrailingZeros();
    return shortest.scale() > scale ? null : Value.of(shortest.setScale(scale));
  }

  private TwofoldException createError(Value value) {
    String format = type.describeFormat();
    if (type == ColumnType.DECIMAL) {
      format +=
          " with at most %d digits before the point and %d after"
              .formatted(precision - scale, scale);
    }
    StringBuilder actual =
        new StringBuilder(
            type == ColumnType.DECIMAL && value instanceof Value.Float64 ? "the float64 " : "");
    value.describe().codePoints().limit(MAX_QUOTED_CODE_POINTS).forEach(actual::appendCodePoint);
    return TwofoldException.invalid(
        ErrorCode.TYPE_MISMATCH,
        "column %s expects %s (%s), got %s".formatted(columnName, describeType(), format, actual));
  }
}
