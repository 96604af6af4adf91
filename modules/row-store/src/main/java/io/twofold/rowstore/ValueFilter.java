package io.twofold.rowstore;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.InternalLimit;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the values that one index has on a shard (R116). Most shards lack the value of
 * a lookup, and this spares them a scan.
 *
 * <p>It is loaded from the entries, and again once it is full. Each commit adds to it.
 */
final class ValueFilter {
  private static final InternalLimit MIN_WORD_COUNT =
      new InternalLimit("index_filter_word_count", 1 << 10, 1);
  private static final InternalLimit PAGE_ENTRY_COUNT =
      new InternalLimit("index_filter_page_entry_count", 1024, 1);

  /** Larger filters take too long to allocate on a loop. */
  private static final int MAX_WORD_COUNT = 1 << 21;

  /** Up to this load, fewer than 1% of absent values pass. */
  private static final int VALUES_PER_WORD = 4;

  private static final int BITS_PER_VALUE = 5;
  private static final int GROWTH_FACTOR = 4;

  private final ReplicatedStore store;
  private final byte[] prefix;

  private final ByteBudget budget;

  /** Has every committed value. */
  private @Nullable Bits loaded;

  /** Has the values that were committed since its load began, and those read so far. */
  private @Nullable Bits loading;

  /** The size of the next load. It lets the values of the last one double. */
  private int nextWordCount;

  /** All bits of a value lie in one word. */
  private static final class Bits {
    final long[] words;
    long valueCount;

    Bits(int wordCount) {
      words = new long[wordCount];
    }

    void addHash(long hash) {
      if (!mayContainHash(hash)) {
        words[(int) hash & (words.length - 1)] |= getMask(hash);
        valueCount++;
      }
    }

    boolean mayContainHash(long hash) {
      return (~words[(int) hash & (words.length - 1)] & getMask(hash)) == 0;
    }

    boolean isFull() {
      return valueCount > (long) VALUES_PER_WORD * words.length;
    }

    private static long getMask(long hash) {
      long mask = 0;
      for (int index = 0; index < BITS_PER_VALUE; index++) {
        mask |= 1L << (hash >>> (Integer.SIZE + 6 * index));
      }
      return mask;
    }
  }

  /** The index with {@code prefix} must be built. */
  ValueFilter(ReplicatedStore store, byte[] prefix, ByteBudget budget) {
    this.store = store;
    this.prefix = prefix;
    this.budget = budget;
    this.nextWordCount = Integer.highestOneBit(store.loop().getLimit(MIN_WORD_COUNT));
  }

  /** Returns false only if no committed entry has {@code valueKey}. It may start a load. */
  boolean mayContainValue(byte[] valueKey) {
    if (loading == null && (loaded == null || loaded.isFull())) {
      startLoad();
    }
    return loaded == null || loaded.mayContainHash(hashPrefix(valueKey, valueKey.length));
  }

  void addEntry(byte[] entryKey) {
    long hash = hashEntry(entryKey);
    if (loaded != null) {
      loaded.addHash(hash);
    }
    if (loading != null) {
      loading.addHash(hash);
    }
  }

  void close() {
    releaseBits(loaded);
    releaseBits(loading);
    loaded = null;
    loading = null;
  }

  private void startLoad() {
    long byteCount = (long) nextWordCount * Long.BYTES;
    if (nextWordCount <= MAX_WORD_COUNT && budget.tryReserve(byteCount, ByteBudget.Priority.LOW)) {
      loading = new Bits(nextWordCount);
      readPage(loading, prefix);
    }
  }

  private void readPage(Bits bits, byte[] fromKey) {
    store.scan(
        fromKey,
        IndexKeys.getEnd(prefix),
        store.loop().getLimit(PAGE_ENTRY_COUNT),
        ByteBudget.SMALL_BUFFER_BYTES,
        entries -> {
          if (bits.equals(loading)) {
            addPage(bits, entries);
          }
        });
  }

  private void addPage(Bits bits, List<ReplicatedStore.Entry> entries) {
    entries.forEach(entry -> bits.addHash(hashEntry(entry.key())));
    if (bits.isFull()) {
      releaseBits(bits);
      loading = null;
      nextWordCount *= GROWTH_FACTOR;
      startLoad();
    } else if (entries.isEmpty()) {
      releaseBits(loaded);
      loaded = bits;
      loading = null;
      nextWordCount *= 2 * bits.valueCount > (long) VALUES_PER_WORD * nextWordCount ? 2 : 1;
    } else {
      byte[] lastKey = entries.getLast().key();
      readPage(
          bits,
          KeyCodec.getPrefixEnd(Arrays.copyOf(lastKey, IndexKeys.getValueKeyLength(lastKey))));
    }
  }

  private void releaseBits(@Nullable Bits bits) {
    budget.release(bits == null ? 0 : (long) bits.words.length * Long.BYTES);
  }

  private static long hashEntry(byte[] entryKey) {
    return hashPrefix(entryKey, IndexKeys.getValueKeyLength(entryKey));
  }

  private static long hashPrefix(byte[] key, int length) {
    return Hashing.xxh3_64().hashBytesToLong(key, 0, length);
  }
}
