package io.twofold.snapshot.cut;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.commit.CommitRecord;
import io.twofold.coordinator.feed.FeedCursor;
import io.twofold.coordinator.feed.FeedState;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TwofoldException;
import io.twofold.raft.LogPosition;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.snapshot.cut.ShardRequest.Kind;
import io.twofold.transaction.ScanPage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes one cut. Each step is sent only once every shard has answered the one before:
 *
 * <ol>
 *   <li>Every coordinator shard holds its commits and its reports of aborts back, and opens a view.
 *   <li>Every store shard opens a view.
 *   <li>Every coordinator shard ends its hold, and confirms that it lasted and that it still leads.
 *   <li>Every store shard confirms that it led then, and learns which of its prepared attempts the
 *       commit records name.
 * </ol>
 *
 * <p>The cut's transactions are those committed in the coordinators' views. Their prepares were
 * durable before step 1, so each store view has them applied or still prepared. In the second case
 * the commit was not yet acknowledged, so the coordinator's view still has its commit record. No
 * other commit was decided before step 3, so no store view has applied one. And none of the others
 * precedes a transaction of the cut, because its reads are prepared or confirmed after step 3. An
 * abort that the cut lacks was not reported before step 3 either (B1).
 *
 * <p>Step 3 also raises every feed watermark to the highest of step 1, so the cut is one stamp.
 */
final class CutDriver {
  private static final long STEP_TIMEOUT_MS = 1_000;
  private static final long SETTLE_TIMEOUT_MS = 5_000;

  private final EventLoop loop;
  private final ViewClient client;
  private final Supplier<CompletableFuture<Catalog>> catalogFetcher;
  private final List<Lease> leases;
  private final long holdTimeoutMs;
  private final long cutId;
  private final ShardMap foundingMap;
  private final ShardMap shardMap;
  private final List<ViewAddress> views;
  private final Map<ShardId, Long> viewTokens = new HashMap<>();
  private final Map<ShardId, List<ShardRequest.Vote>> committedVotes = new HashMap<>();
  private final Set<Long> catalogVersions = new HashSet<>();
  private final List<FeedState> feedStates = new ArrayList<>();
  private long holdDurationMs;
  private long heldTimeMs;

  CutDriver(
      EventLoop loop,
      ClusterContext context,
      ViewClient client,
      Supplier<CompletableFuture<Catalog>> catalogFetcher,
      List<Lease> leases) {
    this.loop = loop;
    this.client = client;
    this.catalogFetcher = catalogFetcher;
    this.leases = leases;
    this.holdTimeoutMs = BackupSettings.getHoldTimeoutMs(context);
    this.cutId = loop.random().nextLong();
    this.foundingMap = context.foundingMap();
    this.shardMap = context.getShardMap();
    this.views =
        Cut.listShards(shardMap).stream()
            .map(
                shard ->
                    new ViewAddress(
                        shard, context.router().getLeaderNodeId(Endpoint.BACKUP, shard)))
            .toList();
  }

  /** Completes on the loop with the cut under each of the leases. */
  CompletableFuture<List<Cut>> takeCut() {
    byte[] isForBackup =
        new ByteWriter().writeBoolean(leases.stream().anyMatch(Lease::isForBackup)).toByteArray();
    return checkCatalogVersions()
        .thenCompose(_ -> runStep(_ -> true, Kind.PROBE, _ -> isForBackup, (_, _) -> {}))
        .thenCompose(_ -> runHold(Kind.OPEN, this::addFeedState))
        .thenCompose(_ -> checkCatalogVersions())
        .thenCompose(
            _ -> runStep(_ -> true, Kind.SETTLE, this::encodeInDoubtResolution, (_, _) -> {}))
        .thenApply(
            _ ->
                leases.stream()
                    .map(
                        lease ->
                            new Cut(
                                cutId,
                                lease,
                                loop.wallClockMs(),
                                Collections.max(catalogVersions),
                                views,
                                findFeedCursor()))
                    .toList())
        .whenCompleteAsync((_, failure) -> cancelIfFailed(failure), loop);
  }

  /** Like {@link #takeCut}, without views. */
  CompletableFuture<LogCut> takeLogCut() {
    Map<ShardId, LogPosition> positions = new HashMap<>();
    return checkCatalogVersions()
        .thenCompose(_ -> runStep(_ -> true, Kind.PROBE, _ -> new byte[0], (_, _) -> {}))
        .thenCompose(_ -> runHold(Kind.MARK, (_, _) -> {}))
        .thenCompose(
            _ ->
                runStep(
                    _ -> true,
                    Kind.SETTLE,
                    this::encodeInDoubtResolution,
                    (shard, body) -> positions.put(shard, LogPosition.decode(body))))
        .thenCompose(_ -> checkCatalogVersions())
        .thenApply(
            catalog ->
                new LogCut(
                    heldTimeMs,
                    catalog,
                    foundingMap.getFoundingCounts(),
                    views.stream()
                        .map(
                            view ->
                                new LogCut.ShardPosition(
                                    view.shard(),
                                    view.nodeId(),
                                    requireNonNull(positions.get(view.shard()))))
                        .toList()))
        .whenCompleteAsync((_, failure) -> cancelIfFailed(failure), loop);
  }

  /** Returns for how long the cut may have delayed commits. */
  long getHoldDurationMs() {
    return Math.min(holdDurationMs, holdTimeoutMs);
  }

  private void cancelIfFailed(@Nullable Throwable failure) {
    if (failure != null) {
      var _ = client.broadcastRequest(views, new ShardRequest(Kind.CANCEL, cutId, 0));
    }
  }

  /** Runs steps 1 to 3. {@code stateReader} gets what follows each shard's catalog version. */
  private CompletableFuture<Void> runHold(Kind kind, BiConsumer<ShardId, ByteReader> stateReader) {
    BiConsumer<ShardId, ByteReader> onOpened =
        (shard, body) -> {
          viewTokens.put(shard, body.readLong());
          catalogVersions.add(body.readVarint());
          stateReader.accept(shard, body);
          heldTimeMs = loop.wallClockMs();
        };
    long startMs = loop.nowMs();
    Predicate<ShardId> isCoordinator = shard -> shard.role() == Role.COORDINATOR;
    Function<ShardId, byte[]> noBody = _ -> new byte[0];
    return runStep(isCoordinator, kind, noBody, onOpened)
        .thenCompose(_ -> runStep(isCoordinator.negate(), kind, noBody, onOpened))
        .thenCompose(
            _ ->
                runStep(
                    isCoordinator,
                    Kind.RELEASE,
                    _ -> encodeFeedStamp(),
                    kind == Kind.OPEN ? (_, body) -> onReleased(body) : (_, _) -> {}))
        .whenComplete((_, _) -> holdDurationMs = loop.nowMs() - startMs);
  }

  private void addFeedState(ShardId shard, ByteReader body) {
    if (shard.role() == Role.COORDINATOR) {
      feedStates.add(FeedState.decode(body));
    }
  }

  private byte[] encodeFeedStamp() {
    return new ByteWriter()
        .writeLong(feedStates.isEmpty() ? 0 : FeedState.getMaxWatermark(feedStates))
        .toByteArray();
  }

  private @Nullable FeedCursor findFeedCursor() {
    long feedId = FeedState.findStartedFeedId(feedStates);
    long stamp = FeedState.getMaxWatermark(feedStates);
    return feedId == Catalog.NO_FEED
        ? null
        : FeedCursor.ofStamp(feedId, stamp, FeedState.computeEpochDigest(feedStates, stamp));
  }

  private void onReleased(ByteReader body) {
    for (ReplicatedStore.Entry entry : ScanPage.decode(body).entries()) {
      for (CommitRecord commit : CommitRecord.decodeAll(entry)) {
        commit.forEachVote(
            (participant, token) ->
                committedVotes
                    .computeIfAbsent(participant, _ -> new ArrayList<>())
                    .add(new ShardRequest.Vote(commit.getAttempt(), token)));
      }
    }
  }

  private byte[] encodeInDoubtResolution(ShardId shard) {
    return new ShardRequest.InDoubtResolution(committedVotes.getOrDefault(shard, List.of()), leases)
        .toBytes();
  }

  private CompletableFuture<Catalog> checkCatalogVersions() {
    return catalogFetcher
        .get()
        .thenApplyAsync(
            catalog -> {
              catalogVersions.add(catalog.version());
              // The feed could have a pending change on either side of the cut.
              if (catalogVersions.size() > 1 || !catalog.pendingChanges().isEmpty()) {
                throw TwofoldException.unavailable(
                    "a schema changed while the snapshot was opened");
              }
              // Every view has this catalog, so the cut omits no shard (R60).
              if (!catalog.getShardMap(foundingMap).equals(shardMap)) {
                throw TwofoldException.unavailable(
                    "the shard map changed while the snapshot was opened");
              }
              return catalog;
            },
            loop);
  }

  private CompletableFuture<Void> runStep(
      Predicate<ShardId> filter,
      Kind kind,
      Function<ShardId, byte[]> bodies,
      BiConsumer<ShardId, ByteReader> onResponse) {
    long timeoutMs =
        switch (kind) {
          case OPEN, MARK -> holdTimeoutMs;
          case SETTLE -> SETTLE_TIMEOUT_MS;
          default -> STEP_TIMEOUT_MS;
        };
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (ViewAddress view : views) {
      ShardId shard = view.shard();
      if (filter.test(shard)) {
        ShardRequest request =
            new ShardRequest(kind, cutId, viewTokens.getOrDefault(shard, 0L), bodies.apply(shard));
        calls.add(
            client
                .callView(view, request, timeoutMs, ErrorCode.UNAVAILABLE)
                .thenAccept(body -> onResponse.accept(shard, body)));
      }
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }
}
