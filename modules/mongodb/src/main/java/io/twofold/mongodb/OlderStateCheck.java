package io.twofold.mongodb;

import io.twofold.model.Catalog;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import io.twofold.replication.external.DatabaseMonitor;

/**
 * Inspects the collections of an older state before its replay. Their owner may have removed an
 * index, an option or a document since, as an attachment or a creation requires. Changes nothing.
 *
 * @param registration that of the older state
 */
record OlderStateCheck(MongoCollections collections, Registration registration) {
  /**
   * Throws, naming the violation, unless {@code collection} can take the replayed commits.
   *
   * @param isDisturbed whether the state may lack its attachment or a foreign write to it
   */
  void requireManageable(Catalog.DocumentCollection collection, boolean isDisturbed) {
    try {
      checkCollection(collection, isDisturbed);
    } catch (TwofoldException e) {
      throw TwofoldException.unavailable(
          DatabaseMonitor.LOST_WRITES + ", and their replay waits: " + e.getMessage());
    }
  }

  private void checkCollection(Catalog.DocumentCollection collection, boolean isDisturbed) {
    String name = collection.name();
    for (ManagedCollection managed : registration.collections()) {
      if (!managed.name().equals(name)) {
        continue;
      }
      boolean isCurrent = managed.id() == collection.id();
      boolean isIntact = collections.findDescription(name, managed.uuid()) != null;
      if (isCurrent && isIntact && isDisturbed) {
        // The index may have caused the foreign write, and would delete the replayed commits.
        new AttachmentCheck(collections, name).requireNoTtlIndex();
      }
      if (isCurrent || isIntact) {
        // The replay drops an earlier collection of the same name.
        return;
      }
    }
    if (collections.findDescription(name) != null) {
      AttachmentCheck check = new AttachmentCheck(collections, name);
      check.requireSupportedDefinition();
      if (isDisturbed) {
        check.requireAttachable(collection.keyType(), true);
      }
    }
  }
}
