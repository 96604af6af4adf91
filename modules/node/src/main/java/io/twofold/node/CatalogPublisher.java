package io.twofold.node;

import io.twofold.coordinator.feed.FeedShards;
import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.Catalog;
import io.twofold.model.SchemaChange;
import io.twofold.replication.LeaderService;
import io.twofold.topology.Topology;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Puts a changed catalog into effect. The node that changed it does so at once. In case it fails,
 * the metadata shard's leader does so too while the feed lacks a change. Thread-safe.
 *
 * <p>The fence ends the writes under the old schema, and gateways hold back those under the new one
 * while the change is pending. So the change's record in the feed separates the two.
 */
public record CatalogPublisher(
    Topology topology, Gateway gateway, Supplier<FeedShards> feedShards) {
  private static final int POLL_INTERVAL_MS = 200;

  /** Returns the service of the metadata shard's leader. */
  LeaderService createService() {
    return LeaderService.createPeriodic(
        POLL_INTERVAL_MS, () -> publishIfPending(topology.getMetadata().catalog()));
  }

  /** Fails if a change could not reach the feed now, and would only hold writes back. */
  CompletableFuture<?> checkFeed() {
    Catalog catalog = topology.getMetadata().catalog();
    return catalog.hasFeed()
        ? feedShards.get().announceCatalog(catalog)
        : CompletableFuture.allOf();
  }

  /** Completes with {@code catalog} or a later version. */
  public CompletableFuture<Catalog> publishCatalog(Catalog catalog) {
    return gateway
        .requireCatalogVersion(catalog.version())
        .thenCompose(
            _ ->
                catalog.pendingChanges().isEmpty()
                    ? CompletableFuture.completedFuture(catalog)
                    : recordChanges(catalog));
  }

  /**
   * Adds {@code collection.attach} to the feed, unless that is disabled or the collection is
   * dropped, and has its indexes built again (R115).
   */
  CompletableFuture<?> publishAttachment(int collectionId) {
    return topology
        .updateMetadata(
            metadata -> metadata.withCatalog(addAttachment(metadata.catalog(), collectionId)))
        .thenCompose(
            metadata ->
                CompletableFuture.allOf(
                    hasIndexes(metadata.catalog(), collectionId)
                        ? publishCatalog(metadata.catalog())
                        : publishIfPending(metadata.catalog())));
  }

  private static boolean hasIndexes(Catalog catalog, int collectionId) {
    return catalog.collections().values().stream()
        .anyMatch(each -> each.id() == collectionId && !each.indexes().definitions().isEmpty());
  }

  /** A pending attachment suffices for the feed, since no snapshot opens until the feed has it. */
  private static Catalog addAttachment(Catalog catalog, int collectionId) {
    return catalog.collections().values().stream()
        .filter(collection -> collection.id() == collectionId)
        .map(collection -> new SchemaChange.AttachCollection(collection.name()))
        .filter(
            change ->
                hasIndexes(catalog, collectionId)
                    || catalog.pendingChanges().stream()
                        .noneMatch(pending -> pending.change().equals(change)))
        .findAny()
        .map(catalog::apply)
        .orElse(catalog);
  }

  private CompletableFuture<?> publishIfPending(Catalog catalog) {
    return catalog.pendingChanges().isEmpty() ? CompletableFuture.allOf() : publishCatalog(catalog);
  }

  private CompletableFuture<Catalog> recordChanges(Catalog catalog) {
    return feedShards
        .get()
        .appendChanges(catalog)
        .thenCompose(
            _ ->
                topology.updateMetadata(
                    metadata ->
                        metadata.withCatalog(
                            metadata.catalog().withRecordedChanges(catalog.version()))))
        .thenApply(ClusterMetadata::catalog)
        // A shard that does not know this version would refuse open transactions on other tables.
        .thenCompose(
            recorded -> gateway.requireCatalogVersion(recorded.version()).thenApply(_ -> recorded));
  }
}
