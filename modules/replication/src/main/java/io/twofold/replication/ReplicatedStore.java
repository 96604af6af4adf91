package io.twofold.replication;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.ReadResult;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's sorted key-value data, as its leader sees it during one term.
 *
 * <p>Writes are visible to this leader at once and become durable in call order, so a crash keeps a
 * prefix of them. Writes made in one loop callback are atomic. Nothing derived from a read or write
 * may be reported as fact before {@link #whenDurable} or {@link #confirmLeadership}.
 *
 * <p>When the term's leadership ends, pending callbacks are dropped and further calls do nothing.
 * The first byte of a key is its keyspace; keyspace 0xFF is reserved. Arrays passed in either
 * direction must not be modified.
 */
public interface ReplicatedStore {
  /** A key and its value. */
  record Entry(byte[] key, byte[] value) {}

  ShardId shard();

  long term();

  /** Returns the index of the last log entry that is committed and applied. It has this term. */
  long getAppliedIndex();

  /**
   * Returns the incarnation of a node's replica, or 0 if it is unknown. It changes with each start
   * at which no sync marker proves the disk to be current (R22).
   */
  default long getIncarnation(int nodeId) {
    return 0;
  }

  /**
   * Returns what this shard's later writes rest on, and under its own code the position that it has
   * committed. What the caller records there is durable no later than any following write (R39).
   */
  Dependencies getDependencies();

  /**
   * Returns the shard's loop, with timers, tasks and registrations that end with the leadership.
   */
  EventLoop loop();

  /** Runs {@code callback} when the leadership ends. It may still send messages. */
  void onClose(Runnable callback);

  /**
   * Delays a planned handover until {@code check} returns true, which it must within a bounded time
   * after its first call. It is called only while a successor is ready.
   */
  default void setHandoverCheck(BooleanSupplier check) {}

  /** Names the participant of this shard, once that has recovered. */
  default void setDrainable(Drainable participant) {}

  /**
   * Names what a drain polls. It hastens the writes to an external database, and returns whether
   * that has confirmed all (R92).
   */
  default void setDrainFlusher(BooleanSupplier flusher) {}

  default ShardUsage getUsage() {
    return new ShardUsage(0, 0);
  }

  void put(byte[] key, byte[] value);

  default void put(ByteSlice key, ByteSlice value) {
    put(key.toByteArray(), value.toByteArray());
  }

  /**
   * Like {@link #put}, and faster if {@code cacheHint} is from a read of the same key.
   *
   * @param cacheHint 0, or any result of this store's {@link #getCacheHint}
   */
  default void overwrite(ByteSlice key, ByteSlice value, long cacheHint) {
    put(key, value);
  }

  /** Returns where the cache probably has the value that was read last, or 0. */
  default long getCacheHint() {
    return 0;
  }

  /**
   * Writes a record that is deleted soon and is read only by {@link #scan}. It is as durable as any
   * other, but bypasses the read cache. A keyspace holds only such records or none.
   */
  void putTransient(byte[] key, byte[] value);

  default void putTransient(ByteSlice key, ByteSlice value) {
    putTransient(key.toByteArray(), value.toByteArray());
  }

  /** Deletes a record written by {@link #putTransient}. */
  void deleteTransient(byte[] key);

  /**
   * Runs {@code writer}, whose writes are atomic with those of the current loop callback and count
   * as made now. It may run at once, or after more callbacks, whose data it can then write
   * together. Either the caller or {@code writer} must write.
   */
  void writeAtBatchEnd(Runnable writer);

  /** Appends to a value, or creates it, at a cost independent of the value's size. */
  void append(byte[] key, byte[] suffix);

  default void append(ByteSlice key, ByteSlice suffix) {
    append(key.toByteArray(), suffix.toByteArray());
  }

  void delete(byte[] key);

  /** Deletes the keys from {@code fromKey} up to but excluding {@code toKey}. For rare use. */
  void deleteRange(byte[] fromKey, byte[] toKey);

  /** Hints that a keyspace's values are rarely read twice, so caching them is wasted work. */
  default void excludeFromCache(byte keyspace) {}

  /** Hints that {@code key} is about to be read. */
  default void announceRead(ByteSlice key) {}

  /** Hints that {@link #overwrite} is about to be called with {@code cacheHint}. */
  default void announceOverwrite(long cacheHint) {}

  /** Loads the announced keys into the CPU cache together, so that their misses overlap. */
  default void preloadAnnounced() {}

  /** Returns a cache for the keys of a keyspace that is never read from this store. */
  ValueCache getCache();

  /**
   * Reads a value, or null. The callback runs before this method returns if the answer is in
   * memory, and otherwise after a disk read. The value reflects every write made before the
   * callback.
   */
  void get(byte[] key, Consumer<byte @Nullable []> callback);

  /**
   * Reads a value that is too large to copy on the loop, or null. It reflects exactly the writes
   * made before this call.
   */
  void getLarge(byte[] key, Consumer<byte @Nullable []> callback);

  /**
   * Appends a value to {@code output} if it is in memory, without allocating. After {@link
   * ReadResult#UNKNOWN} the caller uses {@link #get}.
   */
  default ReadResult readFromMemory(ByteSlice key, ByteWriter output) {
    return ReadResult.UNKNOWN;
  }

  /**
   * Reads the first entries from {@code fromKey} up to but excluding {@code toKey}, stopping after
   * {@code maxCount} entries or once they exceed {@code maxBytes}. The result reflects every write
   * made before this call. The callback is always asynchronous.
   */
  void scan(
      byte[] fromKey, byte[] toKey, int maxCount, int maxBytes, Consumer<List<Entry>> callback);

  /** Like {@link #scan}, but reads the last entries of the range, in descending order. */
  void scanReverse(
      byte[] fromKey, byte[] toKey, int maxCount, int maxBytes, Consumer<List<Entry>> callback);

  /** A {@link #get} that may be dropped, without a callback, once it is not needed. */
  default void getIfNeeded(
      byte[] key, BooleanSupplier isNeeded, Consumer<byte @Nullable []> callback) {
    get(key, callback);
  }

  /** Scans in either order. A scan that has waited may be dropped once it is not needed. */
  default void scanIfNeeded(
      ShardView.Query query, BooleanSupplier isNeeded, Consumer<List<Entry>> callback) {
    if (query.isReversed()) {
      scanReverse(query.fromKey(), query.toKey(), query.maxCount(), query.maxBytes(), callback);
    } else {
      scan(query.fromKey(), query.toKey(), query.maxCount(), query.maxBytes(), callback);
    }
  }

  /**
   * Runs {@code callback} once all earlier writes are committed; at once if they already are.
   * Callbacks run in call order. This proves leadership only if the caller has just written.
   */
  void whenDurable(Runnable callback);

  /**
   * Like {@link #whenDurable}, but lets the writes wait a few milliseconds for later ones that a
   * caller awaits, and share their log entry. Writes without any callback wait in the same way.
   */
  default void whenDurableDeferred(Runnable callback) {
    whenDurable(callback);
  }

  /**
   * Runs {@code callback} once all earlier writes are committed and a quorum has confirmed this
   * leader after this call, which makes everything read before the call linearizable.
   */
  void confirmLeadership(Runnable callback);

  /**
   * Like {@link #confirmLeadership}, but need not wait for earlier writes and so for a disk. It is
   * for a caller whose reads depend only on writes that any later leader would repeat.
   */
  default void confirmTerm(Runnable callback) {
    confirmLeadership(callback);
  }

  /**
   * Returns the committed data as it is now, for a backup. The caller closes the view, which
   * outlasts the leadership.
   */
  ShardView openView();

  /**
   * Returns whether new work should be refused: the log or checkpoints lag, or the disk is full.
   */
  boolean isCongested();

  /**
   * Returns whether so many written bytes are not durable yet that writes which cannot be refused
   * should wait for {@link #whenDurable}.
   */
  boolean hasWriteBacklog();

  /**
   * Reports records that pass their checksums but contradict each other. The replica may then give
   * up its leadership and copy the shard from a peer.
   */
  default void requestRepair(String cause) {}
}
