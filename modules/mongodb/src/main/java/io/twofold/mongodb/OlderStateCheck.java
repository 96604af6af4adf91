package io.twofold.mongodb;

import io.twofold.model.Catalog;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import io.twofold.replication.external.DatabaseMonitor;

/**
 * Inspects the collections of an older state before its replay. Their owner may have removed an
 * index or an option since, as a creation requires. Changes nothing.
 *
 * @param registration that of the older state
 */
record OlderStateCheck(MongoCollections collections, Registration registration) {
  /** Throws, naming the violation, unless {@code collection} can take the replayed commits. */
  void requireManageable(Catalog.DocumentCollection collection) {
    try {
      checkCollection(collection);
    } catch (TwofoldException e) {
      throw TwofoldException.unavailable(
          DatabaseMonitor.LOST_WRITES + ", and their replay waits: " + e.getMessage());
    }
  }

  private void checkCollection(Catalog.DocumentCollection collection) {
    String name = collection.name();
    for (ManagedCollection managed : registration.collections()) {
      // The replay drops an earlier collection of the same name.
      if (managed.id() == collection.id()
          || (managed.name().equals(name)
              && collections.findDescription(name, managed.uuid()) != null)) {
        return;
      }
    }
    if (collections.findDescription(name) != null) {
      new AttachmentCheck(collections, name).requireSupportedDefinition();
    }
  }
}
