package io.twofold.document.cold;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A claim on the segments of the generations from {@code floor} on (R278). Its name is {@code
 * HOLDER-FLOOR-SUFFIX}.
 */
public record Pin(String name, long floor) {
  private static final Pattern NAME =
      Pattern.compile("[A-Za-z0-9]{0,64}-(\\d{1,18})-[a-z0-9]{1,64}");

  /** {@code suffix} has lowercase letters and digits, and is unique among the holder's pins. */
  public static Pin create(String historyId, long floor, String suffix) {
    return new Pin(historyId.replaceAll("[^A-Za-z0-9]", "") + "-" + floor + "-" + suffix, floor);
  }

  public String getHolder() {
    return name.substring(0, name.indexOf('-'));
  }

  public static Optional<Pin> parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        ? Optional.of(new Pin(name, Long.parseLong(matcher.group(1))))
        : Optional.empty();
  }
}
