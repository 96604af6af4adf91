package io.twofold.document.store;

import io.twofold.runtime.ByteKey;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * The versions of the keys that have no record. A deletion raises its key's, so that no version
 * repeats (R7). They are not stored, since the next leader starts above all of them.
 *
 * <p>Recent deletions are remembered one by one, and so disturb no reader of another absent key.
 * When they are too many, the version of all absent keys rises past them.
 */
public final class AbsentVersions {
  private static final int MAX_REMEMBERED_DELETIONS = 48_000;

  private final Int2LongOpenHashMap versionsByKeyHash = new Int2LongOpenHashMap();
  private long floorVersion;
  private long highestVersion;

  public AbsentVersions(long firstVersion) {
    floorVersion = firstVersion;
    highestVersion = firstVersion;
  }

  public long get(ByteKey key) {
    return Math.max(floorVersion, versionsByKeyHash.get(key.hashCode()));
  }

  public void raise(ByteKey key, long version) {
    highestVersion = Math.max(highestVersion, version);
    versionsByKeyHash.mergeLong(key.hashCode(), version, Math::max);
    if (versionsByKeyHash.size() > MAX_REMEMBERED_DELETIONS) {
      versionsByKeyHash.clear();
      floorVersion = highestVersion;
    }
  }
}
