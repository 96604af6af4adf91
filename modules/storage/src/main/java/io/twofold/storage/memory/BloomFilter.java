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

  /** Adds a key by its {@link Key#getHash}, and returns whether that changed the filter. */
  public boolean addHash(long hash) {
    long word = words.get(getIndex(hash));
    long changed = word | getBits(hash);
    if (changed != word) {
      words.set(getIndex(hash), changed);
      keyCount++;
    }
    return changed != word;
  }

  public boolean mayContain(Key key) {
    return (~words.get(getIndex(key.getHash())) & getBits(key.getHash())) == 0;
  }

  public long getWord(int index) {
    return words.get(index);
  }

  /** With {@link #setKeyCount}, restores a stored filter. */
  public void setWord(int index, long word) {
    words.set(index, word);
  }

  public void setKeyCount(long count) {
    keyCount = count;
  }

  /** Returns all memory to the pool. Any later access throws. */
  public void release() {
    words.release();
  }

  private int getIndex(long hash) {
    return (int) hash & (words.length() - 1);
  }

  private static long getBits(long hash) {
    long bits = 0;
    for (int i = 0; i < BITS_PER_KEY; i++) {
      bits |= 1L << (hash >>> (Integer.SIZE + 6 * i));
    }
    return bits;
  }
}
