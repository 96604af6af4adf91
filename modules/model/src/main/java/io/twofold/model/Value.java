package io.twofold.model;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The value of one column. */
public sealed interface Value {
  Value NULL = new Null();

  /** The type of {@link #NULL}. */
  final class Null implements Value {
    private Null() {}

    @Override
    public String toString() {
      return "Null";
    }
  }

  record Int64(long value) implements Value {}

  record Float64(double value) implements Value {}

  /** A string. It is also accepted for each type that JSON writes as a string. */
  record Text(String value) implements Value {}

  record Bool(boolean value) implements Value {}

  record Timestamp(Instant value) implements Value {}

  record Decimal(BigDecimal value) implements Value {
    /** Longer text is not read as a decimal. Each result of an expression is shorter. */
    public static final int MAX_TEXT_CHARS = 1_024;

    private static final int MAX_PLAIN_SCALE = 40;

    /** Returns the digits, with an exponent only if no column has such a scale. */
    public String format() {
      return Math.abs((long) value.scale()) <= MAX_PLAIN_SCALE
          ? value.toPlainString()
          : value.toString();
    }
  }

  record Date(LocalDate value) implements Value {}

  record Uuid(UUID value) implements Value {}

  record Bytes(byte[] value) implements Value {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Bytes bytes && Arrays.equals(value, bytes.value);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(value);
    }

    @Override
    public String toString() {
      return "Bytes[" + Base64.getEncoder().encodeToString(value) + "]";
    }
  }

  static Value of(long value) {
    return new Int64(value);
  }

  static Value of(double value) {
    return new Float64(value);
  }

  static Value of(String value) {
    return new Text(value);
  }

  static Value of(boolean value) {
    return new Bool(value);
  }

  static Value of(Instant value) {
    return new Timestamp(value);
  }

  static Value of(byte[] value) {
    return new Bytes(value);
  }

  static Value of(BigDecimal value) {
    return new Decimal(value);
  }

  static Value of(LocalDate value) {
    return new Date(value);
  }

  static Value of(UUID value) {
    return new Uuid(value);
  }

  /** Returns the value of an int64 column. */
  default long asLong() {
    return ((Int64) this).value();
  }

  /** Returns the value of a string column. */
  default String asString() {
    return ((Text) this).value();
  }

  /** Returns the value of a decimal column, with the column's scale. */
  default BigDecimal asDecimal() {
    return ((Decimal) this).value();
  }

  /** Returns the value of a timestamp column. */
  default Instant asInstant() {
    return ((Timestamp) this).value();
  }

  /** Returns the value of a date column. */
  default LocalDate asDate() {
    return ((Date) this).value();
  }

  /** Returns the value of a uuid column. */
  default UUID asUuid() {
    return ((Uuid) this).value();
  }

  /** Formats the value for an error message. Long strings are cut. */
  default String describe() {
    return ValueText.describe(this);
  }
}
