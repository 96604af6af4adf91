package io.twofold.node;

import io.twofold.coordinator.feed.FeedShards;
import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.Acceptances;
import io.twofold.model.Catalog;
import io.twofold.model.TwofoldException;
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
   * Puts {@link Acceptances#applyAcceptance} into effect, unless the collection is dropped (R115).
   */
  CompletableFuture<?> publishAttachment(int collectionId) {
    return topology
        .updateMetadata(
            metadata ->
                ConstraintService.applyCatalog(
                    metadata, addAttachment(metadata.catalog(), collectionId)))
        .thenCompose(
            metadata ->
                CompletableFuture.allOf(
                    hasDerivedState(metadata.catalog(), collectionId)
                        ? publishCatalog(metadata.catalog())
                        : publishIfPending(metadata.catalog())));
  }

  /** Returns whether every shard must have the catalog of an acceptance before it resumes. */
  private static boolean hasDerivedState(Catalog catalog, int collectionId) {
    return catalog.findExpiryPolicy(collectionId).isPresent()
        || catalog.collections().values().stream()
            .anyMatch(each -> each.id() == collectionId && !each.indexes().definitions().isEmpty());
  }

  private Catalog addAttachment(Catalog catalog, int collectionId) {
    return catalog.collections().values().stream()
        .filter(collection -> collection.id() == collectionId)
        .findAny()
        .map(collection -> Acceptances.applyAcceptance(catalog, collection, this::readTimeMs))
        .orElse(catalog);
  }

  private long readTimeMs() {
    long timeMs = topology.getLatestClusterTimeMs();
    if (timeMs == 0) {
      throw TwofoldException.unavailable("expiry needs a majority of reachable nodes");
    }
    return timeMs;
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
