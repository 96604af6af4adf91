package io.twofold.coordinator.gateway;

import io.twofold.api.wire.DocumentOperationView;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RowOperationView;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.model.ErrorCode;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.ImportLog;
import io.twofold.model.ImportRecord;
import io.twofold.model.StoreName;
import io.twofold.model.TwofoldException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps transactions off the stores of an unfinished import, and an import's batches off the stores
 * once their phase has ended (R55).
 */
final class ImportLockCheck {
  private ImportLockCheck() {}

  /** Returns why the bound {@code call} must not run under its catalog, or null. */
  static @Nullable String findRefusal(RequestView request, ClientCall call) {
    ImportLog imports = call.catalog.imports();
    ImportRecord sender = call.lockHolder;
    if (sender == null && !imports.hasLockedStore()) {
      return null;
    }
    boolean isOneShotRead =
        request.kind() == RequestView.Kind.TRANSACT && !call.getRequest().work().writes();
    for (int index = 0; index < request.getOperationCount(); index++) {
      StoreName store =
          switch (request.readOperation(index)) {
            case RowOperationView row -> StoreName.ofTable(row.table().toString());
            case DocumentOperationView document -> StoreName.ofCollection(document.collection());
          };
      ImportRecord holder = imports.findLockHolder(store).orElse(null);
      if (sender != null) {
        if (holder == null
            || holder.token() != sender.token()
            || holder.phase() != sender.phase()) {
          return "import %d does not hold %s in the phase %s"
              .formatted(sender.token(), store, sender.phase());
        }
      } else if (holder != null && (holder.hidesStores() || !isOneShotRead)) {
        return ImportLog.describeLock(store);
      }
    }
    return null;
  }

  /**
   * Throws if a client writes under a batch's id, whose outcome a backup would omit, or starts a
   * transaction under that of a deletion by expiry, whose abort is not stored.
   */
  static void requireUnreservedId(CoordinatorRequest bound, ClientCall call) {
    String id = bound.id();
    if (id != null
        && call.lockHolder == null
        && bound.work().writes()
        && ImportRecord.isBatchId(id)) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "id " + id + " is reserved for the batch of an import");
    }
    if (id != null
        && call.expiryPolicies == null
        && (bound instanceof CoordinatorRequest.OneShot
            || bound instanceof CoordinatorRequest.Begin)
        && ExpiryPolicy.isDeletionId(id)) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "id " + id + " is reserved for a deletion by expiry");
    }
  }
}
