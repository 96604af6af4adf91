package io.twofold.document.store;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The documents or index entries that one store instance has deleted last, each under a consecutive
 * version. An older deletion is forgotten, which fails the listings of its own collection or index.
 */
public final class RecentDeletions {
  private static final InternalLimit MAX_KEY_COUNT =
      new InternalLimit("recent_deletion_count", 4_096, 1);

  /**
   * A range of which it stays known, while any reader is active, whether a deletion is forgotten.
   */
  private static final class Watch {
    final ByteKey toKey;
    final List<BooleanSupplier> readers = new ArrayList<>(1);

    /** Every deletion in the range after this version is known. */
    long knownSinceVersion;

    Watch(ByteKey toKey, long version) {
      this.toKey = toKey;
      this.knownSinceVersion = version;
    }
  }

  /** Newest first. */
  private final ArrayDeque<ByteKey> keys = new ArrayDeque<>();

  /** The latest version of each of {@link #keys}. */
  private final NavigableMap<ByteKey, Long> versionsByKey = new TreeMap<>();

  /** The latest forgotten version of each collection or index, by its lowest possible key. */
  private final NavigableMap<ByteKey, Long> forgottenVersions = new TreeMap<>();

  /** By the first keys of their ranges, which are disjoint. */
  private final NavigableMap<ByteKey, Watch> watches = new TreeMap<>();

  private final UnaryOperator<ByteKey> groupMapper;
  private final int maxKeyCount;
  private final long firstVersion;
  private long version;

  /**
   * Creates an empty history.
   *
   * @param firstVersion is above every version of an earlier instance
   * @param groupMapper returns the lowest possible key of a key's collection or index
   */
  public RecentDeletions(EventLoop loop, long firstVersion, UnaryOperator<ByteKey> groupMapper) {
    this.groupMapper = groupMapper;
    this.maxKeyCount = loop.getLimit(MAX_KEY_COUNT);
    this.firstVersion = firstVersion;
    this.version = firstVersion;
  }

  public long getVersion() {
    return version;
  }

  public void add(ByteKey key) {
    if (keys.size() == maxKeyCount) {
      forgetOldest();
    }
    keys.addFirst(key);
    versionsByKey.put(key, ++version);
  }

  private void forgetOldest() {
    long oldestVersion = version - keys.size() + 1;
    ByteKey key = keys.removeLast();
    versionsByKey.remove(key, oldestVersion);
    forgottenVersions.put(groupMapper.apply(key), oldestVersion);
    Map.Entry<ByteKey, Watch> watch = watches.floorEntry(key);
    if (watch != null && key.compareTo(watch.getValue().toKey) < 0) {
      watch.getValue().knownSinceVersion =
          Math.max(watch.getValue().knownSinceVersion, oldestVersion);
    }
  }

  /**
   * Makes a range independent of the deletions outside it, from now on and while {@code isActive}.
   * Two watched ranges must be equal or disjoint.
   */
  public void watchRange(ByteKey fromKey, ByteKey toKey, BooleanSupplier isActive) {
    watches.computeIfAbsent(fromKey, _ -> new Watch(toKey, version)).readers.add(isActive);
  }

  public void removeInactiveWatches() {
    watches.values().forEach(watch -> watch.readers.removeIf(reader -> !reader.getAsBoolean()));
    watches.values().removeIf(watch -> watch.readers.isEmpty());
  }

  /**
   * Returns the keys of a range that were deleted after {@code sinceVersion}, or null if some may
   * be unknown.
   */
  public @Nullable List<ByteKey> listKeysSince(ByteKey fromKey, ByteKey toKey, long sinceVersion) {
    if (sinceVersion < firstVersion
        || sinceVersion > version
        || !isKnown(fromKey, toKey, sinceVersion)) {
      return null;
    }
    return versionsByKey.subMap(fromKey, toKey).entrySet().stream()
        .filter(deletion -> deletion.getValue() > sinceVersion)
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isKnown(ByteKey fromKey, ByteKey toKey, long sinceVersion) {
    Watch watch = watches.get(fromKey);
    return (watch != null
            && toKey.compareTo(watch.toKey) <= 0
            && watch.knownSinceVersion <= sinceVersion)
        || forgottenVersions.subMap(groupMapper.apply(fromKey), toKey).values().stream()
            .allMatch(forgotten -> forgotten <= sinceVersion);
  }
}
