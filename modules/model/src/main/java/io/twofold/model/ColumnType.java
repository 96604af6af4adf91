package io.twofold.model;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The type of a column. Ordinals are stored. */
public enum ColumnType {
  INT64("an integer of 64 bits, without a point or quotes"),
  FLOAT64("a finite number, without quotes"),
  STRING("text in quotes"),
  BOOL("true or false"),
  BYTES("a base64 string"),
  TIMESTAMP("an RFC 3339 time in the UTC years 0000 to 9999, such as \"2027-01-07T10:00:00Z\""),
  /** An exact number, with the precision and scale of its {@link Column}. */
  DECIMAL("an exact number or a string"),
  DATE("a day of the years 0000 to 9999, such as \"2027-01-07\""),
  UUID("a string such as \"123e4567-e89b-12d3-a456-426614174000\"");

  private final String format;

  ColumnType(String format) {
    this.format = format;
  }

  /** Returns the name used in schemas and messages. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Returns the most bytes by which a value in a reply exceeds its stored size and the 16 bytes
   * that each column counts for its framing.
   */
  public int getMaxExpansionBytes() {
    return switch (this) {
      case UUID, DECIMAL -> 13;
      case DATE, TIMESTAMP -> 9;
      case INT64, FLOAT64, STRING, BOOL, BYTES -> 0;
    };
  }

  /** Returns whether {@code row.add} accepts the type. */
  public boolean isNumeric() {
    return this == INT64 || this == FLOAT64 || this == DECIMAL;
  }

  /** Returns what {@code text} stands for in this type, or null if it is not valid. */
  public @Nullable Value parseValue(String text) {
    return ValueText.parse(this, text);
  }

  /**
   * Returns a stored or exported value in a form that can be written, even if its year is extended.
   */
  public Value allowExtendedYear(Value value) {
    if (value instanceof Value.Timestamp time && !ValueText.hasFourDigitYear(time.value())) {
      return this == TIMESTAMP ? allowExtendedYear(Value.of(time.describe())) : value;
    }
    return this == TIMESTAMP && ValueText.hasExtendedYear(value)
        ? Value.of(value.asString() + ValueText.EXTENDED_YEAR_SUFFIX)
        : value;
  }

  boolean allowsBounds() {
    return isNumeric() || this == TIMESTAMP || this == DATE;
  }

  String describeFormat() {
    return format;
  }
}
