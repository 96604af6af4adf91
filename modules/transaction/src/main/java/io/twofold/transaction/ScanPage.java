package io.twofold.transaction;

import io.twofold.model.Limits;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A page of a scan, or one shard's part of it.
 *
 * @param entries every entry from the start of the range up to {@code resumeKey}
 * @param resumeKey the lowest key that was not examined, or null if the range was exhausted. A
 *     reverse scan descends, and this is the lowest key that it did examine.
 */
public record ScanPage(List<Entry> entries, byte @Nullable [] resumeKey) implements Message {
  public static final int DEFAULT_LIMIT = 1000;
  public static final int MAX_BYTES = 8 << 20;

  /** Above the longest index entry, with its sort keys and the framing of the most key columns. */
  private static final int MAX_CURSOR_BYTES =
      3 * Limits.MAX_KEY_BYTES + 5 * Limits.MAX_INDEXED_BYTES + 256;

  /** The objects of an entry, beyond its key and its value. */
  private static final int HEAP_BYTES_PER_ENTRY = 64;

  public static ScanPage decode(ByteReader reader) {
    return new ScanPage(
        reader.readList(input -> new Entry(input.readBytes(), input.readBytes())),
        reader.readOptional(ByteReader::readBytes));
  }

  /** Returns the first entries that precede the first key that some shard did not examine. */
  public static ScanPage merge(List<ScanPage> shardPages, int limit, boolean reverse) {
    List<Entry> entries = new ArrayList<>();
    shardPages.forEach(page -> entries.addAll(page.entries));
    byte[] resumeKey =
        shardPages.stream()
            .map(ScanPage::resumeKey)
            .filter(Objects::nonNull)
            .min(getOrder(reverse))
            .orElse(null);
    entries.removeIf(entry -> !isExamined(entry.key(), resumeKey, reverse));
    entries.sort(Comparator.comparing(Entry::key, getOrder(reverse)));
    return entries.size() <= limit
        ? new ScanPage(entries, resumeKey)
        : new ScanPage(
            entries.subList(0, limit), getResumeKey(entries.get(limit - 1).key(), reverse));
  }

  /**
   * Returns how many of the next {@code limit} entries one shard may hold, if each is hashed by
   * itself: the mean plus six standard deviations. An underestimate only shortens the page.
   */
  public static int estimateShardEntryCount(int limit, int shardCount) {
    double mean = (double) limit / shardCount;
    return Math.min(limit, (int) (mean + 6 * Math.sqrt(mean)) + 8);
  }

  public static Comparator<byte[]> getOrder(boolean reverse) {
    Comparator<byte[]> ascending = Arrays::compareUnsigned;
    return reverse ? ascending.reversed() : ascending;
  }

  /** Returns the {@link #resumeKey} of a page that ends with {@code lastKey}. */
  public static byte[] getResumeKey(byte[] lastKey, boolean reverse) {
    return reverse ? lastKey : Arrays.copyOf(lastKey, lastKey.length + 1);
  }

  public static boolean isExamined(byte[] key, byte @Nullable [] resumeKey, boolean reverse) {
    return resumeKey == null || (Arrays.compareUnsigned(key, resumeKey) >= 0) == reverse;
  }

  /** Returns the page size for a client's {@code limit}, or throws what {@code errors} creates. */
  public static int bindLimit(int limit, Function<String, TwofoldException> errors) {
    if (limit < 0 || limit > Limits.MAX_SCAN_ROWS) {
      throw errors.apply("limit must be from 1 to " + Limits.MAX_SCAN_ROWS + ", got " + limit);
    }
    return limit == 0 ? DEFAULT_LIMIT : limit;
  }

  /** Returns the key in a cursor of the given range, or throws what {@code errors} creates. */
  public static byte[] parseCursor(
      String cursor, byte[] fromKey, byte[] toKey, Function<String, TwofoldException> errors) {
    byte[] key;
    try {
      key = Base64.getUrlDecoder().decode(cursor);
    } catch (IllegalArgumentException _) {
      throw errors.apply("cursor is not valid base64url");
    }
    if (key.length > MAX_CURSOR_BYTES
        || Arrays.compareUnsigned(key, fromKey) < 0
        || Arrays.compareUnsigned(toKey, key) < 0) {
      throw errors.apply("cursor belongs to a scan of another table, collection or range");
    }
    return key;
  }

  public long estimateHeapBytes() {
    return entries.stream()
        .mapToLong(entry -> HEAP_BYTES_PER_ENTRY + entry.key().length + entry.value().length)
        .sum();
  }

  /** Returns the client's cursor for the next page, or null after the last. */
  public @Nullable String formatCursor() {
    return resumeKey == null
        ? null
        : Base64.getUrlEncoder().withoutPadding().encodeToString(resumeKey);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeList(
            entries, (entry, output) -> output.writeBytes(entry.key()).writeBytes(entry.value()))
        .writeOptional(resumeKey, (key, output) -> output.writeBytes(key));
  }
}
