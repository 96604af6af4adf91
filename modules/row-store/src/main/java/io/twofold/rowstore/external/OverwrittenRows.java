package io.twofold.rowstore.external;

import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.InternalLimit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the flushes that follow an {@link ExternalView}'s moment out of it, until its snapshot of
 * the database is open. They pause at first. If that lasts, each batch is sent once this has read
 * the rows that it overwrites.
 */
final class OverwrittenRows {
  private static final InternalLimit PAUSE_MS = new InternalLimit("view_flush_pause_ms", 1_000, 1);
  private static final int POLL_INTERVAL_MS = 20;
  private static final int OVERHEAD_BYTES_PER_ROW = 160;

  private final DatabaseLink link;
  private final RowDatabase.Caller caller;
  private final Flusher flusher;
  private final Flusher.Pause pause;
  private final LongPredicate fitsMemory;
  private final long minFence;
  private final Map<ByteKey, Row> rowsByKey = new LinkedHashMap<>();

  /** The highest fence at which the view knows every row that differs from its moment. */
  private long maxFence;

  private long byteCount;
  private boolean isEnded;

  /** A row as it was before the batch {@code batchNumber}, and so at the view's moment. */
  private record Row(Entry entry, long batchNumber) {}

  /** Begins at the view's moment. Flushes pause again once the rows fail {@code fitsMemory}. */
  OverwrittenRows(
      DatabaseLink link, RowDatabase.Caller caller, Flusher flusher, LongPredicate fitsMemory) {
    this.link = link;
    this.caller = caller;
    this.flusher = flusher;
    this.fitsMemory = fitsMemory;
    this.pause = flusher.beginPause();
    this.minFence = flusher.getFence().getMin();
    this.maxFence = flusher.getFence().getMax();
  }

  void start() {
    link.loop().schedule(link.loop().getLimit(PAUSE_MS), this::preserveHeldBatch);
  }

  /** Lets all flushes continue. May be repeated. */
  void end() {
    isEnded = true;
    pause.end();
  }

  /** Returns why a snapshot at {@code fence} cannot show the view's moment, or null. */
  @Nullable String findMismatch(long fence) {
    return flusher.findMismatch(fence, minFence, maxFence);
  }

  /**
   * Returns the rows that replace those of a snapshot at {@code fence}. The read for a later batch
   * may have followed that snapshot, and another leader's flush.
   */
  List<Entry> listOverlay(long fence, List<Entry> dirtyRows) {
    rowsByKey.values().removeIf(row -> row.batchNumber() > fence);
    dirtyRows.forEach(row -> rowsByKey.remove(new ByteKey(row.key())));
    return Stream.concat(dirtyRows.stream(), rowsByKey.values().stream().map(Row::entry)).toList();
  }

  private void preserveHeldBatch() {
    if (isEnded || !fitsMemory.test(byteCount)) {
      return;
    }
    RowDatabase.Batch batch = pause.findHeldBatch();
    if (batch != null) {
      List<byte[]> keys =
          batch.rows().stream()
              .map(Entry::key)
              .filter(key -> !rowsByKey.containsKey(new ByteKey(key)))
              .toList();
      if (!keys.isEmpty()) {
        readRows(batch.number(), keys);
        return;
      }
      maxFence = Math.max(maxFence, batch.number());
      pause.admitBatch(batch.number());
    }
    link.loop().schedule(POLL_INTERVAL_MS, this::preserveHeldBatch);
  }

  /** After a failure the flushes stay paused. */
  private void readRows(long batchNumber, List<byte[]> keys) {
    link.submit(
        link.workers().readers(),
        () -> link.getDatabase().read(caller, keys),
        result -> {
          if (!isEnded && findMismatch(result.fence()) == null) {
            addRows(batchNumber, keys, result);
            preserveHeldBatch();
          }
        },
        _ -> {});
  }

  private void addRows(long batchNumber, List<byte[]> keys, RowDatabase.Rows result) {
    Map<ByteKey, Entry> entries = new LinkedHashMap<>();
    keys.forEach(key -> entries.put(new ByteKey(key), new Entry(key, DirtySet.ABSENT)));
    result.entries().forEach(entry -> entries.put(new ByteKey(entry.key()), entry));
    result.unreadKeys().forEach(key -> entries.remove(new ByteKey(key)));
    entries.forEach(
        (key, entry) -> {
          rowsByKey.put(key, new Row(entry, batchNumber));
          byteCount += OVERHEAD_BYTES_PER_ROW + entry.key().length + entry.value().length;
        });
  }
}
