package io.twofold.model;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The type of a column. Ordinals are stored. */
public enum ColumnType {
  INT64,
  FLOAT64,
  STRING,
  BOOL,
  BYTES,
  TIMESTAMP;

  /** Returns the name used in schemas and messages. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Returns {@code value} as this type. An integer converts to float64, and a string to bytes (from
   * base64) or a timestamp (from RFC 3339), which is how JSON carries them. Null stays null.
   *
   * @throws TwofoldException INVALID, naming {@code columnName}, if there is no such conversion
   */
  public Value convert(Value value, String columnName) {
    Value converted;
    try {
      converted = value instanceof Value.Null ? value : convertOrNull(value, columnName);
    } catch (IllegalArgumentException | DateTimeException e) {
      converted = null;
    }
    if (converted == null) {
      String actual = value.toString();
      throw TwofoldException.invalid(
          ErrorCode.TYPE_MISMATCH,
          "column %s expects %s, got %s"
              .formatted(
                  columnName, getLabel(), actual.substring(0, Math.min(actual.length(), 80))));
    }
    return converted;
  }

  private @Nullable Value convertOrNull(Value value, String columnName) {
    if (value instanceof Value.Text text) {
      return switch (this) {
        case STRING -> Value.of(Limits.requireWellFormed(text.value(), columnName));
        case BYTES -> Value.of(Base64.getDecoder().decode(text.value()));
        case TIMESTAMP -> Value.of(OffsetDateTime.parse(text.value()).toInstant());
        case INT64, FLOAT64, BOOL -> null;
      };
    }
    if (this == FLOAT64 && value instanceof Value.Int64 integer) {
      return Value.of((double) integer.value());
    }
    boolean matches =
        switch (this) {
          case INT64 -> value instanceof Value.Int64;
          case FLOAT64 -> value instanceof Value.Float64 number && Double.isFinite(number.value());
          case BOOL -> value instanceof Value.Bool;
          case BYTES -> value instanceof Value.Bytes;
          case TIMESTAMP -> value instanceof Value.Timestamp;
          case STRING -> false;
        };
    return matches ? value : null;
  }
}
