package io.twofold.document.store;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The versions of the keys that have no record. A deletion raises its key's, so that no version
 * repeats (R7). They are not stored, since the next leader starts above all of them.
 *
 * <p>Recent deletions are remembered one by one, and so disturb no reader of another absent key.
 * When they are too many, the version of all absent keys rises past them, except that of the keys
 * that transactions are reading then.
 */
public final class AbsentVersions {
  private static final InternalLimit MAX_REMEMBERED_DELETIONS =
      new InternalLimit("absent_version_count", 48_000, 1);

  private final Int2LongOpenHashMap versionsByKeyHash = new Int2LongOpenHashMap();
  private final int maxDeletionCount;
  private Supplier<Stream<ByteKey>> readKeySupplier = Stream::empty;

  /** The versions that replace {@link #floorVersion} until it rises again. */
  private Int2LongOpenHashMap floorsByKeyHash = new Int2LongOpenHashMap();

  private long floorVersion;
  private long highestVersion;

  public AbsentVersions(EventLoop loop, long firstVersion) {
    maxDeletionCount = loop.getLimit(MAX_REMEMBERED_DELETIONS);
    floorVersion = firstVersion;
    highestVersion = firstVersion;
  }

  /** See {@link DocumentStore#setAbsentKeySupplier}. */
  public void setReadKeySupplier(Supplier<Stream<ByteKey>> supplier) {
    readKeySupplier = supplier;
  }

  public long get(ByteKey key) {
    int hash = key.hashCode();
    return Math.max(floorsByKeyHash.getOrDefault(hash, floorVersion), versionsByKeyHash.get(hash));
  }

  public void raise(ByteKey key, long version) {
    highestVersion = Math.max(highestVersion, version);
    versionsByKeyHash.mergeLong(key.hashCode(), version, Math::max);
    if (versionsByKeyHash.size() > maxDeletionCount) {
      Int2LongOpenHashMap floors = new Int2LongOpenHashMap();
      readKeySupplier.get().forEach(readKey -> floors.put(readKey.hashCode(), get(readKey)));
      floorsByKeyHash = floors;
      versionsByKeyHash.clear();
      floorVersion = highestVersion;
    }
  }
}
