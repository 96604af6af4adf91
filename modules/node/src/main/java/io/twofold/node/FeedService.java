package io.twofold.node;

import static io.twofold.node.RecordedChanges.finishChange;

import io.twofold.coordinator.feed.FeedCursor;
import io.twofold.coordinator.feed.FeedShards;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.EventLoop;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.topology.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the requests about the change feed. */
final class FeedService {
  private static final String SUBJECT = "the change feed";

  /** Bounds the memory of pages that are being merged. */
  private static final int MAX_CONCURRENT_READS = 16;

  private final EventLoop loop;
  private final Topology topology;
  private final Supplier<FeedShards> shards;
  private final CatalogPublisher publisher;
  private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS);

  FeedService(
      EventLoop loop, Topology topology, Supplier<FeedShards> shards, CatalogPublisher publisher) {
    this.loop = loop;
    this.topology = topology;
    this.shards = shards;
    this.publisher = publisher;
  }

  CompletableFuture<Reply> submit(Request.FeedRequest request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(this::dispatch, loop)
        .thenApply(
            results -> new Reply(null, Status.COMMITTED, results, null, false, false, null, null))
        .exceptionally(ShardResponse::toFailureReply);
  }

  private CompletableFuture<List<Result>> dispatch(Request.FeedRequest request) {
    return switch (request) {
      case Request.EnableFeed(ChangeToken token) ->
          setEnabled(true, token)
              .thenCompose(catalog -> finishChange(catalog, this::startFeed))
              .thenApply(cursor -> List.of(new Result.Feed(List.of(), cursor.format())));
      case Request.DisableFeed(ChangeToken token) ->
          setEnabled(false, token)
              .thenCompose(catalog -> finishChange(catalog, shards.get()::announceCatalog))
              .thenApply(_ -> List.of());
      case Request.ReadFeed read -> readPage(read).thenApply(List::of);
    };
  }

  private CompletableFuture<FeedCursor> startFeed(Catalog catalog) {
    // A change that was made without the feed may have left its fence unfinished.
    return publisher.publishCatalog(catalog).thenCompose(_ -> shards.get().startFeed(catalog));
  }

  private CompletableFuture<Catalog> setEnabled(boolean isEnabled, @Nullable ChangeToken token) {
    // Random, so that no other cluster and no later feed accepts this one's cursors.
    long feedId = isEnabled ? loop.random().nextLong() | 1 : Catalog.NO_FEED;
    return topology
        .getAdministration()
        .applyOnce(
            token,
            SUBJECT + isEnabled,
            SUBJECT,
            metadata ->
                metadata.catalog().hasFeed() == isEnabled
                    ? metadata
                    : metadata.withCatalog(metadata.catalog().withFeedId(feedId)))
        .thenApply(
            metadata -> {
              if (metadata.catalog().hasFeed() != isEnabled) {
                throw TwofoldException.invalid(
                    ErrorCode.CHANGE_UNDONE,
                    "an earlier copy of the request was applied, and a later request has undone it");
              }
              return metadata.catalog();
            });
  }

  private CompletableFuture<Result.Feed> readPage(Request.ReadFeed request) {
    if (!readPermits.tryAcquire()) {
      throw new TwofoldException(
          Status.RETRY,
          new TransactionError(
              ErrorCode.OVERLOADED,
              "the node already serves " + MAX_CONCURRENT_READS + " reads of the feed"));
    }
    return CompletableFuture.completedFuture(request)
        .thenCompose(shards.get()::readPage)
        .whenComplete((_, _) -> readPermits.release());
  }
}
