package io.twofold.model;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** The Unix times from {@code fromMs} up to but excluding {@code untilMs}. */
public record TimeRange(long fromMs, long untilMs) {
  public static final TimeRange EMPTY = new TimeRange(0, 0);

  /** Parses two RFC 3339 times around a slash, or throws {@link IllegalArgumentException}. */
  public static TimeRange parse(String text) {
    String[] times = text.split("/", 2);
    try {
      TimeRange range =
          times.length < 2 ? EMPTY : new TimeRange(parseTimeMs(times[0]), parseTimeMs(times[1]));
      if (range.isEmpty()) {
        throw new IllegalArgumentException("expected START/END, with START before END");
      }
      return range;
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException("expected RFC 3339 times such as 2027-01-09T13:20:00Z", e);
    }
  }

  public boolean isEmpty() {
    return fromMs >= untilMs;
  }

  public boolean contains(long timeMs) {
    return timeMs >= fromMs && timeMs < untilMs;
  }

  @Override
  public String toString() {
    return Instant.ofEpochMilli(fromMs) + "/" + Instant.ofEpochMilli(untilMs);
  }

  private static long parseTimeMs(String text) {
    return OffsetDateTime.parse(text).toInstant().toEpochMilli();
  }
}
