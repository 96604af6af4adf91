package io.twofold.runtime;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A named, typed configuration value. Each module declares its own in a class {@code *Settings}.
 */
public record Setting<T>(
    String key, String defaultValue, String description, Function<String, T> parser) {
  private static final Map<String, Long> DURATION_UNITS =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> SIZE_UNITS =
      Map.of("B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30);
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,9}) ?([A-Za-z]+)");

  /** Declares a duration such as {@code 500ms} or {@code 35d}, read as milliseconds. */
  public static Setting<Long> ofDuration(String key, String defaultValue, String description) {
    return new Setting<>(key, defaultValue, description, Setting::parseDurationMs);
  }

  /** Declares a size such as {@code 64MiB}, read as bytes. */
  public static Setting<Long> ofSize(String key, String defaultValue, String description) {
    return new Setting<>(key, defaultValue, description, Setting::parseSize);
  }

  /** Declares a non-negative integer. */
  public static Setting<Integer> ofCount(String key, int defaultValue, String description) {
    return new Setting<>(key, Integer.toString(defaultValue), description, Setting::parseCount);
  }

  /** Declares a choice among the lower-case names of an enum's constants. */
  public static <E extends Enum<E>> Setting<E> ofEnum(
      String key, E defaultValue, String description) {
    Map<String, E> constants = new TreeMap<>();
    for (E constant : defaultValue.getDeclaringClass().getEnumConstants()) {
      constants.put(constant.name().toLowerCase(Locale.ROOT), constant);
    }
    return new Setting<>(
        key,
        defaultValue.name().toLowerCase(Locale.ROOT),
        description,
        text -> {
          E constant = constants.get(text);
          if (constant == null) {
            throw new IllegalArgumentException("expected one of " + constants.keySet());
          }
          return constant;
        });
  }

  /** Returns {@code setting} with a lower limit, which its description states. */
  public static <T extends Comparable<T>> Setting<T> addMinimum(
      String minimum, Setting<T> setting) {
    T limit = setting.parser.apply(minimum);
    return setting.addConstraint("at least " + minimum, value -> value.compareTo(limit) >= 0);
  }

  /** Returns {@code setting} with an upper limit, which its description states. */
  public static <T extends Comparable<T>> Setting<T> addMaximum(
      String maximum, Setting<T> setting) {
    T limit = setting.parser.apply(maximum);
    return setting.addConstraint("at most " + maximum, value -> value.compareTo(limit) <= 0);
  }

  private Setting<T> addConstraint(String constraint, Predicate<T> isValid) {
    return new Setting<>(
        key,
        defaultValue,
        description + " Must be " + constraint + ".",
        text -> {
          T value = parser.apply(text);
          if (!isValid.test(value)) {
            throw new IllegalArgumentException("expected " + constraint);
          }
          return value;
        });
  }

  public static long parseDurationMs(String text) {
    return parseQuantity(text, DURATION_UNITS);
  }

  /** Formats a duration in the largest unit that divides it. */
  public static String formatDuration(long durationMs) {
    Map.Entry<String, Long> unit =
        DURATION_UNITS.entrySet().stream()
            .filter(entry -> durationMs % entry.getValue() == 0)
            .max(Map.Entry.comparingByValue())
            .orElseThrow();
    return durationMs / unit.getValue() + unit.getKey();
  }

  public static long parseSize(String text) {
    return parseQuantity(text, SIZE_UNITS);
  }

  public static int parseCount(String text) {
    if (!text.matches("\\d{1,9}")) {
      throw new IllegalArgumentException("expected a non-negative integer");
    }
    return Integer.parseInt(text);
  }

  private static long parseQuantity(String text, Map<String, Long> units) {
    Matcher matcher = QUANTITY.matcher(text);
    Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (unit == null) {
      throw new IllegalArgumentException(
          "expected an integer followed by one of " + new TreeSet<>(units.keySet()));
    }
    return Long.parseLong(matcher.group(1)) * unit;
  }
}
