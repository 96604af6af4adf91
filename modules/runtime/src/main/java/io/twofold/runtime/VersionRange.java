package io.twofold.runtime;

/** The cluster versions from {@code min} to {@code max}, inclusive. */
public record VersionRange(int min, int max) {
  /** The versions at which this build runs, and so the data directories that it opens. */
  public static final VersionRange OF_BUILD =
      new VersionRange(Feature.ROLLING_UPGRADE.getVersion(), Feature.getLatestVersion());

  public boolean contains(int version) {
    return min <= version && version <= max;
  }

  public boolean overlaps(VersionRange other) {
    return min <= other.max && other.min <= max;
  }

  /** Returns text such as {@code cluster version 5 to 7}. */
  public String format() {
    return "cluster version " + (min == max ? Integer.toString(min) : min + " to " + max);
  }
}
