package io.twofold.coordinator;

import io.twofold.model.Catalog;
import io.twofold.model.TableSchema;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The oldest catalog version under which a coordinator shard starts or decides work (R24).
 *
 * <p>A schema change completes only when every shard has raised it. From then on no attempt that
 * was bound to a table before that table was dropped or altered can commit.
 */
final class MinCatalogVersion {
  private static final byte[] KEY = {CoordinatorKeys.MIN_CATALOG_VERSION};
  private static final int CATALOG_POLL_INTERVAL_MS = 2;
  private static final int CATALOG_TIMEOUT_MS = 250;

  private final ReplicatedStore store;
  private final Supplier<Catalog> localCatalog;
  private final CatalogHistory history = new CatalogHistory();
  private long minVersion;
  private long indexedVersion = -1;
  private Map<Integer, TableSchema> schemasById = Map.of();

  MinCatalogVersion(ReplicatedStore store, Supplier<Catalog> localCatalog) {
    this.store = store;
    this.localCatalog = localCatalog;
  }

  void load(Runnable onLoaded) {
    store.get(
        KEY,
        value -> {
          minVersion = value == null ? 0 : new ByteReader(value).readVarint();
          onLoaded.run();
        });
  }

  boolean admits(Work work) {
    return work.catalogVersion() >= minVersion || work.isEmpty();
  }

  /** Like {@link #admits}, and also true if no change since its binding affects {@code work}. */
  boolean admitsUnaffected(Work work) {
    Catalog catalog = localCatalog.get();
    history.recordCatalog(catalog);
    return admits(work)
        || (catalog.version() >= minVersion
            && history.areUnchangedSince(work.catalogVersion(), work.storeIds()));
  }

  /**
   * Returns whether tables and collections still mean what they did in {@code boundVersion}, both
   * at the fence and in {@code laterVersion}. If this node's catalog is too old to tell, they do
   * not.
   */
  boolean areUnchanged(Set<Integer> storeIds, long boundVersion, long laterVersion) {
    long requiredVersion = Math.max(minVersion, laterVersion);
    if (boundVersion >= requiredVersion || storeIds.isEmpty()) {
      return true;
    }
    Catalog catalog = localCatalog.get();
    return catalog.version() >= requiredVersion
        && catalog.listIdsUnchangedSince(boundVersion).containsAll(storeIds);
  }

  Catalog getLocalCatalog() {
    return localCatalog.get();
  }

  boolean isNewerCatalogKnown(Work work) {
    return work.catalogVersion() < localCatalog.get().version();
  }

  /** Returns whether this node's catalog is older than the fence or than {@code version}. */
  boolean isCatalogBehind(long version) {
    return localCatalog.get().version() < Math.max(minVersion, version);
  }

  /** Runs {@code callback} once {@link #isCatalogBehind} is false, or at {@code deadlineMs}. */
  void awaitCatalog(long version, long deadlineMs, Runnable callback) {
    if (isCatalogBehind(version) && store.loop().nowMs() < deadlineMs) {
      store
          .loop()
          .schedule(CATALOG_POLL_INTERVAL_MS, () -> awaitCatalog(version, deadlineMs, callback));
    } else {
      callback.run();
    }
  }

  /** Returns the schemas of this node's catalog by table id. */
  Map<Integer, TableSchema> getSchemasById() {
    Catalog catalog = localCatalog.get();
    if (catalog.version() != indexedVersion) {
      indexedVersion = catalog.version();
      schemasById =
          catalog.tables().values().stream()
              .collect(Collectors.toMap(Catalog.Table::id, Catalog.Table::schema));
    }
    return schemasById;
  }

  /** Waits briefly for the node's catalog, without which interactive transactions must wait. */
  void raise(long version, Runnable onDurable) {
    awaitCatalog(
        version, store.loop().nowMs() + CATALOG_TIMEOUT_MS, () -> storeFence(version, onDurable));
  }

  private void storeFence(long version, Runnable onDurable) {
    history.recordCatalog(localCatalog.get());
    minVersion = Math.max(minVersion, version);
    store.getDependencies().recordCatalogVersion(minVersion);
    store.put(KEY, new ByteWriter().writeVarint(minVersion).toByteArray());
    store.whenDurable(onDurable);
  }
}
