package io.twofold.document.store;

import io.twofold.runtime.ByteKey;
import java.util.Arrays;

/**
 * The versions of the keys that have no record, which share a fixed number of buckets. Each
 * deletion raises its bucket, so that its key's version does not repeat (R7). They are not stored,
 * since the next leader starts above all of them.
 */
public final class AbsentVersions {
  private static final int BUCKET_COUNT = 1 << 13;

  private final long[] versions = new long[BUCKET_COUNT];

  public AbsentVersions(long firstVersion) {
    Arrays.fill(versions, firstVersion);
  }

  public long get(ByteKey key) {
    return versions[getBucket(key)];
  }

  public void raise(ByteKey key, long version) {
    int bucket = getBucket(key);
    versions[bucket] = Math.max(versions[bucket], version);
  }

  private static int getBucket(ByteKey key) {
    return (key.hashCode() ^ key.hashCode() >>> 16) & (BUCKET_COUNT - 1);
  }
}
