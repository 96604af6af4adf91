package io.twofold.snapshot.cut;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a node's cuts one at a time, with pauses between them. All requests that arrive before a
 * cut begins share it.
 */
public final class CutScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(CutScheduler.class);
  private static final int ADDRESS = Endpoint.BACKUP_NODE_ADDRESS + 1;

  /** The shard whose leader takes the cuts of all clients' snapshots. */
  private static final ShardId SCHEDULING_SHARD = new ShardId(Role.COORDINATOR, 0);

  /** Keeps holds under 5% of the time. */
  private static final int PAUSE_PER_HOLD = 20;

  private static final long MIN_PAUSE_MS = 250;
  private static final long FORWARD_TIMEOUT_MS = 5_000;

  /** Covers a running cut, the pause after it and the request's own cut. */
  private static final long LATE_RESPONSE_TIMEOUT_MS = 60_000;

  private static final InternalLimit MAX_WAITING_COUNT =
      new InternalLimit("waiting_snapshot_count", 1_024, 1);

  private final EventLoop loop;
  private final ClusterContext context;
  private final ViewClient client;
  private final Supplier<CompletableFuture<Catalog>> catalogFetcher;
  private final Map<Lease, CompletableFuture<Cut>> waiting = new LinkedHashMap<>();
  private boolean isBusy;
  private long nextLogCutMs = Long.MIN_VALUE;

  /** Creates a node's scheduler. {@code catalogFetcher} reads the catalog linearizably. */
  public CutScheduler(
      EventLoop loop,
      ClusterContext context,
      ViewClient client,
      Supplier<CompletableFuture<Catalog>> catalogFetcher) {
    this.loop = loop;
    this.context = context;
    this.client = client;
    this.catalogFetcher = catalogFetcher;
    RpcServer.register(loop, ADDRESS, this::onForwarded);
  }

  /**
   * Like {@link #requestCut}, on the one node through which the whole cluster shares cuts. Closes
   * {@code lease} if its cut arrives after the timeout, since no client learns its name.
   */
  public CompletableFuture<Cut> requestSharedCut(Lease lease) {
    CompletableFuture<ByteReader> response = new CompletableFuture<>();
    Cancellable timer =
        loop.schedule(
            FORWARD_TIMEOUT_MS,
            () ->
                response.completeExceptionally(
                    TwofoldException.unavailable(
                        "the snapshot did not open within %d ms: a node or a database is slow or unreachable, or another program locks a table"
                            .formatted(FORWARD_TIMEOUT_MS))));
    var _ =
        forwardRequest(lease)
            .whenComplete(
                (body, failure) -> {
                  timer.cancel();
                  if (failure != null) {
                    response.completeExceptionally(failure);
                  } else if (!response.complete(body)) {
                    closeLease(Cut.decode(body));
                  }
                });
    return response.thenApply(Cut::decode);
  }

  private CompletableFuture<ByteReader> forwardRequest(Lease lease) {
    return client.callNode(
        context.router().getLeaderNodeId(Endpoint.BACKUP, SCHEDULING_SHARD),
        ADDRESS,
        lease,
        LATE_RESPONSE_TIMEOUT_MS,
        LATE_RESPONSE_TIMEOUT_MS,
        LATE_RESPONSE_TIMEOUT_MS,
        () ->
            ShardResponse.createError(
                ErrorCode.UNAVAILABLE, SCHEDULING_SHARD, "no leader answered"));
  }

  private void closeLease(Cut cut) {
    var _ = client.broadcastRequest(cut.views(), cut.createRequest(ShardRequest.Kind.CLOSE));
  }

  /** Returns a cut that begins after this call. Called on the loop. */
  CompletableFuture<Cut> requestCut(Lease lease) {
    if (waiting.size() >= loop.getLimit(MAX_WAITING_COUNT) && !lease.isForBackup()) {
      return CompletableFuture.failedFuture(
          new TwofoldException(
              Status.RETRY,
              new TransactionError(
                  ErrorCode.OVERLOADED,
                  loop.getLimit(MAX_WAITING_COUNT) + " snapshots wait to be opened")));
    }
    CompletableFuture<Cut> cut = waiting.computeIfAbsent(lease, _ -> new CompletableFuture<>());
    if (!isBusy) {
      takeNextCut();
    }
    return cut;
  }

  /** Returns a cut without views that begins after this call. Called on the loop. */
  public CompletableFuture<LogCut> requestLogCut() {
    CompletableFuture<CutDriver> ready = new CompletableFuture<>();
    loop.schedule(
        Math.max(nextLogCutMs, loop.nowMs()) - loop.nowMs(),
        () -> ready.complete(new CutDriver(loop, context, client, catalogFetcher, List.of())));
    return ready.thenCompose(
        driver ->
            driver
                .takeLogCut()
                .whenComplete(
                    (_, _) -> {
                      long holdMs = driver.getHoldDurationMs();
                      nextLogCutMs = loop.nowMs() + PAUSE_PER_HOLD * holdMs;
                      context
                          .meters()
                          .timer("twofold.archive.hold")
                          .record(Duration.ofMillis(holdMs));
                    }));
  }

  private void onForwarded(ByteReader request, Consumer<Message> responder) {
    var _ =
        requestCut(Lease.decode(request))
            .thenApply(ShardResponse::ofSuccess)
            .exceptionally(ShardResponse::ofFailure)
            .thenAccept(responder);
  }

  private void takeNextCut() {
    isBusy = !waiting.isEmpty();
    if (!isBusy) {
      return;
    }
    // A client that shared a cut beyond the limit could keep its views from later backups.
    boolean isForBackup = waiting.keySet().stream().anyMatch(Lease::isForBackup);
    Map<Lease, CompletableFuture<Cut>> served = new LinkedHashMap<>(waiting);
    served.keySet().removeIf(lease -> lease.isForBackup() != isForBackup);
    waiting.keySet().removeAll(served.keySet());
    CutDriver driver =
        new CutDriver(loop, context, client, catalogFetcher, List.copyOf(served.keySet()));
    var _ =
        driver
            .takeCut()
            .whenComplete(
                (cuts, failure) -> {
                  long holdMs = driver.getHoldDurationMs();
                  loop.schedule(Math.max(PAUSE_PER_HOLD * holdMs, MIN_PAUSE_MS), this::takeNextCut);
                  if (failure == null) {
                    context
                        .meters()
                        .timer("twofold.snapshot.hold")
                        .record(Duration.ofMillis(holdMs));
                    cuts.forEach(cut -> requireNonNull(served.get(cut.lease())).complete(cut));
                  } else {
                    LOG.warn("A cut failed: {}", requireNonNull(failure.getCause()).getMessage());
                    served.values().forEach(cut -> cut.completeExceptionally(failure));
                  }
                });
  }
}
