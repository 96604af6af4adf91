package io.twofold.coordinator.gateway;

import io.twofold.api.wire.DocumentOperationView;
import io.twofold.api.wire.OperationView;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RowOperationView;
import io.twofold.model.Catalog;
import org.jspecify.annotations.Nullable;

/** Refuses writes to a table or collection that is being detached (R51). Thread-safe. */
final class DetachmentCheck {
  /** The last catalog without a running detachment. It spares most requests the lookups. */
  private volatile Catalog idleCatalog = Catalog.EMPTY;

  /** Returns why {@code request}, bound under {@code catalog}, must not run, or null. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable String findRefusal(RequestView request, Catalog catalog) {
    if (catalog == idleCatalog) {
      return null;
    }
    if (catalog.detachments().stream().allMatch(Catalog.Detachment::isFinished)) {
      idleCatalog = catalog;
      return null;
    }
    for (int index = 0; index < request.getOperationCount(); index++) {
      OperationView operation = request.readOperation(index);
      if (operation.isWrite()
          && catalog.findDetachment(operation.getStoreId(catalog)).isPresent()) {
        return switch (operation) {
          case RowOperationView row -> "table " + row.table() + " is being detached";
          case DocumentOperationView document ->
              "collection " + document.collection() + " is being detached";
        };
      }
    }
    return null;
  }
}
