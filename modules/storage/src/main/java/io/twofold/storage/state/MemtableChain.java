package io.twofold.storage.state;

import io.twofold.storage.memory.Lookup;
import io.twofold.storage.memory.Memtable;
import java.util.ArrayList;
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
  MemtableChain extend(Memtable successor) {
    next = new MemtableChain(successor);
    return next;
  }

  /** Returns the memtables that take no more writes, oldest first. */
  List<Memtable> listFrozen() {
    List<Memtable> frozen = listMemtables();
    frozen.removeLast();
    return frozen;
  }

  /** Returns all memtables, oldest first. */
  List<Memtable> listMemtables() {
    List<Memtable> all = new ArrayList<>();
    for (MemtableChain link = this; link != null; link = link.next) {
      all.add(link.memtable);
    }
    return all;
  }

  /** Returns the size of the memtables that take no more writes. */
  long getFrozenBytes() {
    return next == null ? 0 : memtable.getUsedBytes() + next.getFrozenBytes();
  }

  void lookUp(Lookup lookup) {
    if (next != null) {
      next.lookUp(lookup);
    }
    if (!lookup.isComplete()) {
      memtable.lookUp(lookup);
    }
  }
}
