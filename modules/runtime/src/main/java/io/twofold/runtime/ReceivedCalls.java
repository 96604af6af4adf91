package io.twofold.runtime;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.BitSet;

/**
 * The ids of the calls that a server has received lately, with one bit for each. Every {@link
 * RpcClient} counts from a random 64-bit id, so the ids need no sender. Confined to one loop.
 */
final class ReceivedCalls {
  private static final int PAGE_SIZE_LOG2 = 12;

  /** These take at most 2 MiB, and span 16 million calls. */
  private static final int MAX_PAGE_COUNT = 4_096;

  /** The least recently used page is first. */
  private final Long2ObjectLinkedOpenHashMap<BitSet> pages = new Long2ObjectLinkedOpenHashMap<>();

  /** Returns false if {@code callId} has been added before. */
  boolean tryAddCall(long callId) {
    long pageNumber = callId >> PAGE_SIZE_LOG2;
    BitSet page = pages.getAndMoveToLast(pageNumber);
    if (page == null) {
      if (pages.size() == MAX_PAGE_COUNT) {
        pages.removeFirst();
      }
      page = new BitSet(1 << PAGE_SIZE_LOG2);
      pages.put(pageNumber, page);
    }
    int index = (int) callId & ((1 << PAGE_SIZE_LOG2) - 1);
    boolean isNew = !page.get(index);
    page.set(index);
    return isNew;
  }
}
