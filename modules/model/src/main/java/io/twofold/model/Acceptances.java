package io.twofold.model;

import java.util.function.LongSupplier;

/** The effect on the catalog of accepting another program's write to a collection. */
public final class Acceptances {
  private Acceptances() {}

  /**
   * Adds {@code collection.attach} to the feed, renews the collection's indexes, and restarts the
   * period of its documents without a write time. Unlike an operator's attachment, it cancels no
   * detachment.
   *
   * @param clock returns the Unix time, and is called only if the collection has an expiry policy
   */
  public static Catalog applyAcceptance(
      Catalog catalog, Catalog.DocumentCollection collection, LongSupplier clock) {
    SchemaChange change = new SchemaChange.AttachCollection(collection.name());
    // A pending attachment suffices for the feed, since no snapshot opens until the feed has it.
    boolean isPending =
        collection.indexes().definitions().isEmpty()
            && catalog.pendingChanges().stream().anyMatch(each -> each.change().equals(change));
    Catalog attached = isPending ? catalog : catalog.apply(change);
    Catalog changed = attached.withDetachments(attached.version(), catalog.detachments());
    if (catalog.findExpiryPolicy(collection.id()).isEmpty()) {
      return changed;
    }
    long timeMs = clock.getAsLong();
    return changed
        .withExpiryPolicies(
            changed.expiryPolicies().stream()
                .map(
                    policy ->
                        policy.storeId() == collection.id()
                            ? policy.withStartTimeMs(Math.max(policy.startTimeMs(), timeMs))
                            : policy)
                .toList())
        .withVersion(catalog.version() + 1);
  }
}
