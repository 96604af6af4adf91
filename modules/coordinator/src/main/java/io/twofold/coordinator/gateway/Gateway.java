package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.Coordinator;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.Outcome;
import io.twofold.coordinator.Retention;
import io.twofold.coordinator.ShardResult;
import io.twofold.coordinator.gateway.RequestBinder.BoundRequest;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Handle;
import io.twofold.model.Limits;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.LeaderService;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.StaleCatalogException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link TransactionService}: it accepts any request, binds it to the schemas, and has the
 * leader of its coordinator shard run it.
 */
public final class Gateway implements TransactionService {
  public static final TransactionError OVERSIZE_RESULTS =
      new TransactionError(
          ErrorCode.TOO_LARGE,
          "the column names and defaults in the results exceed "
              + Limits.MAX_RESULT_OVERHEAD_BYTES
              + " bytes");

  private static final int PENDING_CHANGE_POLL_INTERVAL_MS = 5;
  private static final int PENDING_CHANGE_TIMEOUT_MS = 1_000;

  private final EventLoop timerLoop;
  private final ClusterContext context;
  private final Supplier<CompletableFuture<Catalog>> catalogFetcher;
  private final OperationCodec codec;
  private final ResultWorker resultWorker;
  private final RequestBinder binder;
  private final CoordinatorRouter router;
  private final ReplyCounters replyCounters;
  private final ReplyCounters lookupCounters;

  /** {@code catalogFetcher} reads the newest catalog, for when the node's own copy may be stale. */
  public Gateway(
      List<EventLoop> loops,
      Executor worker,
      ClusterContext context,
      OperationCodec codec,
      Supplier<CompletableFuture<Catalog>> catalogFetcher) {
    this.timerLoop = loops.getFirst();
    this.catalogFetcher = catalogFetcher;
    this.context = context;
    this.codec = codec;
    this.resultWorker = new ResultWorker(worker);
    this.binder = new RequestBinder(codec, context.shardCounts(), context.router());
    this.router = new CoordinatorRouter(loops, context);
    this.replyCounters = new ReplyCounters(context.meters(), "twofold.replies");
    this.lookupCounters = new ReplyCounters(context.meters(), "twofold.outcome.lookups");
  }

  /**
   * Returns the service of a coordinator shard whose local replica runs on {@code loop}.
   *
   * @param retentionPolicy decides when ids expire
   */
  public LeaderService createCoordinatorService(
      EventLoop loop, Retention.Policy retentionPolicy, Retention.Policy feedPolicy) {
    return store ->
        Coordinator.start(
            store,
            context,
            retentionPolicy,
            feedPolicy,
            coordinator -> router.addLocalLeader(store, loop, coordinator));
  }

  /** Returns the leader of a coordinator shard that serves on this node, for use on its loop. */
  public @Nullable Coordinator findLocalLeader(ShardId shard) {
    return router.findLocalLeader(shard);
  }

  @Override
  public CompletableFuture<Reply> submit(Request request) {
    return new Submission(request, false).start();
  }

  @Override
  public CompletableFuture<Reply> submitInBatch(Request request) {
    return new Submission(request, true).start();
  }

  @Override
  public boolean isSaturated() {
    return router.isSaturated();
  }

  /** Completes once no coordinator shard accepts work that is bound to an older catalog. */
  public CompletableFuture<Void> requireCatalogVersion(long version) {
    return deliverToAllShards(new CoordinatorRequest.RequireCatalogVersion(version));
  }

  /** Completes with the reply of the coordinator shard of the request's id. */
  public CompletableFuture<CoordinatorReply> deliver(CoordinatorRequest request) {
    CompletableFuture<CoordinatorReply> reply = new CompletableFuture<>();
    router.deliver(request, reply::complete);
    return reply;
  }

  public CompletableFuture<CoordinatorReply> deliver(ShardId shard, CoordinatorRequest request) {
    CompletableFuture<CoordinatorReply> reply = new CompletableFuture<>();
    router.deliver(shard, request, reply::complete);
    return reply;
  }

  /** Completes once every coordinator shard has run {@code request}. */
  public CompletableFuture<Void> deliverToAllShards(CoordinatorRequest request) {
    List<CompletableFuture<@Nullable Void>> futures = new ArrayList<>();
    for (ShardId shard : context.shardCounts().listShards(Role.COORDINATOR)) {
      CompletableFuture<@Nullable Void> future = new CompletableFuture<>();
      futures.add(future);
      router.deliver(
          shard,
          request,
          reply -> {
            if (reply.error() == null) {
              future.complete(null);
            } else {
              future.completeExceptionally(new TwofoldException(Status.UNKNOWN, reply.error()));
            }
          });
    }
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }

  /** One request on its way from the client to its reply. */
  private final class Submission {
    private final Request request;
    private final boolean isBatched;
    private final CompletableFuture<Reply> future = new CompletableFuture<>();
    private Catalog catalog = context.catalog().get();
    private boolean isCatalogFetched;
    private int pendingChangeWaitMs;

    Submission(Request request, boolean isBatched) {
      this.request = request;
      this.isBatched = isBatched;
    }

    CompletableFuture<Reply> start() {
      BoundRequest bound;
      try {
        bound = binder.bind(request, catalog, isBatched);
      } catch (TwofoldException e) {
        onUnbound(e.getStatus(), e.getError());
        return future;
      }
      if (catalog.hasPendingChangeFor(bound.operations())) {
        int timeoutMs = Math.min(bound.request().timeoutMs(), PENDING_CHANGE_TIMEOUT_MS);
        timerLoop.execute(() -> restartWithNextCatalog(timeoutMs));
      } else if (bound.id() != null && bound.request().id() == null) {
        // A read-only transaction logs nothing, but must not contradict its id's outcome (R15).
        checkId(() -> run(bound), UnaryOperator.identity());
      } else {
        run(bound);
      }
      return future;
    }

    private void run(BoundRequest bound) {
      router.deliver(
          bound.request(),
          reply -> {
            if (reply.status() == Status.RETRY && reply.equals(Coordinator.STALE_CATALOG)) {
              restartWithNewestCatalog();
            } else if (reply.importedOutcome() != null) {
              matchImportedOutcome(reply.importedOutcome(), bound, reply);
            } else {
              resultWorker.runDecoder(reply, () -> decodeReply(bound, reply));
            }
          });
    }

    /** Answers with {@code unmatched}, unless the request is the imported outcome's own. */
    private void matchImportedOutcome(
        Outcome outcome, BoundRequest bound, CoordinatorReply unmatched) {
      List<Catalog> sources = ImportedOutcomeMatcher.listSources(outcome, catalog);
      boolean isSourceFound =
          requireNonNull(outcome.origin()).isCatalogKnown() && !sources.isEmpty();
      if (!isSourceFound && !isCatalogFetched) {
        restartWithNewestCatalog();
        return;
      }
      ImportedOutcomeMatcher.Match match =
          new ImportedOutcomeMatcher(binder).findMatch(request, outcome, sources);
      if (match == null) {
        decodeReply(bound, unmatched);
      } else {
        // An imported catalog has no newer version to fetch.
        decodeReply(
            match.bound(),
            match.reply(),
            match.source(),
            () -> decodeReply(bound, match.reply().withoutResults()));
      }
    }

    /**
     * Answers a request that could not be bound. If the schemas are the cause, an earlier copy may
     * have run before they changed, and INVALID would then claim that nothing has changed.
     */
    private void onUnbound(Status status, TransactionError error) {
      if (!RequestBinder.dependsOnSchemas(request, error)) {
        refuse(status, error);
      } else if (!isCatalogFetched) {
        restartWithNewestCatalog();
      } else {
        checkId(
            () -> refuse(Status.INVALID, error),
            conflict ->
                new TransactionError(
                    ErrorCode.ID_CONFLICT,
                    conflict.message()
                        + ", or for this one under earlier schemas: "
                        + error.message()));
      }
    }

    /** Replies with what the id's outcome means for the request, unless there is no outcome. */
    private void checkId(Runnable onUndecided, UnaryOperator<TransactionError> conflictDescriber) {
      CoordinatorRequest check = RequestBinder.createIdCheck(request);
      if (check.id() == null) {
        onUndecided.run();
        return;
      }
      router.deliver(
          check,
          reply -> {
            // A step after the commit of its own attempt has not applied either.
            boolean isLateStep =
                request instanceof Request.Execute
                    && reply.status() == Status.COMMITTED
                    && !reply.duplicate();
            if (reply.status() == Status.UNDECIDED || isLateStep) {
              onUndecided.run();
              return;
            }
            TransactionError error = reply.error();
            complete(
                new Reply(
                    check.id(),
                    reply.status(),
                    List.of(),
                    reply.status() == Status.ID_CONFLICT
                        ? conflictDescriber.apply(requireNonNull(error))
                        : error,
                    reply.duplicate(),
                    error == null,
                    null,
                    reply.outcome()));
          });
    }

    /** Waits until the feed may have the schema change that the request's writes must follow. */
    private void restartWithNextCatalog(int timeoutMs) {
      Catalog local = context.catalog().get();
      if (local.version() > catalog.version()) {
        catalog = local;
        start();
      } else if (pendingChangeWaitMs >= timeoutMs) {
        refuseAsUnavailable("a schema change that the request depends on is not in the feed yet");
      } else {
        pendingChangeWaitMs += PENDING_CHANGE_POLL_INTERVAL_MS;
        timerLoop.schedule(
            PENDING_CHANGE_POLL_INTERVAL_MS, () -> restartWithNextCatalog(timeoutMs));
      }
    }

    private void refuseAsUnavailable(String message) {
      // To a commit, RETRY would say that no earlier copy of it has applied (R14).
      refuse(
          request instanceof Request.Commit ? Status.UNKNOWN : Status.RETRY,
          new TransactionError(ErrorCode.UNAVAILABLE, message));
    }

    private void restartWithNewestCatalog() {
      catalogFetcher
          .get()
          .thenAccept(
              newest -> {
                catalog = newest;
                isCatalogFetched = true;
                start();
              })
          .exceptionally(
              failure -> {
                refuseAsUnavailable(
                    "cannot read the current schemas: "
                        + requireNonNull(failure.getCause()).getMessage());
                return null;
              });
    }

    private void decodeReply(BoundRequest bound, CoordinatorReply reply) {
      decodeReply(bound, reply, catalog, this::restartWithNewestCatalog);
    }

    private void decodeReply(
        BoundRequest bound, CoordinatorReply reply, Catalog boundCatalog, Runnable onStaleCatalog) {
      List<ShardResult> shardResults = reply.results();
      List<Result> results;
      try {
        results =
            reply.error() == null && shardResults != null
                ? codec.decodeResults(bound.operations(), boundCatalog, shardResults)
                : List.of();
      } catch (StaleCatalogException _) {
        onStaleCatalog.run();
        return;
      }
      CoordinatorRequest sent = bound.request();
      if (results == null && sent instanceof CoordinatorRequest.OneShot && !sent.work().writes()) {
        // It has changed nothing and has no logged outcome, so it can still be reported as aborted.
        refuse(Status.ABORTED, OVERSIZE_RESULTS);
        return;
      }
      complete(
          new Reply(
              bound.id(),
              reply.status(),
              results == null ? List.of() : results,
              reply.error(),
              reply.duplicate(),
              shardResults == null || results == null,
              formatHandle(reply.attempt(), bound.id()),
              reply.outcome(),
              reply.commitTimeMs() == 0 ? null : Instant.ofEpochMilli(reply.commitTimeMs()),
              reply.running()));
    }

    private void refuse(Status status, TransactionError error) {
      String id = request instanceof Request.OneShot oneShot ? oneShot.id() : null;
      complete(Reply.ofError(id, status, error));
    }

    private void complete(Reply reply) {
      boolean isLookup =
          request instanceof Request.GetOutcome || request instanceof Request.Resolve;
      (isLookup ? lookupCounters : replyCounters).count(reply.status(), reply.error());
      future.complete(reply);
    }
  }

  private static @Nullable String formatHandle(@Nullable AttemptId attempt, @Nullable String id) {
    return attempt == null
        ? null
        : new Handle(attempt.coordinatorShard(), attempt.term(), attempt.sequence(), id).format();
  }
}
