package io.twofold.storage.memory;

/**
 * A Bloom filter of one keyspace. All bits of a key lie in one word, so a test is one cache miss.
 * One thread adds keys, and others may test those whose addition was published to them.
 */
public final class BloomFilter {
  /** Up to this load, fewer than 1% of absent keys pass. */
  public static final int NOMINAL_KEYS_PER_WORD = 4;

  private static final int BITS_PER_KEY = 5;

  private final int keyspace;
  private final SlotArray words;
  private long keyCount;

  /** Creates an empty filter of {@code wordCount} words, a power of 2. */
  public BloomFilter(SlabPool pool, int keyspace, int wordCount) {
    this.keyspace = keyspace;
    this.words = new SlotArray(pool, wordCount);
  }

  public int getKeyspace() {
    return keyspace;
  }

  public int getWordCount() {
    return words.length();
  }

  /** Returns a lower bound of the number of distinct keys. It may lag on another thread. */
  public long getKeyCount() {
    return keyCount;
  }

  public void add(Key key) {
    long word = words.get(getIndex(key));
    long changed = word | getBits(key);
    if (changed != word) {
      words.set(getIndex(key), changed);
      keyCount++;
    }
  }

  public boolean mayContain(Key key) {
    return (~words.get(getIndex(key)) & getBits(key)) == 0;
  }

  /** Returns all memory to the pool. Any later access throws. */
  public void release() {
    words.release();
  }

  private int getIndex(Key key) {
    return (int) key.getHash() & (words.length() - 1);
  }

  private static long getBits(Key key) {
    long bits = 0;
    for (int i = 0; i < BITS_PER_KEY; i++) {
      bits |= 1L << (key.getHash() >>> (Integer.SIZE + 6 * i));
    }
    return bits;
  }
}
