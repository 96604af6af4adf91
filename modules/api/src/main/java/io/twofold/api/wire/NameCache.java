package io.twofold.api.wire;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decoded names of tables, columns, collections and paths, which nearly every request repeats. A
 * hit allocates nothing, and its string has a cached hash code.
 *
 * <p>Threads share the table without a lock. Entries are immutable, so a race costs only a miss.
 */
final class NameCache {
  static final int MAX_NAME_BYTES = 64;

  /** A name has two possible slots, so that two frequent names rarely evict each other. */
  private static final @Nullable Entry[] ENTRIES = new Entry[4096];

  private record Entry(byte[] bytes, String name) {}

  private NameCache() {}

  static @Nullable String find(byte[] bytes, int start, int end) {
    int slot = getFirstSlot(bytes, start, end);
    for (int index = slot; index <= slot + 1; index++) {
      Entry entry = ENTRIES[index];
      if (entry != null && Arrays.equals(entry.bytes, 0, entry.bytes.length, bytes, start, end)) {
        return entry.name;
      }
    }
    return null;
  }

  static void add(byte[] bytes, int start, int end, String name) {
    int slot = getFirstSlot(bytes, start, end);
    ENTRIES[slot + 1] = ENTRIES[slot];
    ENTRIES[slot] = new Entry(Arrays.copyOfRange(bytes, start, end), name);
  }

  private static int getFirstSlot(byte[] bytes, int start, int end) {
    return (int) Hashing.xxh3_64().hashBytesToLong(bytes, start, end - start)
        & (ENTRIES.length - 2);
  }
}
