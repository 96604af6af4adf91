package io.twofold.replication;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import io.twofold.storage.state.DiskRead;
import io.twofold.storage.state.LocalStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The point reads of one leadership. They consult the unapplied writes, the local store's memory
 * and last the disk, to which the misses of one loop iteration go in batches.
 */
final class LeaderReads {
  /** Larger batches would leave reader threads idle while one of them waits for the disk. */
  private static final InternalLimit MAX_BATCH_KEY_COUNT =
      new InternalLimit("disk_read_key_count", 32, 1);

  private final EventLoop loop;
  private final LocalStore localStore;
  private final UnappliedWrites unappliedWrites;
  private List<Miss> misses = new ArrayList<>();
  private long appliedBatchCount;
  private int pendingCount;
  private boolean closed;

  private record Miss(Key key, Consumer<byte @Nullable []> callback) {}

  LeaderReads(EventLoop loop, LocalStore localStore, UnappliedWrites unappliedWrites) {
    this.loop = loop;
    this.localStore = localStore;
    this.unappliedWrites = unappliedWrites;
  }

  /** Returns the number of reads that wait for the disk. */
  int getPendingCount() {
    return pendingCount;
  }

  void get(Key key, Consumer<byte @Nullable []> callback) {
    Lookup lookup = beginLookup(key);
    if (!lookup.isComplete()) {
      localStore.lookUpInMemory(lookup);
    }
    if (lookup.isComplete()) {
      callback.accept(lookup.getValue());
      return;
    }
    if (misses.isEmpty()) {
      loop.runAtIterationEnd(this::readMisses);
    }
    misses.add(new Miss(key, callback));
    pendingCount++;
  }

  void onBatchApplied() {
    appliedBatchCount++;
    removeFlushedWrites();
  }

  void close() {
    closed = true;
  }

  private Lookup beginLookup(Key key) {
    removeFlushedWrites();
    Lookup lookup = new Lookup(key);
    unappliedWrites.lookUp(lookup);
    return lookup;
  }

  /** Leaves each write in exactly one layer, or a suffix would be read twice. */
  private void removeFlushedWrites() {
    unappliedWrites.removeBatches(appliedBatchCount - localStore.getPendingBatchCount());
  }

  private void readMisses() {
    List<Miss> all = misses;
    misses = new ArrayList<>();
    int batchKeyCount = loop.getLimit(MAX_BATCH_KEY_COUNT);
    for (int start = 0; start < all.size(); start += batchKeyCount) {
      List<Miss> batch = all.subList(start, Math.min(all.size(), start + batchKeyCount));
      List<byte[]> keys = new ArrayList<>(batch.size());
      batch.forEach(miss -> keys.add(miss.key().array()));
      localStore.readFromDisk(keys, result -> completeMisses(batch, result));
    }
  }

  /** Looks each key up anew, because it may have been written during the read. */
  private void completeMisses(List<Miss> batch, DiskRead result) {
    for (int i = 0; i < batch.size() && !closed; i++) {
      pendingCount--;
      Lookup lookup = beginLookup(batch.get(i).key());
      result.complete(i, lookup);
      batch.get(i).callback().accept(lookup.getValue());
    }
  }
}
