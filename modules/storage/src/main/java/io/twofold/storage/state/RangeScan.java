package io.twofold.storage.state;

import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.KeyRange;
import io.twofold.storage.KeyValue;
import io.twofold.storage.Page;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.OrderedIndex;
import io.twofold.storage.memory.Preloader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fills a page from a checkpoint and the memtables that follow it, in steps of two parts. A worker
 * finds the next candidate keys, and then the memtables' owner looks up their current values. So a
 * loop never sorts, and does bounded work however many of the keys are deleted.
 */
final class RangeScan {
  static final Predicate<byte[]> ALL_KEYS = _ -> true;

  private static final int MIN_STEP_KEY_COUNT = 16;
  private static final InternalLimit MAX_STEP_KEY_COUNT =
      new InternalLimit("scan_step_key_count", 1024, 1);
  private static final InternalLimit MAX_STEP_BYTES =
      new InternalLimit("scan_step_bytes", 1 << 20, 16);
  private static final int PRELOAD_COUNT = 32;

  /** A key that is stored or changed, with its value in the checkpoint. */
  record Candidate(Key key, byte @Nullable [] storedValue) {}

  /**
   * @param isLast whether no key of the range follows the candidates
   */
  record Step(List<Candidate> candidates, boolean isLast) {
    long countStoredBytes() {
      return candidates.stream()
          .mapToLong(candidate -> candidate.storedValue == null ? 0 : candidate.storedValue.length)
          .sum();
    }
  }

  private final int maxStepKeyCount;
  private final int maxStepBytes;
  private final ScanOrder order;
  private final Predicate<byte[]> keyFilter;
  private final Page page;
  private final Preloader preloader = new Preloader(PRELOAD_COUNT);
  private KeyRange remaining;
  private int stepKeyCount;
  private int stepBytes;

  @SuppressWarnings("UnusedVariable") // See Preloader.
  private long preloadChecksum;

  RangeScan(
      KeyRange range,
      ScanOrder order,
      int maxCount,
      int maxBytes,
      Predicate<byte[]> keyFilter,
      ToIntFunction<InternalLimit> limits) {
    this.keyFilter = keyFilter;
    this.maxStepKeyCount = limits.applyAsInt(MAX_STEP_KEY_COUNT);
    this.maxStepBytes = limits.applyAsInt(MAX_STEP_BYTES);
    this.order = order;
    this.page = new Page(maxCount, maxBytes);
    this.remaining = range.intersect(KeyRange.USER_KEYS);
    this.stepKeyCount = Math.min(Math.max(maxCount, MIN_STEP_KEY_COUNT), maxStepKeyCount);
    this.stepBytes = Math.clamp(maxBytes, 1, maxStepBytes);
  }

  KeyRange getRemainingRange() {
    return remaining;
  }

  Page getPage() {
    return page;
  }

  /** Returns the worker's part of the next step. It retains {@code memtables} until it has run. */
  DiskTasks.Task<Step> prepareStep(Checkpoint checkpoint, List<Memtable> memtables) {
    if (remaining.isEmpty()) {
      return () -> new Step(List.of(), true);
    }
    List<OrderedIndex.Snapshot> indexes = new ArrayList<>();
    boolean isCheckpointVisible = collectIndexes(memtables, indexes);
    for (Memtable memtable : memtables) {
      Invariants.check(memtable.tryRetain(), "a scan's memtables are retained by its caller");
    }
    return () -> {
      try {
        Page stored =
            isCheckpointVisible
                ? checkpoint.scan(remaining, order, stepKeyCount, stepBytes)
                : new Page(stepKeyCount, stepBytes);
        List<byte[]> changedKeys = new ArrayList<>();
        indexes.forEach(index -> index.collectKeys(remaining, order, stepKeyCount, changedKeys));
        changedKeys.sort(order);
        return mergeKeys(stored, changedKeys);
      } finally {
        memtables.forEach(Memtable::release);
      }
    };
  }

  /**
   * Adds the candidates that exist to the page, and returns whether the scan is over.
   *
   * @param memtables all that follow the step's checkpoint, oldest first
   */
  boolean finishStep(Step step, List<Memtable> memtables) {
    long byteCount = 0;
    int count = 0;
    for (; count < step.candidates.size() && !page.isFull() && byteCount <= maxStepBytes; count++) {
      if (count % PRELOAD_COUNT == 0) {
        preloadKeys(step.candidates, count, memtables);
      }
      Candidate candidate = step.candidates.get(count);
      Lookup lookup = new Lookup(candidate.key);
      for (int i = memtables.size() - 1; i >= 0 && !lookup.isComplete(); i--) {
        memtables.get(i).lookUp(lookup);
      }
      lookup.complete(candidate.storedValue);
      byte[] value = lookup.getValue();
      if (value != null && keyFilter.test(candidate.key.array())) {
        page.add(candidate.key.array(), value);
        byteCount += value.length;
      }
    }
    if (page.isFull() || (step.isLast && count == step.candidates.size())) {
      return true;
    }
    remaining = order.getRangeAfter(remaining, step.candidates.get(count - 1).key.array());
    stepKeyCount = Math.min(4 * stepKeyCount, maxStepKeyCount);
    stepBytes = maxStepBytes;
    return false;
  }

  private void preloadKeys(List<Candidate> candidates, int fromIndex, List<Memtable> memtables) {
    for (int i = fromIndex; i < Math.min(candidates.size(), fromIndex + PRELOAD_COUNT); i++) {
      preloader.add(candidates.get(i).key);
    }
    for (Memtable memtable : memtables.reversed()) {
      preloadChecksum += memtable.preload(preloader);
    }
    preloader.clear();
  }

  /** Returns false if a deleted range hides all that is older than the collected indexes. */
  private boolean collectIndexes(List<Memtable> memtables, List<OrderedIndex.Snapshot> indexes) {
    for (Memtable memtable : memtables.reversed()) {
      memtable.collectIndexes(remaining, indexes);
      if (memtable.getDeletedRanges().stream().anyMatch(range -> range.encloses(remaining))) {
        return false;
      }
    }
    return true;
  }

  private Step mergeKeys(Page stored, List<byte[]> changedKeys) {
    List<KeyValue> entries = stored.getEntries();
    List<Candidate> candidates = new ArrayList<>();
    int entryIndex = 0;
    int keyIndex = 0;
    while (candidates.size() < stepKeyCount) {
      KeyValue entry = entryIndex < entries.size() ? entries.get(entryIndex) : null;
      byte[] key = keyIndex < changedKeys.size() ? changedKeys.get(keyIndex) : null;
      if (entry != null && (key == null || order.compare(entry.key(), key) <= 0)) {
        key = entry.key();
        candidates.add(new Candidate(Key.of(key), entry.value()));
        entryIndex++;
      } else if (key != null && (entry != null || !stored.isFull())) {
        candidates.add(new Candidate(Key.of(key), null));
      } else {
        return new Step(candidates, !stored.isFull());
      }
      while (keyIndex < changedKeys.size() && Arrays.equals(changedKeys.get(keyIndex), key)) {
        keyIndex++;
      }
    }
    return new Step(candidates, false);
  }
}
