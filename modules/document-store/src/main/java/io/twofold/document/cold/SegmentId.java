package io.twofold.document.cold;

/** Names a segment. {@code number} is random, so two leaders never write the same object. */
public record SegmentId(long generation, long number) {
  public static final String DIRECTORY = "segments";

  public static String formatDirectory(long generation) {
    return DIRECTORY + "/" + generation;
  }

  public String formatName() {
    return formatDirectory(generation) + "/" + "%016x".formatted(number);
  }
}
