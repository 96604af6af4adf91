package io.twofold.storage.memory;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Invariants;
import io.twofold.storage.KeyRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Key-value records in slabs, each named by an {@code int} address: the slab's index and an offset
 * in units of 8 bytes. A record has a tag and a link, whose meanings are its owner's.
 *
 * <pre>capacity (4) | link (4) | key length (3), tag (1) | value length (4) | key | value</pre>
 */
final class RecordArena {
  /** No record has this address. */
  static final int NONE = 0;

  static final ByteSlice NO_VALUE = new ByteSlice();

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int LINK = 4;
  private static final int TAG = 8;
  private static final int VALUE_LENGTH = 12;
  private static final int HEADER_BYTES = 16;
  private static final int PRELOADED_BYTES = 48;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int PRELOADED_CHAIN_BYTES = 3 * CACHE_LINE_BYTES;
  private static final int FREED_TAG = 0xFF;
  private static final int ALIGNMENT_BITS = 3;
  private static final int OFFSET_BITS = SlabPool.SLAB_BITS - ALIGNMENT_BITS;

  /** Leaves room to preload a short record at the end of a slab, and for the 0 that ends it. */
  private static final int USABLE_SLAB_BYTES = SlabPool.SLAB_BYTES - PRELOADED_BYTES;

  /** Capacities up to this one are multiples of 8; greater ones have 8 steps for each doubling. */
  private static final int MAX_EXACT_CAPACITY = 128;

  /**
   * A greater record has a block to itself, in place of a slab. Freeing a block can take
   * milliseconds, so the largest value that a cache admits stays below this.
   */
  private static final int MAX_SHARED_CAPACITY = 20 << 10;

  private final SlabPool pool;

  /** For each size class, the first of the freed records, which are chained by their links. */
  private final int[] freeLists = new int[getSizeClass(MAX_SHARED_CAPACITY) + 1];

  private final IntArrayList freeSlabIndexes = new IntArrayList();
  private final BitSet blockIndexes = new BitSet();

  /** Native addresses, or 0 for an unused index. */
  private long[] slabs = new long[1];

  private int slabCount = 1;
  private int openSlabIndex;
  private int openSlabOffset = USABLE_SLAB_BYTES;
  private long reservedBytes;
  private long usedBytes;

  /** The slabs that the running compaction has yet to empty. */
  private final BitSet compactedSlabIndexes = new BitSet();

  /** The offset of the next record to move in the first of those slabs. */
  private int compactionOffset;

  /** Counts the events after which an address may no longer be the start of a record. */
  private int layoutVersion;

  RecordArena(SlabPool pool) {
    this.pool = pool;
  }

  /** Returns the size of all slabs. */
  long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns the size of the records that are not freed. */
  long getUsedBytes() {
    return usedBytes;
  }

  int allocate(Key key, int tag, ByteSlice value, int link) {
    int capacity = roundUpCapacity(HEADER_BYTES + key.length() + value.length());
    int address = reserve(capacity);
    long record = locate(address);
    NativeMemory.setInt(record, capacity);
    NativeMemory.setInt(record + LINK, link);
    NativeMemory.setInt(record + TAG, key.length() << 8 | tag);
    NativeMemory.setInt(record + VALUE_LENGTH, value.length());
    NativeMemory.write(record + HEADER_BYTES, key.array(), key.offset(), key.length());
    NativeMemory.write(record + HEADER_BYTES + key.length(), value);
    usedBytes += capacity;
    return address;
  }

  /**
   * Returns an arena in which another thread may read the keys that exist now, if none is freed.
   */
  RecordArena createKeyView() {
    RecordArena view = new RecordArena(pool);
    view.slabs = slabs;
    return view;
  }

  /**
   * Returns a bound that, as an unsigned number, separates the existing addresses from later ones,
   * if no record is freed.
   */
  int markAddressBound() {
    closeOpenSlab();
    return slabCount << OFFSET_BITS;
  }

  boolean isCompacting() {
    return !compactedSlabIndexes.isEmpty();
  }

  /**
   * Returns a number that changes when a compaction starts or a slab is removed. Until then an
   * address that was found outside a compaction starts a record, which may be freed or reused.
   */
  int getLayoutVersion() {
    return layoutVersion;
  }

  /** Stops reusing the existing slabs, which {@link #moveNextRecord} then empties. */
  void startCompaction() {
    layoutVersion++;
    closeOpenSlab();
    Arrays.fill(freeLists, NONE);
    for (int index = 0; index < slabCount; index++) {
      compactedSlabIndexes.set(index, slabs[index] != 0 && !blockIndexes.get(index));
    }
  }

  /**
   * Advances the compaction by one record. Returns the address of its copy, or {@link #NONE} if it
   * was free. The original is readable until the next call.
   */
  int moveNextRecord() {
    int index = compactedSlabIndexes.nextSetBit(0);
    long record = slabs[index] + compactionOffset;
    int capacity = NativeMemory.getInt(record);
    compactionOffset += capacity;
    if (capacity == 0) {
      pool.releaseSlab(slabs[index]);
      removeSlab(index, SlabPool.SLAB_BYTES);
      compactedSlabIndexes.clear(index);
      compactionOffset = 0;
      return NONE;
    }
    if (NativeMemory.getInt(record + TAG) == FREED_TAG) {
      return NONE;
    }
    int address = reserve(capacity);
    NativeMemory.copy(record, locate(address), capacity);
    return address;
  }

  /** Replaces a record's tag, value and link, if the value fits. */
  boolean tryOverwrite(int address, int tag, ByteSlice value, int link) {
    long record = locate(address);
    int keyLength = readKeyLength(record);
    if (HEADER_BYTES + keyLength + value.length() > NativeMemory.getInt(record)) {
      return false;
    }
    NativeMemory.setInt(record + LINK, link);
    NativeMemory.setInt(record + TAG, keyLength << 8 | tag);
    NativeMemory.setInt(record + VALUE_LENGTH, value.length());
    NativeMemory.write(record + HEADER_BYTES + keyLength, value);
    return true;
  }

  /**
   * Appends to a record's value, replaces its tag and returns its address. A full record moves to
   * the next capacity of the series 2, 3, 4, 6, 8 and so on, so it moves rarely and others fit the
   * space that it leaves.
   */
  int extend(int address, int tag, ByteSlice suffix) {
    long record = locate(address);
    int keyLength = readKeyLength(record);
    int valueLength = NativeMemory.getInt(record + VALUE_LENGTH);
    int end = HEADER_BYTES + keyLength + valueLength;
    int extended = address;
    if (end + suffix.length() > NativeMemory.getInt(record)) {
      int byteCount = end + suffix.length();
      int step = Integer.highestOneBit(byteCount) / 2;
      int capacity = Math.min((byteCount + step) & -step, MAX_SHARED_CAPACITY);
      capacity = roundUpCapacity(Math.max(byteCount, capacity));
      extended = reserve(capacity);
      NativeMemory.copy(record, locate(extended), end);
      free(address);
      record = locate(extended);
      NativeMemory.setInt(record, capacity);
      usedBytes += capacity;
    }
    NativeMemory.setInt(record + TAG, keyLength << 8 | tag);
    NativeMemory.setInt(record + VALUE_LENGTH, valueLength + suffix.length());
    NativeMemory.write(record + end, suffix);
    return extended;
  }

  void free(int address) {
    long record = locate(address);
    int capacity = NativeMemory.getInt(record);
    usedBytes -= capacity;
    if (capacity > MAX_SHARED_CAPACITY) {
      removeBlock(address, capacity);
      pool.releaseBlock(record);
    } else {
      NativeMemory.setInt(record + TAG, FREED_TAG);
      if (!compactedSlabIndexes.get(address >>> OFFSET_BITS)) {
        int sizeClass = getSizeClass(capacity);
        NativeMemory.setInt(record + LINK, freeLists[sizeClass]);
        freeLists[sizeClass] = address;
      }
    }
  }

  /** Returns whether a record is too large to share a slab. */
  boolean isBlock(int address) {
    return NativeMemory.getInt(locate(address)) > MAX_SHARED_CAPACITY;
  }

  /** Gives a block to {@code target}, which has the same pool, and returns its new address. */
  int moveBlock(int address, RecordArena target) {
    long record = locate(address);
    int capacity = NativeMemory.getInt(record);
    removeBlock(address, capacity);
    usedBytes -= capacity;
    target.usedBytes += capacity;
    return target.addBlock(record, capacity);
  }

  /** Returns all memory to the pool. Any later access to a record throws. */
  void release() {
    long[] released = slabs;
    slabs = new long[0];
    for (int index = 0; index < released.length; index++) {
      if (blockIndexes.get(index)) {
        pool.releaseBlock(released[index]);
      } else if (released[index] != 0) {
        pool.releaseSlab(released[index]);
      }
    }
  }

  /** Reads the first bytes of some records. See {@link Preloader}. */
  long preload(int[] addresses, int fromIndex, int toIndex) {
    long checksum = 0;
    for (int i = fromIndex; i < toIndex; i++) {
      checksum += preload(addresses[i]);
    }
    return checksum;
  }

  int preload(int address) {
    long record = locate(address);
    return NativeMemory.getByte(record) + NativeMemory.getByte(record + PRELOADED_BYTES - 1);
  }

  /**
   * Reads the first {@link #PRELOADED_CHAIN_BYTES} of {@code count} records and of all that they
   * link to, and overwrites {@code addresses}.
   */
  long preloadChains(int[] addresses, int count) {
    long checksum = 0;
    for (int remaining = count; remaining > 0; ) {
      checksum += preload(addresses, 0, remaining);
      int linkCount = 0;
      for (int i = 0; i < remaining; i++) {
        long record = locate(addresses[i]);
        int lastOffset = NativeMemory.getInt(record) - 1;
        for (int offset = CACHE_LINE_BYTES;
            offset <= PRELOADED_CHAIN_BYTES;
            offset += CACHE_LINE_BYTES) {
          checksum += NativeMemory.getByte(record + Math.min(offset, lastOffset));
        }
        addresses[linkCount] = NativeMemory.getInt(record + LINK);
        linkCount += addresses[linkCount] == NONE ? 0 : 1;
      }
      remaining = linkCount;
    }
    return checksum;
  }

  int getTag(int address) {
    return NativeMemory.getInt(locate(address) + TAG) & 0xFF;
  }

  void setTag(int address, int tag) {
    long record = locate(address);
    NativeMemory.setInt(record + TAG, readKeyLength(record) << 8 | tag);
  }

  int getLink(int address) {
    return NativeMemory.getInt(locate(address) + LINK);
  }

  void setLink(int address, int link) {
    NativeMemory.setInt(locate(address) + LINK, link);
  }

  boolean hasKey(int address, Key key) {
    return hasKey(address, key.array(), key.offset(), key.length());
  }

  /** A freed record has the empty key. */
  boolean hasKey(int address, byte[] array, int offset, int length) {
    long record = locate(address);
    return readKeyLength(record) == length
        && findMismatch(record + HEADER_BYTES, array, offset, length) == length;
  }

  /** Compares a record's key with {@code key} in unsigned lexicographic order. */
  int compareKey(int address, byte[] key) {
    int keyLength = getKeyLength(address);
    int commonLength = Math.min(keyLength, key.length);
    int index = findMismatch(locate(address) + HEADER_BYTES, key, 0, commonLength);
    return index == commonLength
        ? keyLength - key.length
        : getKeyByte(address, index) - (key[index] & 0xFF);
  }

  boolean hasKeyIn(int address, KeyRange range) {
    return compareKey(address, range.from()) >= 0 && compareKey(address, range.to()) < 0;
  }

  int getKeyLength(int address) {
    return readKeyLength(locate(address));
  }

  /** Returns an unsigned byte of a record's key, or 0 beyond its end. */
  int getKeyByte(int address, int index) {
    long record = locate(address);
    return index < readKeyLength(record)
        ? NativeMemory.getByte(record + HEADER_BYTES + index) & 0xFF
        : 0;
  }

  /** Returns eight bytes of a record's key as a big-endian number, with 0 beyond the key's end. */
  long getKeyLong(int address, int index) {
    long record = locate(address);
    int byteCount = Math.min(readKeyLength(record) - index, Long.BYTES);
    if (byteCount <= 0) {
      return 0;
    }
    int missingCount = Long.BYTES - byteCount;
    return NativeMemory.getBigEndianLong(record + HEADER_BYTES + index - missingCount)
        << (Byte.SIZE * missingCount);
  }

  byte[] getKey(int address) {
    long record = locate(address);
    return NativeMemory.read(record + HEADER_BYTES, readKeyLength(record));
  }

  void copyKey(int address, byte[] target) {
    long record = locate(address);
    NativeMemory.read(record + HEADER_BYTES, target, 0, readKeyLength(record));
  }

  int getValueLength(int address) {
    return NativeMemory.getInt(locate(address) + VALUE_LENGTH);
  }

  byte[] getValue(int address) {
    byte[] value = new byte[getValueLength(address)];
    copyValue(address, value, 0);
    return value;
  }

  void addAsSuffix(int address, Lookup lookup) {
    long record = locate(address);
    lookup.addEarlierSuffix(
        record + HEADER_BYTES + readKeyLength(record), NativeMemory.getInt(record + VALUE_LENGTH));
  }

  void copyValue(int address, byte[] target, int offset) {
    long record = locate(address);
    int length = NativeMemory.getInt(record + VALUE_LENGTH);
    NativeMemory.read(record + HEADER_BYTES + readKeyLength(record), target, offset, length);
  }

  /** Returns a view of a value, which is valid as long as its record. */
  ByteBuffer wrapValue(int address) {
    long record = locate(address);
    return NativeMemory.wrapBytes(
        record + HEADER_BYTES + readKeyLength(record), getValueLength(address));
  }

  private int reserve(int capacity) {
    if (capacity > MAX_SHARED_CAPACITY) {
      return addBlock(pool.acquireBlock(capacity), capacity);
    }
    int sizeClass = getSizeClass(capacity);
    int address = freeLists[sizeClass];
    if (address != NONE) {
      freeLists[sizeClass] = getLink(address);
      return address;
    }
    if (capacity > USABLE_SLAB_BYTES - openSlabOffset) {
      closeOpenSlab();
      openSlabIndex = addSlab(pool.acquireSlab(), SlabPool.SLAB_BYTES);
      openSlabOffset = 0;
    }
    address = openSlabIndex << OFFSET_BITS | openSlabOffset >>> ALIGNMENT_BITS;
    openSlabOffset += capacity;
    return address;
  }

  private int addBlock(long block, int capacity) {
    int index = addSlab(block, capacity);
    blockIndexes.set(index);
    return index << OFFSET_BITS;
  }

  private void removeBlock(int address, int capacity) {
    blockIndexes.clear(address >>> OFFSET_BITS);
    removeSlab(address >>> OFFSET_BITS, capacity);
  }

  private int addSlab(long slab, int byteCount) {
    int index = freeSlabIndexes.isEmpty() ? slabCount++ : freeSlabIndexes.popInt();
    Invariants.check(index < 1 << (Integer.SIZE - OFFSET_BITS), "a slab index fits an address");
    if (index == slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * index);
    }
    slabs[index] = slab;
    reservedBytes += byteCount;
    return index;
  }

  private void closeOpenSlab() {
    if (openSlabIndex != 0) {
      NativeMemory.setInt(slabs[openSlabIndex] + openSlabOffset, 0);
      openSlabIndex = 0;
      openSlabOffset = USABLE_SLAB_BYTES;
    }
  }

  private void removeSlab(int index, int byteCount) {
    layoutVersion++;
    slabs[index] = 0;
    freeSlabIndexes.add(index);
    reservedBytes -= byteCount;
  }

  /** Returns the native address of a record. */
  private long locate(int address) {
    return slabs[address >>> OFFSET_BITS]
        + ((long) (address & ((1 << OFFSET_BITS) - 1)) << ALIGNMENT_BITS);
  }

  private static int readKeyLength(long record) {
    return NativeMemory.getInt(record + TAG) >>> 8;
  }

  /** Returns the index of the first of {@code length} bytes that differs, or {@code length}. */
  private static int findMismatch(long bytes, byte[] key, int offset, int length) {
    int index = 0;
    while (index + Long.BYTES <= length
        && NativeMemory.getLong(bytes + index) == (long) LONG.get(key, offset + index)) {
      index += Long.BYTES;
    }
    while (index < length && NativeMemory.getByte(bytes + index) == key[offset + index]) {
      index++;
    }
    return index;
  }

  private static int roundUpCapacity(int byteCount) {
    if (byteCount > MAX_SHARED_CAPACITY) {
      return byteCount;
    }
    int step = 1 << getStepBits(byteCount);
    return (byteCount + step - 1) & -step;
  }

  private static int getSizeClass(int capacity) {
    int stepBits = getStepBits(capacity);
    return 8 * (stepBits - ALIGNMENT_BITS) + (capacity >>> stepBits);
  }

  private static int getStepBits(int byteCount) {
    return byteCount <= MAX_EXACT_CAPACITY
        ? ALIGNMENT_BITS
        : Integer.SIZE - Integer.numberOfLeadingZeros(byteCount - 1) - 4;
  }
}
