package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNullElse;

import io.twofold.api.wire.DocumentOperationView;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RowOperationView;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.model.Catalog;
import io.twofold.model.StoreImport;
import org.jspecify.annotations.Nullable;

/**
 * Keeps other transactions off the stores of an unfinished import, and an import's batches off the
 * stores that it no longer holds. One-shot reads pass until the import begins to write.
 * Thread-safe.
 */
final class ImportLockCheck {
  /** The last catalog in which no store was locked. It spares most requests the lookups. */
  private volatile Catalog unlockedCatalog = Catalog.EMPTY;

  /** Returns why {@code request}, bound under {@code catalog}, must not run, or null. */
  @Nullable String findRefusal(
      RequestView request, CoordinatorRequest bound, Catalog catalog, boolean isFromClient) {
    String id = requireNonNullElse(bound.id(), "");
    if (!hasLockedStore(catalog) && !id.startsWith(StoreImport.BATCH_ID_PREFIX)) {
      return null;
    }
    boolean isOneShotRead = request.kind() == RequestView.Kind.TRANSACT && !bound.work().writes();
    for (int index = 0; index < request.getOperationCount(); index++) {
      String storeKey =
          switch (request.readOperation(index)) {
            case RowOperationView row -> StoreImport.getTableKey(row.table().toString());
            case DocumentOperationView document ->
                StoreImport.getCollectionKey(document.collection());
          };
      StoreImport state = catalog.getImport(storeKey);
      if (isOneShotRead
          ? !state.admitsReader(request.id().toString(), isFromClient)
          : !state.admitsWriter(id)) {
        return state.isLocked()
            ? StoreImport.describeLock(storeKey)
            : "an id that starts with %s belongs to an import, and none holds %s"
                .formatted(StoreImport.BATCH_ID_PREFIX, storeKey);
      }
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean hasLockedStore(Catalog catalog) {
    if (catalog != unlockedCatalog) {
      if (catalog.imports().values().stream().anyMatch(StoreImport::isLocked)) {
        return true;
      }
      unlockedCatalog = catalog;
    }
    return false;
  }
}
