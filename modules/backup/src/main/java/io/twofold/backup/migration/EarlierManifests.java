package io.twofold.backup.migration;

/** Tells apart the releases that wrote manifests of one format. */
public final class EarlierManifests {
  /** That of releases 0.2.0 to 0.4.0. Release 0.1.0 stored no document in MongoDB. */
  private static final int SHARED_FORMAT_VERSION = 2;

  /** Follows the manifest's version, the time of the cut and two zeros. */
  private static final int CATALOG_FORMAT_OFFSET = 1 + Long.BYTES + 2;

  /**
   * The catalog format of 0.4.0, which first wrote an object unlike the wrapper with its members.
   */
  private static final int UNAMBIGUOUS_CATALOG_FORMAT = 4;

  private EarlierManifests() {}

  /** Returns whether release 0.2.0 or 0.3.0 wrote the valid {@code manifest}. */
  public static boolean hasAmbiguousExtendedJson(byte[] manifest) {
    return manifest[0] == SHARED_FORMAT_VERSION
        && manifest[CATALOG_FORMAT_OFFSET] < UNAMBIGUOUS_CATALOG_FORMAT;
  }
}
