package io.twofold.replication;

import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.InternalLimit;

/**
 * Admits a shard's large writes through a window that all shards of the node share (R31). A write
 * waits only for the replication of earlier ones, and is never refused.
 */
public final class LargeWriteQueue {
  private static final InternalLimit MAX_SMALL_WRITE_BYTES =
      new InternalLimit("small_write_bytes", 64 << 10, 32);
  private static final InternalLimit MAX_SHARD_BYTES =
      new InternalLimit("large_write_shard_bytes", 8 << 20, 32);

  private final ReplicatedStore store;
  private final ByteWindow.Share share;

  public LargeWriteQueue(ReplicatedStore store, ByteWindow window) {
    this.store = store;
    this.share = window.openShare(store.loop(), store.loop().getLimit(MAX_SHARD_BYTES));
    store.onClose(share::close);
  }

  /** Returns the bytes that the shard may have in the window. */
  public int getShardWindowBytes() {
    return store.loop().getLimit(MAX_SHARD_BYTES);
  }

  /** Returns whether a write of {@code byteCount} needs {@link #submitWrite}. */
  public boolean isLarge(long byteCount) {
    return byteCount > store.loop().getLimit(MAX_SMALL_WRITE_BYTES);
  }

  /**
   * Runs {@code writer}, possibly at once, and reserves {@code byteCount} until that is durable.
   */
  public void submitWrite(long byteCount, Runnable writer) {
    reserveBytes(
        byteCount,
        () -> {
          writer.run();
          releaseWhenDurable(byteCount);
        });
  }

  /** For a write of several steps, the last of which must call {@link #releaseWhenDurable}. */
  public void reserveBytes(long byteCount, Runnable onReserved) {
    share.reserveBytes(byteCount, onReserved);
  }

  public void releaseWhenDurable(long byteCount) {
    store.whenDurable(() -> share.releaseBytes(byteCount));
  }
}
