package io.twofold.coordinator.gateway;

import io.twofold.api.TickSchedule;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.TextView;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ClusterContext;
import io.twofold.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Admits and binds a client's call, has its coordinator shard run it, and binds it again if the
 * schemas were stale. Thread-safe.
 */
final class CallRunner {

  private static final TransactionError TIMEOUT_IN_QUEUE =
      new TransactionError(ErrorCode.OVERLOADED, "the timeout passed in the node's queue");

  private final EventLoop timerLoop;
  private final ClusterContext context;
  private final CoordinatorRouter router;
  private final RequestBinder binder;
  private final CallResponder responder;
  private final CatalogRefresher refresher;
  private final IdChecker idChecker;
  private final DetachmentCheck detachmentCheck = new DetachmentCheck();
  private final ReplyDecoder replyDecoder;

  /** Starts at a random value, so that nodes and their restarts use different ids. */
  private final AtomicInteger nextCallId;

  CallRunner(
      EventLoop timerLoop,
      Executor worker,
      ClusterContext context,
      OperationCodec codec,
      Supplier<CompletableFuture<Catalog>> catalogFetcher,
      CoordinatorRouter router) {
    this.timerLoop = timerLoop;
    this.context = context;
    this.router = router;
    this.binder = new RequestBinder(codec, context.foundingMap(), context.router(), timerLoop);
    this.responder = new CallResponder(codec, context.meters());
    this.refresher =
        new CatalogRefresher(
            timerLoop, context.router(), context.catalog(), catalogFetcher, responder, this::rerun);
    this.idChecker = new IdChecker(timerLoop, context, binder, router, responder, refresher);
    this.replyDecoder =
        new ReplyDecoder(
            timerLoop, binder, new ResultWorker(worker, context.budgets()), responder, refresher);
    this.nextCallId = new AtomicInteger(timerLoop.random().nextInt());
  }

  /** {@code request} is the view of the call's request. See {@link CallService#start}. */
  void start(ClientCall call, RequestView request, CallBatch batch, long nowMs) {
    call.runner = this;
    call.callId = nextCallId.getAndIncrement();
    call.bindTimeMs = nowMs;
    call.catalog = context.catalog().get();
    TransactionError refusal = findRefusal(call, request);
    if (refusal != null) {
      refuse(call, refusal);
    } else {
      run(call, request, 0, batch);
    }
  }

  /** Answers a transaction that has not started. */
  void refuse(ClientCall call, TransactionError error) {
    responder.refuse(call, Status.RETRY, error);
  }

  void onReply(ClientCall call, CoordinatorReply reply) {
    if (reply.equals(CoordinatorReply.COMMITTED)) {
      responder.reportCommit(call);
    } else if (reply.redelivery() == CoordinatorReply.Redelivery.REBIND) {
      call.isInDoubt |= reply.status() == Status.UNKNOWN;
      timerLoop.execute(() -> refresher.restartStaleCall(call, call.getRequest()));
    } else if (!idChecker.tryCompareEarlierMeanings(call, reply)) {
      replyDecoder.answerCall(call, reply);
    }
  }

  /** Answers a call whose request cannot be opened. */
  void refuseMalformedCall(ClientCall call, TwofoldException cause) {
    idChecker.renewLease(
        call, () -> call.complete(Reply.ofError(null, cause.getStatus(), cause.getError())));
  }

  /** Decides whether a new transaction starts, before anything is built for it. */
  private @Nullable TransactionError findRefusal(ClientCall call, RequestView request) {
    if (request.kind() != RequestView.Kind.TRANSACT && request.kind() != RequestView.Kind.BEGIN) {
      return null;
    }
    if (call.getQueuedMs() >= RequestBinder.getTimeoutMs(request)) {
      return TIMEOUT_IN_QUEUE;
    }
    return router.admitsTransaction(call.isBatched()) ? null : Backlog.REFUSAL.error();
  }

  /** {@code waitedMs} is how long the call has waited for schema changes to reach the feed. */
  private void run(ClientCall call, RequestView request, int waitedMs, @Nullable CallBatch batch) {
    boolean isStep = request.kind() != RequestView.Kind.TRANSACT;
    CoordinatorRequest bound;
    try {
      if (isStep && !call.isCatalogFetched && binder.hasUnknownShard(request, call.catalog)) {
        // A split may have made the shard since this node's catalog.
        refresher.restartWithNewestCatalog(call);
        return;
      }
      bound =
          binder.bind(
              request, call.catalog, call, partBytes -> reserveExpansion(call, isStep, partBytes));
      ImportLockCheck.requireUnreservedId(bound, call);
      call.authorizeBinding(request, call.catalog);
    } catch (TwofoldException e) {
      idChecker.onUnbound(call, e);
      return;
    } catch (RuntimeException e) {
      // Binding has changed nothing, and may run on a loop (R27).
      timerLoop.reportDefect(e);
      idChecker.onUnbound(
          call,
          TwofoldException.invalid(
              ErrorCode.MALFORMED,
              "the request's values cannot be processed: " + e.getClass().getSimpleName()));
      return;
    }
    boolean isUnloggedId =
        request.kind() == RequestView.Kind.TRANSACT
            && bound.id() == null
            && request.id().isPresent();
    call.id = isUnloggedId ? request.id().toString() : bound.id();
    call.operationCount = request.getOperationCount();
    call.setRequest(bound);
    String importRefusal = ImportLockCheck.findRefusal(request, call);
    String detachmentRefusal = detachmentCheck.findRefusal(request, call.catalog);
    if (call.expiryPolicies != null
        && !call.catalog.expiryPolicies().containsAll(call.expiryPolicies)) {
      responder.refuseAsUnavailable(call, "the expiry policy has changed");
    } else if ((importRefusal != null || detachmentRefusal != null) && !call.isCatalogFetched) {
      // The import or detachment may have ended since this node's catalog.
      refresher.restartWithNewestCatalog(call);
    } else if (importRefusal != null && isUnloggedId) {
      CoordinatorRequest check = binder.createIdCheck(request, call);
      idChecker.checkId(
          call,
          check,
          () -> responder.refuseAsUnavailable(call, importRefusal),
          UnaryOperator.identity());
    } else if (importRefusal != null) {
      idChecker.refuseUnlessDecided(call, importRefusal);
    } else if (detachmentRefusal != null) {
      idChecker.refuseUnlessDecided(call, detachmentRefusal);
    } else if (CatalogRefresher.hasPendingChange(request, call.catalog)) {
      timerLoop.execute(() -> refresher.restartWithNextCatalog(call, waitedMs));
    } else if (isUnloggedId) {
      // A read-only transaction logs nothing, but must not contradict its id's outcome (R15).
      CoordinatorRequest check = binder.createIdCheck(request, call);
      idChecker.checkId(call, check, () -> deliverCheckedRead(call), UnaryOperator.identity());
    } else {
      deliver(call, request.id(), mayAwaitTick(bound) ? batch : null);
    }
  }

  private static boolean mayAwaitTick(CoordinatorRequest request) {
    return request instanceof CoordinatorRequest.OneShot
        && request.timeoutMs() >= TickSchedule.MIN_TIMEOUT_MS;
  }

  private void deliver(ClientCall call, TextView id, @Nullable CallBatch batch) {
    if (id.isPresent() && call.getRequest().attempt() == null) {
      ShardMap shardMap = call.catalog.getShardMap(context.foundingMap());
      router.deliver(
          shardMap, shardMap.locateId(id.array(), id.offset(), id.length()), call, batch);
    } else {
      ShardMap shardMap = context.getShardMap();
      router.deliver(shardMap, router.chooseShard(shardMap, call.getRequest()), call, batch);
    }
  }

  /** Reserves what binding adds to the request's own bytes, which its port has reserved (R31). */
  private void reserveExpansion(ClientCall call, boolean isStep, long partBytes) {
    long expansionBytes = partBytes - call.getRequestBytes();
    if (!call.tryReserveExpansion(context.budgets(), expansionBytes)) {
      // To a step, RETRY would say that its attempt has ended (R14).
      throw new TwofoldException(
          isStep ? Status.UNKNOWN : Status.RETRY,
          new TransactionError(
              ErrorCode.OVERLOADED,
              "the commands of unanswered requests fill the node's buffer_budget"));
    }
  }

  /** Delivers a read with the timeout that the check of its id has left. */
  private void deliverCheckedRead(ClientCall call) {
    CoordinatorRequest read = call.getRequest();
    long elapsedMs = timerLoop.readClockMs() - call.bindTimeMs;
    call.setRequest(read.withTimeoutMs((int) Math.max(1, read.timeoutMs() - elapsedMs)));
    router.deliver(call);
  }

  /** Binds a call again, with the rest of its timeout. */
  private void rerun(ClientCall call, int waitedMs) {
    long nowMs = timerLoop.readClockMs();
    call.setQueuedMs(call.getQueuedMs() + (int) (nowMs - call.bindTimeMs));
    call.bindTimeMs = nowMs;
    run(call, call.openRequest(), waitedMs, null);
  }
}
