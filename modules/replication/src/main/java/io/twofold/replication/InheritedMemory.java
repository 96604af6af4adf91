package io.twofold.replication;

import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Counts one kind of state that a new leader loads from its predecessor, until the leader is rid of
 * it (R31). That state cannot be refused, and several nodes may have admitted it. So a shard with
 * much of it waits while the node's other shards load theirs or fill the pool.
 */
public final class InheritedMemory {
  /** A shard loads this much without waiting, which covers an ordinary failover. */
  private static final InternalLimit MAX_UNADMITTED_BYTES =
      new InternalLimit("unadmitted_inherited_bytes", 2 << 20, 64);

  private static final int POLL_INTERVAL_MS = 100;

  private final ReplicatedStore store;
  private final ByteWindow.Share share;
  private final long windowBytes;
  private long loadedBytes;
  private boolean isAdmitted;

  public InheritedMemory(ReplicatedStore store, MemoryPlan plan) {
    this.store = store;
    windowBytes = plan.getCapacityBytes(MemoryPool.INHERITED);
    share = plan.getWindow(MemoryPool.INHERITED).openShare(store.loop(), Long.MAX_VALUE);
    store.onClose(share::close);
  }

  /** Reads all records of a key range. The caller counts what it keeps with {@link #addBytes}. */
  public void scanRecords(byte[] fromKey, byte[] toKey, Consumer<List<Entry>> callback) {
    int maxBytes = isAdmitted ? Integer.MAX_VALUE : store.loop().getLimit(MAX_UNADMITTED_BYTES);
    store.scan(
        fromKey,
        toKey,
        Integer.MAX_VALUE,
        maxBytes,
        records -> {
          long byteCount =
              records.stream().mapToLong(entry -> entry.key().length + entry.value().length).sum();
          if (byteCount < maxBytes) {
            callback.accept(records);
          } else {
            awaitAdmission(() -> scanRecords(fromKey, toKey, callback));
          }
        });
  }

  /** Returns false if the shard must call {@link #awaitAdmission} before it keeps more. */
  public boolean mayLoadMore() {
    return isAdmitted || loadedBytes < store.loop().getLimit(MAX_UNADMITTED_BYTES);
  }

  /** The size of the state is unknown, so the shard takes the whole window while it loads. */
  public void awaitAdmission(Runnable onAdmitted) {
    Cancellable poll =
        store.loop().scheduleRepeating(POLL_INTERVAL_MS, () -> share.releaseBytes(0));
    share.reserveBytes(
        windowBytes,
        () -> {
          poll.cancel();
          isAdmitted = true;
          onAdmitted.run();
        });
  }

  public void addBytes(long byteCount) {
    loadedBytes += byteCount;
  }

  /** Lets the next shard load, if the pool has memory left. */
  public void finishLoading() {
    share.forceReserve(loadedBytes);
    share.releaseBytes(isAdmitted ? windowBytes : 0);
  }

  /** Ends the loading of unflushed writes, which stay counted until few bytes are unflushed. */
  public void holdUntilFlushed(LongSupplier unflushedBytes) {
    if (isAdmitted) {
      finishLoading();
      releaseFlushedBytes(unflushedBytes);
    }
  }

  private void releaseFlushedBytes(LongSupplier unflushedBytes) {
    long remainingBytes = Math.min(loadedBytes, unflushedBytes.getAsLong());
    share.releaseBytes(loadedBytes - remainingBytes);
    loadedBytes = remainingBytes;
    if (loadedBytes < store.loop().getLimit(MAX_UNADMITTED_BYTES)) {
      share.close();
    } else {
      store.loop().schedule(POLL_INTERVAL_MS, () -> releaseFlushedBytes(unflushedBytes));
    }
  }

  /** Releases bytes of {@link #addBytes}, after {@link #finishLoading}. */
  public void releaseBytes(long byteCount) {
    share.releaseBytes(byteCount);
  }
}
