package io.twofold.node;

import io.twofold.coordinator.feed.FeedShards;
import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.Catalog;
import io.twofold.replication.LeaderService;
import io.twofold.topology.ClusterMetadata;
import io.twofold.topology.Topology;
import java.util.concurrent.CompletableFuture;

/**
 * Puts a changed catalog into effect. The node that changed it does so at once. In case it fails,
 * the metadata shard's leader does so too while the feed lacks a change. Thread-safe.
 *
 * <p>The fence ends the writes under the old schema, and gateways hold back those under the new one
 * while the change is pending. So the change's record in the feed separates the two.
 */
record CatalogPublisher(Topology topology, Gateway gateway, FeedShards feedShards) {
  private static final int POLL_INTERVAL_MS = 200;

  /** Returns the service of the metadata shard's leader. */
  LeaderService createService() {
    return LeaderService.createPeriodic(POLL_INTERVAL_MS, this::publishIfPending);
  }

  /** Fails if a change could not reach the feed now, and would only hold writes back. */
  CompletableFuture<?> checkFeed() {
    Catalog catalog = topology.getMetadata().catalog();
    return catalog.hasFeed() ? feedShards.announceCatalog(catalog) : CompletableFuture.allOf();
  }

  /** Completes with {@code catalog} or a later version. */
  CompletableFuture<Catalog> publishCatalog(Catalog catalog) {
    return gateway
        .requireCatalogVersion(catalog.version())
        .thenCompose(
            _ ->
                catalog.pendingChanges().isEmpty()
                    ? CompletableFuture.completedFuture(catalog)
                    : recordChanges(catalog));
  }

  private CompletableFuture<?> publishIfPending() {
    Catalog catalog = topology.getMetadata().catalog();
    return catalog.pendingChanges().isEmpty() ? CompletableFuture.allOf() : publishCatalog(catalog);
  }

  private CompletableFuture<Catalog> recordChanges(Catalog catalog) {
    return feedShards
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
