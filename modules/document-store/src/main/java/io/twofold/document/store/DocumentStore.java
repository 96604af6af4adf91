package io.twofold.document.store;

import io.twofold.document.json.Edit;
import io.twofold.document.json.Patch;
import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard of documents. A document has a key, a version, a JSON body and an opaque attachment.
 *
 * <p>Every key has a version, even if it has no body or was never written. A key's version never
 * repeats (R7), so equal versions imply an equal body and attachment. The version of a key with
 * neither may advance without a write to that key.
 *
 * <p>A callback runs once, possibly before the method returns, or never if the caller's loop ends.
 * While the shard is unreachable, calls wait.
 */
public interface DocumentStore {
  byte[] NO_ATTACHMENT = {};

  /**
   * The result of a {@link #compareAndSet} that found another version. It proves nothing: that
   * version may be stale, or may have been written by a retransmission of the same call.
   */
  long CONFLICT = -1;

  /** The result of a {@link #compareAndSet} whose patch does not apply to the expected version. */
  long INVALID_PATCH = -2;

  /** How current the result of a {@link #get} is. */
  enum Consistency {
    /** The result is durable, and was current at some time during the call. */
    LINEARIZABLE,
    /**
     * The result may be outdated or may never become durable. It is a fact once a linearizable get
     * returns the same version, or a compare-and-set that expects that version succeeds.
     */
    POSSIBLY_STALE;

    /**
     * Returns {@code callback}, delayed until {@code store} has confirmed what this level needs.
     */
    public Consumer<Document> wrapCallback(ReplicatedStore store, Consumer<Document> callback) {
      return this == POSSIBLY_STALE
          ? callback
          : document -> store.confirmLeadership(() -> callback.accept(document));
    }
  }

  /** Which documents a {@link #scanKeys} lists. */
  enum KeyFilter {
    WITH_BODY,
    WITH_ATTACHMENT
  }

  /**
   * Reads a document.
   *
   * @param key a key made by {@link DocumentKeys}
   * @param projection the JSON Pointer of the value to return, or null to leave the body unread
   */
  void get(
      ByteKey key,
      @Nullable String projection,
      Consistency consistency,
      Consumer<Document> callback);

  /**
   * A possibly stale {@link #get} that the store may drop, without a callback, once {@code
   * isNeeded} returns false (R31).
   */
  default void getIfNeeded(
      ByteKey key,
      @Nullable String projection,
      BooleanSupplier isNeeded,
      Consumer<Document> callback) {
    get(key, projection, Consistency.POSSIBLY_STALE, callback);
  }

  /**
   * Applies {@code patch} to the body and replaces the attachment, atomically, if the document has
   * {@code expectedVersion}.
   *
   * @param callback receives the new version once it is durable, {@link #CONFLICT} or {@link
   *     #INVALID_PATCH}
   */
  void compareAndSet(
      ByteKey key, long expectedVersion, Patch patch, byte[] attachment, LongConsumer callback);

  /**
   * A {@link #compareAndSet} that rests on a message from {@code coordinator}. A store outside the
   * caller's log records that shard's position with the write (R39).
   */
  default void compareAndSetFor(
      ShardId coordinator,
      ByteKey key,
      long expectedVersion,
      Patch patch,
      byte[] attachment,
      LongConsumer callback) {
    compareAndSet(key, expectedVersion, patch, attachment, callback);
  }

  /** Encodes {@code edits} as the patch of a compare-and-set. */
  default void compareAndSet(
      ByteKey key,
      long expectedVersion,
      List<Edit> edits,
      byte[] attachment,
      LongConsumer callback) {
    compareAndSet(key, expectedVersion, Patch.of(edits), attachment, callback);
  }

  /**
   * Lists up to {@code limit} keys from {@code fromKey} on, in ascending order and possibly stale.
   * An empty page ends the scan.
   */
  void scanKeys(ByteKey fromKey, KeyFilter filter, int limit, Consumer<List<ByteKey>> callback);

  /** Returns whether callers should refuse new work, because the store cannot keep up. */
  boolean isCongested();

  /**
   * Returns why callers should refuse new work on {@code key}, whose calls would only wait; or else
   * null.
   */
  default @Nullable String findOutage(ByteKey key) {
    return null;
  }

  /**
   * Returns a number that rises when another program may have written {@code key}'s collection.
   * Such a write can keep a version, so versions prove nothing across a rise.
   */
  default int getInvalidationCount(ByteKey key) {
    return 0;
  }

  /**
   * Returns whether a get that is called now will normally reflect every compare-and-set that was
   * called before, even one that is not yet durable. This is a hint, and proves nothing.
   */
  default boolean areUpdatesVisible() {
    return false;
  }

  /**
   * Hints which keys the caller's transactions have read as absent. A local store advances their
   * versions only by writes to them.
   */
  default void setAbsentKeySupplier(Supplier<Stream<ByteKey>> supplier) {}

  /** Hints that {@code key} is about to be read. */
  default void announceGet(ByteSlice key) {}

  /** Loads what the announced gets will read into the CPU cache, so that their misses overlap. */
  default void preloadAnnounced() {}

  /** Reads what a compare-and-set of {@code key} is about to use, and returns a checksum. */
  default long preloadForUpdate(ByteKey key) {
    return 0;
  }
}
