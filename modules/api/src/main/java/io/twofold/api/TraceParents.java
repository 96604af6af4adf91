package io.twofold.api;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the W3C {@code traceparent} values that ask for a trace. */
public final class TraceParents {
  public static final String HEADER = "traceparent";

  /** The lowest bit of the flags is the sampled flag. */
  private static final Pattern SAMPLED =
      Pattern.compile("00-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f][13579bdf]");

  private TraceParents() {}

  /** Returns {@code value} if it is valid and sampled, and otherwise null. */
  public static @Nullable String selectSampled(@Nullable String value) {
    return value != null && SAMPLED.matcher(value).matches() ? value : null;
  }
}
