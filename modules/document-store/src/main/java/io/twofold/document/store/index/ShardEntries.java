package io.twofold.document.store.index;

import io.twofold.document.store.BodyScanner;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.RangeLister;
import io.twofold.document.store.RecentDeletions;
import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.index.DroppedIndexCleaner;
import io.twofold.replication.index.IndexBuilder;
import io.twofold.replication.index.IndexStates;
import io.twofold.replication.index.WrittenCatalogVersion;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The index entries of one document shard, for one term. It follows the catalog of its node. */
public final class ShardEntries {
  private static final int POLL_INTERVAL_MS = 50;

  private static final int POLLS_PER_WATCH_CLEANUP = 10;

  private final ReplicatedStore records;
  private final DocumentStore documents;
  private final @Nullable BodyScanner bodyScanner;
  private final BodyWorker worker;
  private final Supplier<Catalog> catalog;
  private final WrittenCatalogVersion writtenCatalogVersion;
  private final IndexStates states;
  private final IndexBuilder builder;
  private final RecentDeletions removals;
  private IndexDirectory directory = IndexDirectory.EMPTY;
  private long pollCount;

  /**
   * {@code bodyScanner} is null for an external database. {@code firstVersion} is above every
   * version of an earlier instance.
   */
  public ShardEntries(
      ReplicatedStore records,
      DocumentStore documents,
      @Nullable BodyScanner bodyScanner,
      BodyWorker worker,
      Supplier<Catalog> catalog,
      long firstVersion) {
    this.records = records;
    this.documents = documents;
    this.bodyScanner = bodyScanner;
    this.worker = worker;
    this.catalog = catalog;
    this.writtenCatalogVersion =
        new WrittenCatalogVersion(records, DocumentFormat.CATALOG_VERSION_KEYSPACE, catalog);
    this.states = new IndexStates(records, EntryKeys.KEYSPACES);
    this.builder = new IndexBuilder(records, states);
    this.removals =
        new RecentDeletions(
            records.loop(), firstVersion, key -> new ByteKey(EntryKeys.toPrefix(key.bytes())));
  }

  /** Runs {@code onRecovered} once the node's catalog is as new as any earlier leader's (R113). */
  public void recover(Runnable onRecovered) {
    Runnable onRead = new Countdown(2, onRecovered);
    writtenCatalogVersion.recover(onRead);
    states.recover(onRead);
  }

  /** Starts to build and delete entries. The store must have all of its documents. */
  public void start() {
    new DroppedIndexCleaner(
            records,
            EntryKeys.KEYSPACES,
            () -> followCatalog().getCatalog(),
            prefix -> followCatalog().isDropped(prefix),
            Set::of)
        .start();
    records
        .loop()
        .scheduleRepeating(
            POLL_INTERVAL_MS,
            () -> {
              followCatalog();
              builder.cancelStalledPage(
                  prefix ->
                      documents.findOutage(EntryKeys.toCollectionKey(new ByteKey(prefix))) != null);
              builder.startPage();
              if (++pollCount % POLLS_PER_WATCH_CLEANUP == 0) {
                removals.removeInactiveWatches();
              }
            });
  }

  /** Returns whether a compare-and-set may proceed (R181). Its write must follow at once. */
  public boolean admitsWrite(ByteKey documentKey, byte[] attachment, IndexUpdate update) {
    return attachment.length == 0
        || followCatalog().getIndexes(documentKey).getVersion() == update.indexVersion();
  }

  /** Must run in the loop callback that writes the document. */
  public void applyUpdate(IndexUpdate update) {
    if (!update.hasKeys()) {
      return;
    }
    for (ByteKey key : update.addedKeys()) {
      records.put(key.bytes(), IndexBuilder.getEntryValue());
    }
    for (ByteKey key : update.removedKeys()) {
      records.delete(key.bytes());
      builder.onEntryCommitted(key.bytes());
      removals.add(key);
    }
  }

  /** Implements {@link IndexedStore#listEntries}. */
  public void listEntries(
      ByteKey fromKey,
      ByteKey toKey,
      int limit,
      long sinceVersion,
      BooleanSupplier isNeeded,
      Consumer<RangeLister.Listing> callback) {
    followCatalog();
    long version = removals.getVersion();
    byte[] prefix = EntryKeys.toPrefix(fromKey.bytes());
    boolean wasBuilt = states.isBuilt(prefix);
    if (sinceVersion == RangeLister.NO_VERSION
        && EntryKeys.isValueRange(fromKey.bytes(), toKey.bytes())) {
      removals.watchRange(fromKey, toKey, isNeeded);
    }
    records.scanIfNeeded(
        new ShardView.Query(fromKey.bytes(), toKey.bytes(), false, limit, Integer.MAX_VALUE),
        isNeeded,
        entries -> {
          NavigableSet<ByteKey> keys = new TreeSet<>();
          entries.forEach(entry -> keys.add(new ByteKey(entry.key())));
          List<ByteKey> removedKeys =
              sinceVersion == RangeLister.NO_VERSION
                  ? List.of()
                  : removals.listKeysSince(fromKey, toKey, sinceVersion);
          if (removedKeys != null) {
            keys.addAll(removedKeys);
          }
          RangeLister.Listing listing =
              new RangeLister.Listing(
                  keys.subSet(fromKey, toKey).stream().limit(limit).toList(),
                  version,
                  removedKeys != null && wasBuilt && states.isBuilt(prefix));
          if (sinceVersion == RangeLister.NO_VERSION) {
            callback.accept(listing);
          } else {
            records.confirmLeadership(() -> callback.accept(listing));
          }
        });
  }

  private IndexDirectory followCatalog() {
    IndexDirectory newest = directory.followCatalog(catalog.get());
    if (!newest.equals(directory)) {
      IndexDirectory previous = directory;
      directory = newest;
      builder.removeBuilds(newest::isDropped);
      states.deleteStates(
          newest::isDropped, _ -> writtenCatalogVersion.raise(newest.getCatalog().version()));
      newest.listAll().forEach(indexes -> followCollection(indexes, previous));
    }
    return directory;
  }

  private void followCollection(CollectionIndexes indexes, IndexDirectory previous) {
    // A successor with an older catalog would admit writes that maintain other indexes.
    writtenCatalogVersion.raise(indexes.getVersion());
    for (DocumentIndex index : indexes.getAll()) {
      if (previous.findIndex(index.getPrefix()) == null) {
        builder.addBuild(
            index.getPrefix(),
            DocumentKeys.encode(index.collectionId(), "").bytes(),
            () -> new DocumentIndexSource(documents, bodyScanner, worker, index));
      }
    }
  }
}
