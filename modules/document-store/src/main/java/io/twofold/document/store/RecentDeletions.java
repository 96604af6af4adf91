package io.twofold.document.store;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The documents or index entries that one store instance has deleted last, each under a consecutive
 * version.
 */
public final class RecentDeletions {
  private static final InternalLimit MAX_KEY_COUNT =
      new InternalLimit("recent_deletion_count", 4_096, 1);

  private final ArrayDeque<ByteKey> keys = new ArrayDeque<>();
  private final int maxKeyCount;
  private long version;

  /** {@code firstVersion} is above every version of an earlier instance. */
  public RecentDeletions(EventLoop loop, long firstVersion) {
    maxKeyCount = loop.getLimit(MAX_KEY_COUNT);
    version = firstVersion;
  }

  public long getVersion() {
    return version;
  }

  public void add(ByteKey key) {
    if (keys.size() == maxKeyCount) {
      keys.removeLast();
    }
    keys.addFirst(key);
    version++;
  }

  /** Returns the keys deleted after {@code sinceVersion}, or null if some may be unknown. */
  public @Nullable List<ByteKey> listKeysSince(long sinceVersion) {
    long count = version - sinceVersion;
    return count < 0 || count > keys.size() ? null : keys.stream().limit(count).toList();
  }
}
