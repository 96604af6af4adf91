package io.twofold.runtime;

/** The cluster versions from {@code min} to {@code max}, inclusive. */
public record VersionRange(int min, int max) {
  /** The versions at which this build runs. */
  public static final VersionRange OF_BUILD = ofRelease(Feature.getLatestVersion());

  /**
   * A release runs at its own cluster version and, if it has a rolling upgrade, the previous one.
   */
  public static VersionRange ofRelease(int maxVersion) {
    return new VersionRange(
        Math.max(Feature.ROLLING_UPGRADE.getVersion(), maxVersion - 1), maxVersion);
  }

  public boolean contains(int version) {
    return min <= version && version <= max;
  }

  public boolean overlaps(VersionRange other) {
    return min <= other.max && other.min <= max;
  }

  /** Returns text such as {@code cluster version 5 or 6}. */
  public String format() {
    return "cluster version " + (min == max ? Integer.toString(min) : min + " or " + max);
  }
}
