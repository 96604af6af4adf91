package io.twofold.storage.state;

import static java.util.Objects.requireNonNull;

import io.twofold.storage.KeyRange;
import io.twofold.storage.KeyValue;
import io.twofold.storage.Page;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.SlabPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A memtable and all later ones. A disk read keeps the chain that began at its checkpoint, and so
 * sees each write exactly once even if further checkpoints finish before it does.
 */
final class MemtableChain {
  private final Memtable memtable;
  private @Nullable MemtableChain next;

  /** The number of disk reads that keep the chain from this link on. */
  private int readerCount;

  MemtableChain(Memtable memtable) {
    this.memtable = memtable;
  }

  Memtable getMemtable() {
    return memtable;
  }

  @Nullable MemtableChain getNext() {
    return next;
  }

  void addReaders(int count) {
    readerCount += count;
  }

  boolean hasReaders() {
    return readerCount > 0;
  }

  /** Adds and returns the link that takes all further writes. */
  MemtableChain extend(SlabPool pool) {
    next = new MemtableChain(new Memtable(pool, memtable.getKeyCount()));
    return next;
  }

  /** Returns the memtables that take no more writes, oldest first. */
  List<Memtable> listFrozen() {
    List<Memtable> frozen = new ArrayList<>();
    for (MemtableChain link = this; link.next != null; link = link.next) {
      frozen.add(link.memtable);
    }
    return frozen;
  }

  long getUsedBytes() {
    return memtable.getUsedBytes() + (next == null ? 0 : next.getUsedBytes());
  }

  void lookUp(Lookup lookup) {
    if (next != null) {
      next.lookUp(lookup);
    }
    if (!lookup.isComplete()) {
      memtable.lookUp(lookup);
    }
  }

  /**
   * Merges a page of the checkpoint, read from the start of {@code range}, with these memtables
   * into {@code page}. Returns the range that is still to be read, or null if the scan is over.
   */
  @Nullable KeyRange mergePage(KeyRange range, Page stored, Page page) {
    if (!stored.isFull()) {
      mergeRange(range, stored.getEntries(), page);
      return null;
    }
    mergeRange(range.endAt(stored.getLastKey()), stored.getEntries(), page);
    return page.isFull() ? null : range.startAfter(stored.getLastKey());
  }

  private void mergeRange(KeyRange range, List<KeyValue> storedEntries, Page page) {
    int storedIndex = 0;
    byte[] changedKey = findFirstKey(range);
    while (!page.isFull() && (changedKey != null || storedIndex < storedEntries.size())) {
      KeyValue stored = storedIndex < storedEntries.size() ? storedEntries.get(storedIndex) : null;
      byte[] key;
      if (stored != null
          && (changedKey == null || Arrays.compareUnsigned(stored.key(), changedKey) <= 0)) {
        key = stored.key();
        addIfPresent(key, stored.value(), page);
        storedIndex++;
      } else {
        key = requireNonNull(changedKey);
        addIfPresent(key, null, page);
      }
      if (Arrays.equals(key, changedKey)) {
        changedKey = findFirstKey(range.startAfter(key));
      }
    }
  }

  private void addIfPresent(byte[] key, byte @Nullable [] storedValue, Page page) {
    Lookup lookup = new Lookup(Key.of(key));
    lookUp(lookup);
    lookup.complete(storedValue);
    byte[] value = lookup.getValue();
    if (value != null) {
      page.add(key, value);
    }
  }

  private byte @Nullable [] findFirstKey(KeyRange range) {
    if (range.isEmpty()) {
      return null;
    }
    byte[] key = memtable.findFirstKey(range);
    byte[] laterKey = next == null ? null : next.findFirstKey(range);
    return key == null || (laterKey != null && Arrays.compareUnsigned(laterKey, key) < 0)
        ? laterKey
        : key;
  }
}
