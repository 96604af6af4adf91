package io.twofold.coordinator.feed;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Limits;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.InternalLimit;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts, stops and merges the {@link FeedLog}s of all coordinator shards. Thread-safe. */
public final class FeedShards {
  private static final int TIMEOUT_MS = 2_000;
  private static final int DEFAULT_LIMIT = 1_000;
  public static final InternalLimit MAX_PAGE_BYTES =
      new InternalLimit("feed_page_bytes", 4 << 20, 256);

  private final ShardMap shardMap;
  private final List<ShardId> allShards;
  private final BiFunction<ShardId, CoordinatorRequest, CompletableFuture<CoordinatorReply>>
      transport;
  private final Function<SchemaChange, byte[]> changeEncoder;
  private final Function<byte[], FeedTransaction> contentDecoder;
  private final Executor worker;
  private final ByteBudget replyBudget;
  private final int maxPageBytes;

  private record ShardEntry(int shardIndex, FeedEntry entry) {}

  /** The entry that is next in the feed, and may exceed its shard's part of a page. */
  private record NextEntry(int shardIndex, int byteCount) {
    static final NextEntry UNKNOWN = new NextEntry(-1, 0);
  }

  public FeedShards(
      ShardMap shardMap,
      BiFunction<ShardId, CoordinatorRequest, CompletableFuture<CoordinatorReply>> transport,
      Function<SchemaChange, byte[]> changeEncoder,
      Function<byte[], FeedTransaction> contentDecoder,
      Executor worker,
      ByteBudget replyBudget,
      int maxPageBytes) {
    this.replyBudget = replyBudget;
    this.maxPageBytes = maxPageBytes;
    this.shardMap = shardMap;
    this.allShards = shardMap.listShards(Role.COORDINATOR);
    this.transport = transport;
    this.changeEncoder = changeEncoder;
    this.contentDecoder = contentDecoder;
    this.worker = worker;
  }

  /** Completes once every shard has the feed of {@code catalog} or of a later version. */
  public CompletableFuture<List<FeedState>> announceCatalog(Catalog catalog) {
    return fetchStates(allShards, new FeedCall.Sync(catalog.version(), catalog.feedId()));
  }

  /**
   * Appends the pending changes of {@code catalog} to the first shard, at most once. They follow
   * every entry that was logged before the call, and precede every one that is logged after it.
   */
  public CompletableFuture<?> appendChanges(Catalog catalog) {
    List<FeedCall.Change> changes =
        catalog.pendingChanges().stream()
            .map(
                pending ->
                    new FeedCall.Change(pending.version(), changeEncoder.apply(pending.change())))
            .toList();
    return announceCatalog(catalog)
        .thenApply(FeedState::getMaxWatermark)
        .thenCompose(
            stamp ->
                fetchStates(
                    allShards.subList(0, 1),
                    new FeedCall.AppendChanges(catalog.feedId(), stamp, changes)))
        .thenApply(FeedState::getMaxWatermark)
        .thenCompose(stamp -> fetchStates(allShards, new FeedCall.Raise(stamp)));
  }

  /**
   * Starts the feed of {@code catalog} unless it has started, and returns its oldest cursor.
   *
   * <p>The start is chosen only when all shards record, so no unrecorded commit follows an entry
   * above it. A concurrent call may choose a higher one, to which the last round raises all shards.
   */
  public CompletableFuture<FeedCursor> startFeed(Catalog catalog) {
    long feedId = catalog.feedId();
    return announceCatalog(catalog)
        .thenCompose(_ -> fetchStates(allShards, FeedCall.Sync.QUERY))
        .thenCompose(
            states ->
                fetchStates(
                    allShards, new FeedCall.Start(feedId, FeedState.getMaxWatermark(states) + 1)))
        .thenCompose(
            states -> {
              if (FeedState.findStartedFeedId(states) != feedId) {
                throw TwofoldException.unavailable("the feed was disabled while it started");
              }
              long floor = states.stream().mapToLong(FeedState::floor).max().orElseThrow();
              return fetchStates(allShards, new FeedCall.Start(feedId, floor))
                  .thenApply(
                      raised ->
                          FeedCursor.ofStamp(
                              feedId, floor, FeedState.computeEpochDigest(raised, floor)));
            });
  }

  /** Reads a page, which is empty only if the cursor follows every acknowledged commit. */
  public CompletableFuture<Result.Feed> readPage(Request.ReadFeed request) {
    if (request.limit() < 0 || request.limit() > Limits.MAX_FEED_PAGE_TRANSACTIONS) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "limit is " + request.limit() + ", expected 1 to " + Limits.MAX_FEED_PAGE_TRANSACTIONS);
    }
    int limit = request.limit() == 0 ? DEFAULT_LIMIT : request.limit();
    return request.cursor().equals(Request.ReadFeed.LATEST_CURSOR)
        ? fetchLatestCursor().thenCompose(cursor -> readAfter(cursor, request, limit))
        : readAfter(FeedCursor.parse(request.cursor()), request, limit);
  }

  /** Raises all watermarks to the highest, so that every later commit follows the cursor. */
  private CompletableFuture<FeedCursor> fetchLatestCursor() {
    return fetchStates(allShards, FeedCall.Sync.QUERY)
        .thenCompose(
            states -> {
              long feedId = FeedState.findStartedFeedId(states);
              if (feedId == Catalog.NO_FEED) {
                throw createExpiredError("the feed is disabled");
              }
              long stamp = FeedState.getMaxWatermark(states);
              return fetchStates(allShards, new FeedCall.Raise(stamp))
                  .thenApply(
                      raised ->
                          FeedCursor.ofStamp(
                              feedId, stamp, FeedState.computeEpochDigest(raised, stamp)));
            });
  }

  private CompletableFuture<Result.Feed> readAfter(
      FeedCursor cursor, Request.ReadFeed request, int limit) {
    FeedCursor narrowed = cursor.narrowTo(request.partition(), request.partitionCount());
    List<ShardId> narrowedShards = narrowed.selectShards(shardMap);
    List<ShardId> shards = cursor.selectShards(shardMap);
    return fetchStates(shards, FeedCall.Sync.QUERY)
        .thenCompose(
            states -> {
              String expiry = findExpiry(cursor, shards, states);
              if (expiry == null && !isOfSameHistory(cursor, states)) {
                expiry = "the cluster was rolled back to a state before the cursor";
              }
              if (expiry != null) {
                throw createExpiredError(expiry);
              }
              return readUpTo(
                  narrowed,
                  FeedState.getMaxWatermark(states),
                  narrowedShards,
                  limit,
                  NextEntry.UNKNOWN);
            });
  }

  private CompletableFuture<Result.Feed> readUpTo(
      FeedCursor cursor, long lastStamp, List<ShardId> shards, int limit, NextEntry nextEntry) {
    // Ids hash evenly, so a shard rarely has much more than its share of a page.
    int maxCount = Math.min(limit, 32 + limit / shards.size() * 5 / 4);
    int maxBytes = maxPageBytes / shards.size();
    int reservedBytes = nextEntry.byteCount;
    if (reservedBytes > 0
        && !replyBudget.tryReserve(reservedBytes, ByteBudget.Priority.ofSize(reservedBytes))) {
      throw new TwofoldException(
          Status.RETRY,
          new TransactionError(
              ErrorCode.OVERLOADED, "unsent replies fill the node's buffer_budget"));
    }
    return callShards(
            shards,
            shard ->
                new FeedCall.Read(
                    cursor.getReadStamp(shard),
                    lastStamp,
                    maxCount,
                    Math.max(maxBytes, shard.index() == nextEntry.shardIndex ? reservedBytes : 0)),
            Function.identity())
        .thenApplyAsync(
            answers ->
                mergePages(
                    cursor,
                    lastStamp,
                    shards,
                    limit,
                    answers.stream().map(ShardPage::decode).toList()),
            worker)
        .whenComplete((_, _) -> replyBudget.release(reservedBytes))
        .thenCompose(Supplier::get);
  }

  /** Returns what supplies the page, which is a further read if no entry is known to be next. */
  private Supplier<CompletableFuture<Result.Feed>> mergePages(
      FeedCursor cursor, long lastStamp, List<ShardId> shards, int limit, List<ShardPage> pages) {
    List<FeedState> states = pages.stream().map(ShardPage::state).toList();
    // These states may be a stale leader's, so only the next call can report an expiry.
    if (findExpiry(cursor, shards, states) != null) {
      throw TwofoldException.unavailable("the feed changed during the read");
    }
    List<Long> completeStamps = pages.stream().map(ShardPage::completeStamp).toList();
    long completeStamp = Collections.min(completeStamps);
    int limitingIndex = completeStamps.indexOf(completeStamp);
    List<ShardEntry> entries = mergeEntries(shards, pages, completeStamp, limitingIndex);
    if (entries.isEmpty() && completeStamp < lastStamp) {
      FeedCursor next = cursor.advanceTo(completeStamp, FeedCursor.ALL_SHARDS, states);
      NextEntry nextEntry =
          new NextEntry(
              shards.get(limitingIndex).index(), pages.get(limitingIndex).nextEntryBytes());
      return () -> readUpTo(next, lastStamp, shards, limit, nextEntry);
    }
    List<ShardEntry> selected = entries.subList(0, countPageEntries(entries, limit));
    boolean isComplete =
        completeStamp >= lastStamp
            && selected.size() == entries.size()
            && (entries.isEmpty() || entries.getLast().entry.stamp() <= completeStamp);
    FeedCursor next =
        isComplete
            ? cursor.advanceTo(completeStamp, FeedCursor.ALL_SHARDS, states)
            : cursor.advanceTo(
                selected.getLast().entry.stamp(), selected.getLast().shardIndex, states);
    Result.Feed page =
        new Result.Feed(selected.stream().map(this::decodeEntry).toList(), next.format());
    return () -> CompletableFuture.completedFuture(page);
  }

  private static TwofoldException createExpiredError(String cause) {
    return new TwofoldException(Status.EXPIRED, new TransactionError(ErrorCode.EXPIRED, cause));
  }

  private static boolean isOfSameHistory(FeedCursor cursor, List<FeedState> states) {
    return cursor.stamp() <= FeedState.getMaxWatermark(states)
        && cursor.epochDigest() == FeedState.computeEpochDigest(states, cursor.stamp());
  }

  private static @Nullable String findExpiry(
      FeedCursor cursor, List<ShardId> shards, List<FeedState> states) {
    for (int index = 0; index < shards.size(); index++) {
      FeedState state = states.get(index);
      if (state.feedId() != cursor.feedId() || state.floor() == 0) {
        return "the cursor's feed was disabled, or is another cluster's";
      }
      if (cursor.getReadStamp(shards.get(index)) < state.floor()) {
        return state.describeFloor();
      }
    }
    return null;
  }

  /** Returns the entries that precede any that the page at {@code limitingIndex} has omitted. */
  private static List<ShardEntry> mergeEntries(
      List<ShardId> shards, List<ShardPage> pages, long completeStamp, int limitingIndex) {
    List<ShardEntry> entries = new ArrayList<>();
    for (int index = 0; index < shards.size(); index++) {
      for (ByteReader reader = new ByteReader(pages.get(index).entries());
          reader.hasRemaining(); ) {
        FeedEntry entry = FeedEntry.decode(reader);
        if (entry.stamp() > completeStamp + (index < limitingIndex ? 1 : 0)) {
          break;
        }
        entries.add(new ShardEntry(shards.get(index).index(), entry));
      }
    }
    // The sort is stable, so equal stamps stay in shard order.
    entries.sort(Comparator.comparingLong(merged -> merged.entry.stamp()));
    return entries;
  }

  /** A page ends with the entry that exceeds its bytes, so that it fits one reply. */
  private int countPageEntries(List<ShardEntry> entries, int limit) {
    int count = 0;
    for (long byteCount = 0;
        count < Math.min(limit, entries.size()) && byteCount <= maxPageBytes;
        count++) {
      byteCount += entries.get(count).entry.writes().length;
    }
    return count;
  }

  private FeedTransaction decodeEntry(ShardEntry merged) {
    FeedEntry entry = merged.entry;
    String position =
        HexFormat.of().toHexDigits(entry.stamp())
            + HexFormat.of().toHexDigits((short) merged.shardIndex);
    FeedTransaction content = contentDecoder.apply(entry.writes());
    return new FeedTransaction(
        content.schemaChange() == null ? entry.id() : "schema-" + position,
        Instant.ofEpochMilli(entry.commitTimeMs()),
        position,
        entry.catalogVersion(),
        content.operations(),
        content.schemaChange());
  }

  private CompletableFuture<List<FeedState>> fetchStates(List<ShardId> shards, FeedCall call) {
    return callShards(shards, _ -> call, FeedState::decode);
  }

  private <T> CompletableFuture<List<T>> callShards(
      List<ShardId> shards, Function<ShardId, FeedCall> calls, Function<ByteReader, T> decoder) {
    List<CompletableFuture<T>> answers =
        shards.stream()
            .map(shard -> callShard(shard, calls.apply(shard)).thenApply(decoder))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<ByteReader> callShard(ShardId shard, FeedCall call) {
    return transport
        .apply(shard, new CoordinatorRequest.Feed(TIMEOUT_MS, call))
        .thenApply(
            reply -> {
              if (reply.error() != null) {
                throw new TwofoldException(Status.RETRY, reply.error());
              }
              return new ByteReader(requireNonNull(reply.results()).getFirst().bytes());
            });
  }
}
