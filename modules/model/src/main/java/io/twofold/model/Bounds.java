package io.twofold.model;

import org.jspecify.annotations.Nullable;

/** An inclusive range of one column's values. It is empty if {@code min} is above {@code max}. */
public record Bounds(@Nullable Value min, @Nullable Value max) {
  public boolean isUnbounded() {
    return min == null && max == null;
  }

  /** A null value is within any bounds. */
  public boolean contains(Value value) {
    return !isBelowMin(value) && isOrdered(value, max);
  }

  public boolean isBelowMin(Value value) {
    return !isOrdered(min, value);
  }

  Bounds intersect(Bounds other) {
    return new Bounds(
        min == null || (other.min != null && isOrdered(min, other.min)) ? other.min : min,
        max == null || (other.max != null && isOrdered(other.max, max)) ? other.max : max);
  }

  static boolean isOrdered(@Nullable Value lower, @Nullable Value upper) {
    if (lower instanceof Value.Int64 low && upper instanceof Value.Int64 high) {
      return low.value() <= high.value();
    }
    if (lower instanceof Value.Float64 low && upper instanceof Value.Float64 high) {
      return low.value() <= high.value();
    }
    if (lower instanceof Value.Timestamp low && upper instanceof Value.Timestamp high) {
      return !low.value().isAfter(high.value());
    }
    if (lower instanceof Value.Decimal low && upper instanceof Value.Decimal high) {
      return low.value().compareTo(high.value()) <= 0;
    }
    if (lower instanceof Value.Date low && upper instanceof Value.Date high) {
      return !low.value().isAfter(high.value());
    }
    return true;
  }
}
