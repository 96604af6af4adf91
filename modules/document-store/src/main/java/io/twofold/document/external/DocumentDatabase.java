package io.twofold.document.external;

import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.document.store.WriteTimeStore;
import io.twofold.model.Catalog;
import io.twofold.replication.external.InheritedFence;
import io.twofold.runtime.ByteKey;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's documents in an external database, and its <em>fence</em>: a number that starts at 0
 * and that every batch of writes raises.
 *
 * <p>Futures complete on any thread. They fail with a message that is fit for an operator, and a
 * call that has failed may still take effect later, once at most. Only {@link #write} creates and
 * drops collections. A key outside a call's {@code catalog} has no record and is not written.
 */
public interface DocumentDatabase {
  /** The version of a key that has no record. */
  long NO_RECORD = 0;

  /** The snapshot time that selects the latest durable state. */
  long LATEST = 0;

  /** A change to a body, in the database's format. */
  interface EncodedPatch {
    /** Returns an upper bound of the stored body's size after the change; 0 if it is absent. */
    int storedSize();

    /** Returns the number of bytes that the change adds to a request. */
    int requestSize();
  }

  /**
   * A compare-and-set on one record, which also removes its attachment.
   *
   * @param expectedVersion {@link #NO_RECORD} to create the record, with a patch that was encoded
   *     for {@link StoredDocument#MISSING}
   * @param version {@link #NO_RECORD} to delete the record
   * @param patch null to leave the body and its write time as they are
   */
  record Write(
      ByteKey key,
      long expectedVersion,
      long version,
      @Nullable EncodedPatch patch,
      long writeTimeMs) {
    public Write(ByteKey key, long expectedVersion, long version, @Nullable EncodedPatch patch) {
      this(key, expectedVersion, version, patch, WriteTimes.NONE);
    }
  }

  /**
   * The result of {@link #read}.
   *
   * @param fence of the same moment as the documents
   * @param documents of the first key, and of as many others as fit in one reply
   * @param validationErrors says why each of the keys that it has, in place of a document, is
   *     unreadable
   * @param foreignWrites as from {@link #findForeignWrites}, with every write that the documents or
   *     the keys of their snapshot can show
   */
  record ReadResult(
      long fence,
      Map<ByteKey, StoredDocument> documents,
      Map<ByteKey, String> validationErrors,
      Map<Integer, String> foreignWrites) {}

  /**
   * The result of {@link #findForeignWrites}.
   *
   * @param stopped the collections that must not be read or written
   * @param resuming the collections whose change is accepted, but which a shard has not drained.
   *     They may finish prepared transactions, but confirm and prepare no other: that could have
   *     seen the earlier state on such a shard. Also those whose guard is missing, or whose removal
   *     has failed.
   */
  record ForeignWrites(Map<Integer, String> stopped, Map<Integer, String> resuming) {}

  /** The result of {@link #write}. Only {@link Committed} has changed anything. */
  sealed interface WriteResult {
    /** The call is durable, and {@code snapshotTime} selects the state just after it. */
    record Committed(long snapshotTime) implements WriteResult {}

    /** The fence or the catalog is outdated. */
    record Fenced() implements WriteResult {}

    /**
     * The database refuses {@code write}, lacks its expected version, or has a foreign write to its
     * collection.
     *
     * @param isUnstorable whether the record is intact, and only its new content is refused
     */
    record Rejected(Write write, String problem, boolean isUnstorable) implements WriteResult {
      public Rejected(Write write, String problem) {
        this(write, problem, false);
      }
    }
  }

  /**
   * The result of {@link #dryRun}, which decides at least one body.
   *
   * @param rejection that of the body after the accepted ones, or null if that is undecided
   */
  record DryRunResult(int acceptedCount, @Nullable EditException rejection) {}

  /** Returns the database's URL, without any secret. */
  String getName();

  default ValueMapping getValueMapping() {
    return ValueMapping.VERBATIM;
  }

  /**
   * Encodes a patch that applies to a body. May be called on any thread.
   *
   * @param storedSize an upper bound of the body's stored size
   * @param document the document, or null if it has not been read
   * @return null if that needs {@code document}
   * @throws EditException if the database cannot store the result
   */
  @Nullable EncodedPatch encodePatch(
      List<Edit> patch, int storedSize, @Nullable StoredDocument document);

  /**
   * Checks a new patch against the indexes of a collection. May be called on any thread.
   *
   * @return false if that needs a patch that was encoded with its document
   * @throws EditException if an index cannot hold the result
   */
  default boolean tryCheckIndexes(int collectionId, EncodedPatch patch) {
    return true;
  }

  /**
   * Returns how many of {@code values}, from the first on, one document could hold in addition to
   * {@code body}, or a lower number. Each argument encodes a whole body, and {@code body} has
   * passed {@link #tryCheckIndexes}. May be called on any thread.
   */
  default int countStorableValues(int collectionId, EncodedPatch body, List<EncodedPatch> values) {
    return values.size();
  }

  /**
   * Returns whether a body that consists of parts of the result of {@code patch} could be invalid.
   * May be called on any thread.
   */
  default boolean restrictsStructure(int collectionId, EncodedPatch patch) {
    return false;
  }

  /**
   * Returns whether a patch that has passed {@link #tryCheckIndexes} also needs a {@link #dryRun}.
   * May be called on any thread.
   */
  default boolean needsDryRun(int collectionId, EncodedPatch patch) {
    return false;
  }

  /**
   * Asks whether one collection's indexes accept whole bodies under {@code keys}, and changes
   * nothing.
   */
  CompletableFuture<DryRunResult> dryRun(
      Catalog catalog, List<ByteKey> keys, List<EncodedPatch> bodies);

  /** Returns this shard for reads that may take {@code timeoutMs}, and delay no transaction. */
  default DocumentDatabase withMinReadTimeout(long timeoutMs) {
    return this;
  }

  /**
   * Returns this shard for a view. Its reads report each foreign write whose collection has not
   * resumed by now, also after it has: the view's indexes and catalog predate that acceptance.
   */
  default DocumentDatabase withPresentAcceptances() {
    return this;
  }

  /**
   * Returns whether a {@link #write} has found a collection to be created, and not attached with
   * documents. May be called on any thread.
   */
  default boolean isCreatedEmpty(int collectionId) {
    return false;
  }

  /** Reads the fence linearizably. */
  CompletableFuture<Long> readFence(Catalog catalog);

  /** Returns the number that {@link #write} stores with each fence. It differs between leaders. */
  long getLeaderId();

  /** Durably sets the fence, if that is {@code expectedFence} and was written by that leader. */
  CompletableFuture<Boolean> replaceFence(long expectedFence, long expectedLeaderId, long newFence);

  /**
   * Fails if an older state has, under the name of a collection that was created since, one that
   * cannot be managed. Changes nothing.
   */
  CompletableFuture<?> checkOlderCollections(Catalog catalog);

  /** Makes later calls report every collection that is stopped by now, and no other. */
  CompletableFuture<?> refreshForeignWrites(Catalog catalog);

  /** Gives a shard without a fence the inherited one, if its parent has durably reached that. */
  CompletableFuture<?> inheritFence(InheritedFence inherited);

  /** Reads durable, but possibly outdated, documents. */
  CompletableFuture<ReadResult> read(Catalog catalog, List<ByteKey> keys, long snapshotTime);

  /**
   * Atomically applies {@code writes} and sets the fence to {@code newFence}, provided that it is
   * at least {@code minFence} and lower than that, and that no collection of {@code catalog} was
   * dropped. A leader's first call, and the first after a failure, must have no writes. A call that
   * commits then brings the database up to {@code catalog} (R33).
   */
  CompletableFuture<WriteResult> write(
      Catalog catalog, List<Write> writes, long minFence, long newFence);

  /**
   * Describes each collection that another program has changed, or that could not be created, by
   * its id. A change since {@link #readFence} is in at least one result, even if an operator has
   * accepted it.
   *
   * @param drainedIds the collections of the previous result in which the shard has no intent and
   *     nothing to flush. The caller must have raised its fence since that result.
   */
  CompletableFuture<ForeignWrites> findForeignWrites(Catalog catalog, Set<Integer> drainedIds);

  /**
   * Lists up to {@code limit} keys from {@code fromKey} on and below {@code toKey}, in order; fewer
   * only at the end. May fail once {@code isCancelled}, which any thread calls, returns true.
   */
  CompletableFuture<List<ByteKey>> scanKeys(
      Catalog catalog,
      ByteKey fromKey,
      @Nullable ByteKey toKey,
      KeyFilter filter,
      int limit,
      long snapshotTime,
      BooleanSupplier isCancelled);

  /**
   * Reads the possibly outdated stamps of those {@code keys}, of one collection, that have a
   * record.
   */
  CompletableFuture<List<WriteTimeStore.Stamp>> readWriteTimes(Catalog catalog, List<ByteKey> keys);
}
