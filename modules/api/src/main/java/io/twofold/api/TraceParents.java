package io.twofold.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the W3C {@code traceparent} values that ask for a trace. */
public final class TraceParents {
  public static final String HEADER = "traceparent";

  private static final String VERSION = "00";

  /** The lowest bit of the flags is the sampled flag. A later version may append fields. */
  private static final Pattern SAMPLED =
      Pattern.compile(
          "(?!ff|00.{54})[0-9a-f]{2}(-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f][13579bdf])(?:-.*)?");

  private TraceParents() {}

  /** Returns {@code value} in version 00 if it is valid and sampled, and otherwise null. */
  public static @Nullable String selectSampled(@Nullable String value) {
    Matcher fields = value == null ? null : SAMPLED.matcher(value);
    return fields != null && fields.matches() ? VERSION + fields.group(1) : null;
  }
}
