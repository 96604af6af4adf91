package io.twofold.bench.fleet;

import io.twofold.model.Result;
import java.util.ArrayList;
import java.util.List;

/** A {@link Reading} as it was read back from a trip document. */
record StoredReading(long vehicleId, int sequence, int chargeCents, int meters) {
  /** Parses the result of reading {@link Fleet#READINGS_PATH}, which may be absent. */
  static List<StoredReading> parseAll(Result result) {
    return result instanceof Result.Document document
        ? new Parser(document.json()).readArray()
        : List.of();
  }

  /** Accepts only the members and the order of {@link Reading#toJson}. */
  private static final class Parser {
    private final String text;
    private int position;

    Parser(String text) {
      this.text = text;
    }

    List<StoredReading> readArray() {
      List<StoredReading> readings = new ArrayList<>();
      require("[");
      while (!skip(']')) {
        require(readings.isEmpty() ? "{\"id\":\"" : ",{\"id\":\"");
        readings.add(readReading());
      }
      return readings;
    }

    private StoredReading readReading() {
      position = Math.max(position, text.lastIndexOf('-', text.indexOf('/', position)) + 1);
      long vehicleId = readDigits();
      require("/");
      int sequence = Math.toIntExact(readDigits());
      if (skip('@')) {
        readDigits();
      }
      require("\",\"charge\":");
      int chargeCents = Math.toIntExact(readDigits());
      require(",\"meters\":");
      int meters = Math.toIntExact(readDigits());
      require(",\"lat\":52.");
      readDigits();
      require(",\"lon\":13.");
      readDigits();
      require("}");
      return new StoredReading(vehicleId, sequence, chargeCents, meters);
    }

    private long readDigits() {
      long number = 0;
      int end = position;
      for (char digit; (digit = text.charAt(end)) >= '0' && digit <= '9'; end++) {
        number = 10 * number + (digit - '0');
      }
      if (end == position) {
        throw createError("a digit");
      }
      position = end;
      return number;
    }

    private boolean skip(char expected) {
      boolean isNext = text.charAt(position) == expected;
      position += isNext ? 1 : 0;
      return isNext;
    }

    private void require(String expected) {
      if (!text.startsWith(expected, position)) {
        throw createError(expected);
      }
      position += expected.length();
    }

    private IllegalStateException createError(String expected) {
      return new IllegalStateException(
          "expected " + expected + " at offset " + position + " of a trip's readings: " + text);
    }
  }
}
