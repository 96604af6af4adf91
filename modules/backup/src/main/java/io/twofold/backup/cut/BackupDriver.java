package io.twofold.backup.cut;

import io.twofold.backup.cut.ShardRequest.Kind;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcClient;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes cuts, and relays reads of their views. A cut has three steps, each sent only once every
 * shard has answered the one before:
 *
 * <ol>
 *   <li>Every coordinator shard holds its commit decisions back and opens a view.
 *   <li>Every store shard confirms its leadership and opens a view.
 *   <li>Every coordinator shard ends its hold, and confirms that it lasted and that it still leads.
 * </ol>
 *
 * <p>The cut's transactions are those committed in the coordinators' views. Their prepares were
 * durable before step 1, so each store view has them applied or still prepared. In the second case
 * the commit was not yet acknowledged, so the coordinator's view still has its commit record. No
 * other commit was decided before step 3, so no store view has applied one.
 */
public final class BackupDriver {
  private static final Logger LOG = LoggerFactory.getLogger(BackupDriver.class);
  private static final long PROBE_TIMEOUT_MS = 1_000;
  private static final long CALL_TIMEOUT_MS = 10_000;

  /** Callers retry at once, and each attempt can delay commits, so a failure is reported late. */
  private static final long FAILURE_DELAY_MS = 500;

  private final EventLoop loop;
  private final ShardRouter router;
  private final Supplier<CompletableFuture<Catalog>> catalogFetcher;
  private final Function<OutcomeBatch, CompletableFuture<List<String>>> outcomeImporter;
  private final RpcClient rpc;
  private final long holdTimeoutMs;
  private final List<ShardId> coordinatorShards;
  private final List<ShardId> storeShards = new ArrayList<>();
  private final List<ShardId> allShards = new ArrayList<>();

  /** {@code catalogFetcher} reads the catalog linearizably. */
  public BackupDriver(
      EventLoop loop,
      ClusterContext context,
      Supplier<CompletableFuture<Catalog>> catalogFetcher,
      Function<OutcomeBatch, CompletableFuture<List<String>>> outcomeImporter) {
    this.outcomeImporter = outcomeImporter;
    this.loop = loop;
    this.router = context.router();
    this.catalogFetcher = catalogFetcher;
    this.rpc = new RpcClient(loop, Endpoint.BACKUP_NODE_ADDRESS);
    this.holdTimeoutMs = context.settings().get(BackupSettings.HOLD_TIMEOUT);
    this.coordinatorShards = context.shardCounts().listShards(Role.COORDINATOR);
    storeShards.addAll(context.shardCounts().listShards(Role.ROW));
    storeShards.addAll(context.shardCounts().listShards(Role.DOCUMENT));
    allShards.addAll(coordinatorShards);
    allShards.addAll(storeShards);
  }

  /** Answers an encoded {@link DriverRequest}. May be called from any thread. */
  public CompletableFuture<byte[]> handleRequest(byte[] encoded) {
    DriverRequest request;
    try {
      request = DriverRequest.decode(new ByteReader(encoded));
    } catch (DecodingException e) {
      return CompletableFuture.failedFuture(
          TwofoldException.invalid(ErrorCode.MALFORMED, "backup request: " + e.getMessage()));
    }
    return CompletableFuture.completedFuture(request).thenComposeAsync(this::dispatch, loop);
  }

  private CompletableFuture<byte[]> dispatch(DriverRequest request) {
    return switch (request) {
      case DriverRequest.TakeCut _ -> takeCut().thenApply(Message::toBytes);
      case DriverRequest.Call call when allShards.contains(call.view().shard()) ->
          callReplica(call.view(), call.request(), CALL_TIMEOUT_MS);
      case DriverRequest.Call call ->
          throw TwofoldException.invalid(
              ErrorCode.MALFORMED, "unknown shard " + call.view().shard());
      case DriverRequest.ImportOutcomes(OutcomeBatch batch) ->
          outcomeImporter
              .apply(batch)
              .thenApply(
                  ids ->
                      new ByteWriter()
                          .writeList(ids, (id, output) -> output.writeString(id))
                          .toByteArray());
      case DriverRequest.Broadcast broadcast -> {
        broadcastRequest(broadcast.views(), broadcast.request());
        yield CompletableFuture.completedFuture(new byte[0]);
      }
    };
  }

  private CompletableFuture<Cut> takeCut() {
    long backupId = loop.random().nextLong();
    Map<ShardId, ViewAddress> views = new TreeMap<>();
    CompletableFuture<Cut> result = new CompletableFuture<>();
    catalogFetcher
        .get()
        .thenComposeAsync(
            catalog ->
                runStep(allShards, Kind.PROBE, backupId, views)
                    .thenCompose(_ -> openViews(backupId, views))
                    .thenCompose(_ -> requireUnchanged(catalog)),
            loop)
        .whenCompleteAsync(
            (catalog, failure) -> {
              if (failure == null) {
                result.complete(
                    new Cut(backupId, loop.wallClockMs(), catalog, List.copyOf(views.values())));
              } else {
                LOG.warn("A backup's cut failed: {}", failure.getMessage());
                broadcastRequest(views.values(), new ShardRequest(Kind.CLOSE, backupId, 0));
                loop.schedule(FAILURE_DELAY_MS, () -> result.completeExceptionally(failure));
              }
            },
            loop);
    return result;
  }

  private CompletableFuture<Void> openViews(long backupId, Map<ShardId, ViewAddress> views) {
    long startMs = loop.nowMs();
    return runStep(coordinatorShards, Kind.OPEN, backupId, views)
        .thenCompose(_ -> runStep(storeShards, Kind.OPEN, backupId, views))
        .thenCompose(_ -> runStep(coordinatorShards, Kind.RELEASE, backupId, views))
        .thenRun(() -> LOG.info("A backup's cut took {} ms", loop.nowMs() - startMs));
  }

  private CompletableFuture<Catalog> requireUnchanged(Catalog before) {
    return catalogFetcher
        .get()
        .thenApply(
            after -> {
              if (after.version() != before.version()) {
                throw TwofoldException.unavailable("a schema changed during the backup's cut");
              }
              return after;
            });
  }

  /**
   * Sends one request to each of {@code shards}, to the leader that PROBE found and put in {@code
   * views}.
   */
  private CompletableFuture<Void> runStep(
      List<ShardId> shards, Kind kind, long backupId, Map<ShardId, ViewAddress> views) {
    long timeoutMs = kind == Kind.OPEN ? holdTimeoutMs : PROBE_TIMEOUT_MS;
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (ShardId shard : shards) {
      ViewAddress view =
          views.computeIfAbsent(
              shard,
              _ -> new ViewAddress(shard, router.getLeaderNodeId(Endpoint.BACKUP, shard), 0));
      ShardRequest request = new ShardRequest(kind, backupId, view.viewToken());
      calls.add(
          callReplica(view, request, timeoutMs)
              .thenAccept(
                  encoded -> {
                    ShardResponse response = ShardResponse.decode(new ByteReader(encoded));
                    if (response.failure() != null) {
                      throw createError(shard, response.failure());
                    }
                    if (kind == Kind.OPEN) {
                      views.put(shard, new ViewAddress(shard, view.nodeId(), response.viewToken()));
                    }
                  }));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  private void broadcastRequest(Collection<ViewAddress> views, ShardRequest request) {
    views.forEach(view -> callReplica(view, request, PROBE_TIMEOUT_MS));
  }

  /** Returns the encoded {@link ShardResponse}. */
  private CompletableFuture<byte[]> callReplica(
      ViewAddress view, ShardRequest request, long timeoutMs) {
    ShardId shard = view.shard();
    if (view.nodeId() == ShardRouter.NO_LEADER) {
      return CompletableFuture.failedFuture(createError(shard, "it has no leader"));
    }
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    rpc.call(
        view.nodeId(),
        Endpoint.BACKUP.getAddress(shard),
        request,
        timeoutMs,
        reader -> {
          if (reader == null) {
            String limit = request.kind() == Kind.OPEN ? " (backup_hold_timeout)" : "";
            result.completeExceptionally(
                createError(
                    shard, "its replica did not answer within " + timeoutMs + " ms" + limit));
          } else {
            result.complete(reader.readRaw(reader.remaining()));
          }
        });
    return result;
  }

  private static TwofoldException createError(ShardId shard, String cause) {
    return TwofoldException.unavailable("cannot back up shard " + shard + ": " + cause);
  }
}
