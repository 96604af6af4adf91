package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.OperationView;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.api.wire.TextView;
import io.twofold.coordinator.Coordinator;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.outcome.Outcome;
import io.twofold.coordinator.outcome.OutcomeImport;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ClusterContext;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Admits and binds a client's call, has its coordinator shard run it, and binds it again if the
 * schemas were stale. Thread-safe.
 */
final class CallRunner {
  private static final int PENDING_CHANGE_POLL_INTERVAL_MS = 5;
  private static final int PENDING_CHANGE_TIMEOUT_MS = 1_000;

  /** Lets a request with a short timeout still get INVALID, or the results of its commit. */
  private static final int MIN_FETCH_TIMEOUT_MS = 1_000;

  private static final TransactionError TIMEOUT_IN_QUEUE =
      new TransactionError(ErrorCode.OVERLOADED, "the timeout passed in the node's queue");

  private final EventLoop timerLoop;
  private final ClusterContext context;
  private final Supplier<CompletableFuture<Catalog>> catalogFetcher;
  private final CoordinatorRouter router;
  private final RequestBinder binder;
  private final CallResponder responder;
  private final ResultWorker resultWorker;
  private final ImportLockCheck importLockCheck = new ImportLockCheck();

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
    this.catalogFetcher = catalogFetcher;
    this.router = router;
    this.binder = new RequestBinder(codec, context.shardCounts(), context.router());
    this.responder = new CallResponder(codec, context.meters());
    this.resultWorker = new ResultWorker(worker);
    this.nextCallId = new AtomicInteger(timerLoop.random().nextInt());
  }

  /** {@code request} is the view of the call's request. */
  void start(ClientCall call, RequestView request) {
    call.runner = this;
    call.callId = nextCallId.getAndIncrement();
    call.bindTimeMs = timerLoop.readClockMs();
    call.catalog = context.catalog().get();
    TransactionError refusal = findRefusal(call, request);
    if (refusal != null) {
      responder.refuse(call, Status.RETRY, refusal);
    } else {
      run(call, request, 0);
    }
  }

  void onReply(ClientCall call, CoordinatorReply reply) {
    if (reply.equals(CoordinatorReply.COMMITTED)) {
      responder.reportCommit(call);
    } else if (reply.status() == Status.RETRY && reply.equals(Coordinator.STALE_CATALOG)) {
      timerLoop.execute(() -> restartStaleCall(call));
    } else if (reply.equals(Coordinator.STALE_CATALOG_IN_DOUBT)) {
      call.isInDoubt = true;
      timerLoop.execute(() -> restartStaleCall(call));
    } else if (reply.importedOutcome() != null) {
      matchImportedOutcome(call, reply.importedOutcome(), reply);
    } else {
      resultWorker.runDecoder(call, reply, () -> decodeReply(call, reply));
    }
  }

  /** Decides whether a new transaction starts, before anything is built for it. */
  private @Nullable TransactionError findRefusal(ClientCall call, RequestView request) {
    if (request.kind() != RequestView.Kind.TRANSACT && request.kind() != RequestView.Kind.BEGIN) {
      return null;
    }
    if (call.getQueuedMs() >= getTimeoutMs(request)) {
      return TIMEOUT_IN_QUEUE;
    }
    return router.admitsTransaction(call.isBatched()) ? null : Backlog.REFUSAL.error();
  }

  private static int getTimeoutMs(RequestView request) {
    return request.timeoutMs() > 0 ? request.timeoutMs() : Limits.DEFAULT_TIMEOUT_MS;
  }

  /** {@code waitedMs} is how long the call has waited for schema changes to reach the feed. */
  private void run(ClientCall call, RequestView request, int waitedMs) {
    boolean isStep = request.kind() != RequestView.Kind.TRANSACT;
    CoordinatorRequest bound;
    try {
      bound =
          binder.bind(
              request, call.catalog, call, partBytes -> reserveExpansion(call, isStep, partBytes));
    } catch (TwofoldException e) {
      onUnbound(call, e);
      return;
    }
    boolean isUnloggedId =
        request.kind() == RequestView.Kind.TRANSACT
            && bound.id() == null
            && request.id().isPresent();
    call.id = isUnloggedId ? request.id().toString() : bound.id();
    call.operationCount = request.getOperationCount();
    call.setRequest(bound);
    String importRefusal =
        importLockCheck.findRefusal(request, bound, call.catalog, call.isFromClient());
    if (importRefusal != null && isUnloggedId) {
      CoordinatorRequest check = RequestBinder.createIdCheck(request, call);
      checkId(
          call, check, () -> refuseAsUnavailable(call, importRefusal), UnaryOperator.identity());
    } else if (importRefusal != null) {
      refuseUnlessDecided(call, importRefusal);
    } else if (hasPendingChange(request, call.catalog)) {
      timerLoop.execute(() -> restartWithNextCatalog(call, waitedMs));
    } else if (isUnloggedId) {
      // A read-only transaction logs nothing, but must not contradict its id's outcome (R15).
      CoordinatorRequest check = RequestBinder.createIdCheck(request, call);
      checkId(call, check, () -> deliverCheckedRead(call), UnaryOperator.identity());
    } else if (request.id().isPresent() && bound.attempt() == null) {
      TextView id = request.id();
      router.deliver(context.shardCounts().locateId(id.array(), id.offset(), id.length()), call);
    } else {
      router.deliver(call);
    }
  }

  /** Reserves what binding adds to the request's own bytes, which its port has reserved (R31). */
  private void reserveExpansion(ClientCall call, boolean isStep, long partBytes) {
    long expansionBytes = partBytes - call.getEncodedRequest().length;
    if (!call.tryGrowReservation(context.budgets().requests(), expansionBytes)) {
      // To a step, RETRY would say that its attempt has ended (R14).
      throw new TwofoldException(
          isStep ? Status.UNKNOWN : Status.RETRY,
          new TransactionError(
              ErrorCode.OVERLOADED,
              "the commands of unanswered requests fill the node's buffer_budget"));
    }
  }

  private void refuseUnlessDecided(ClientCall call, String message) {
    branchOnOutcome(call.id, () -> router.deliver(call), () -> refuseAsUnavailable(call, message));
  }

  /** A request whose id has an outcome, even a pending one, gets that outcome and does not run. */
  private void branchOnOutcome(@Nullable String id, Runnable onDecided, Runnable otherwise) {
    if (id == null) {
      otherwise.run();
      return;
    }
    Consumer<CoordinatorReply> onOutcome =
        reply -> {
          boolean isDecided =
              reply.status() == Status.COMMITTED
                  || reply.status() == Status.ABORTED
                  || (reply.error() != null && OutcomeImport.isPendingError(reply.error()));
          timerLoop.execute(isDecided ? onDecided : otherwise);
        };
    router.deliver(RoutedCall.of(new CoordinatorRequest.GetOutcome(id), onOutcome));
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
    run(call, call.openRequest(), waitedMs);
  }

  /** Returns whether the request has a write that could precede its schema in the feed. */
  private static boolean hasPendingChange(RequestView request, Catalog catalog) {
    if (catalog.pendingChanges().isEmpty()) {
      return false;
    }
    for (int index = 0; index < request.getOperationCount(); index++) {
      OperationView operation = request.readOperation(index);
      if (operation.isWrite() && catalog.hasPendingChange(operation.getStoreId(catalog))) {
        return true;
      }
    }
    return false;
  }

  /** Answers with {@code unmatched}, unless the request is the imported outcome's own. */
  private void matchImportedOutcome(ClientCall call, Outcome outcome, CoordinatorReply unmatched) {
    List<Catalog> sources = ImportedOutcomeMatcher.listSources(outcome, call.catalog);
    boolean isSourceFound = requireNonNull(outcome.origin()).isCatalogKnown() && !sources.isEmpty();
    if (!isSourceFound && !call.isCatalogFetched) {
      markAnswered(call);
      restartWithNewestCatalog(call);
      return;
    }
    ImportedOutcomeMatcher.Match match =
        new ImportedOutcomeMatcher(binder).findMatch(call, outcome, sources);
    if (match == null) {
      decodeReply(call, unmatched);
    } else if (!responder.tryDecodeReply(call, match.reply(), match.source())) {
      // An imported catalog has no newer version to fetch.
      decodeReply(call, match.reply().withoutResults());
    }
  }

  private void decodeReply(ClientCall call, CoordinatorReply reply) {
    if (!responder.tryDecodeReply(call, reply, call.catalog)) {
      markAnswered(call);
      if (call.openRequest().kind() == RequestView.Kind.EXECUTE) {
        // The transaction continues, so its coordinator must record the names that the reply shows.
        restartWithNewestCatalog(call);
        return;
      }
      Catalog sentCatalog = call.catalog;
      fetchCatalog(
          call,
          () ->
              resultWorker.runDecoder(call, reply, () -> decodeOrRerun(call, reply, sentCatalog)));
    }
  }

  /** A second send would be a duplicate, and would lack results that are too large to store. */
  private void decodeOrRerun(ClientCall call, CoordinatorReply reply, Catalog sentCatalog) {
    Catalog catalog =
        hasSameBinding(call) ? call.catalog : AddedColumns.extendCatalog(sentCatalog, call.catalog);
    if (!responder.tryDecodeReply(call, reply, catalog)) {
      timerLoop.execute(() -> rerun(call, 0));
    }
  }

  /** Returns whether the call's operations mean under its catalog what they did when sent. */
  private boolean hasSameBinding(ClientCall call) {
    try {
      return Arrays.equals(
          binder.bind(call.openRequest(), call.catalog, call).work().fingerprint(),
          call.getRequest().work().fingerprint());
    } catch (TwofoldException _) {
      return false;
    }
  }

  /** Notes that a call has a reply which cannot be read without a newer catalog. */
  private static void markAnswered(ClientCall call) {
    CoordinatorRequest sent = call.getRequest();
    call.isInDoubt |= sent.canDecide() && sent.attempt() == null;
  }

  /**
   * Answers a request that could not be bound. If the schemas are the cause, an earlier copy may
   * have run before they changed, and INVALID would then claim that nothing has changed.
   */
  private void onUnbound(ClientCall call, TwofoldException cause) {
    Request request;
    try {
      request = call.decodeRequest();
    } catch (TwofoldException malformed) {
      renewLease(call, () -> responder.refuse(call, malformed.getStatus(), malformed.getError()));
      return;
    }
    TransactionError error = cause.getError();
    if (!RequestBinder.dependsOnSchemas(request, error)) {
      renewLease(call, () -> responder.refuse(call, cause.getStatus(), error));
    } else if (!call.isCatalogFetched) {
      restartWithNewestCatalog(call);
    } else if (ExtendedYears.convertRequest(request, call.catalog)
        instanceof Request.OneShot converted) {
      branchOnOutcome(
          converted.id(),
          () -> answerWithRequest(call, converted),
          () -> refuseUnboundCall(call, error));
    } else {
      refuseUnboundCall(call, error);
    }
  }

  /** Tells the leader of a step that the gateway refuses. Other calls go on at once. */
  void renewLease(ClientCall call, Runnable onDone) {
    CoordinatorRequest renewal =
        RequestBinder.createLeaseRenewal(
            call.getEncodedRequest(), context.shardCounts().coordinator());
    if (renewal == null) {
      onDone.run();
    } else {
      router.deliver(RoutedCall.of(renewal, _ -> onDone.run()));
    }
  }

  /** Answers {@code call} with the reply to another spelling of its request. */
  private void answerWithRequest(ClientCall call, Request request) {
    ClientCall substitute;
    try {
      substitute =
          new ClientCall(RequestWire.encode(request)) {
            @Override
            protected void onReply(Reply reply) {
              call.complete(reply);
            }
          };
    } catch (TwofoldException e) {
      refuseUnboundCall(call, e.getError());
      return;
    }
    start(substitute, substitute.openRequest());
  }

  private void refuseUnboundCall(ClientCall call, TransactionError error) {
    checkId(
        call,
        RequestBinder.createIdCheck(call.openRequest(), call),
        () -> responder.refuse(call, Status.INVALID, error),
        conflict ->
            new TransactionError(
                ErrorCode.ID_CONFLICT,
                conflict.message()
                    + ", or for this one under earlier schemas: "
                    + error.message()));
  }

  /** Replies with what the id's outcome means for the request, unless there is no outcome. */
  private void checkId(
      ClientCall call,
      CoordinatorRequest check,
      Runnable onUndecided,
      UnaryOperator<TransactionError> conflictDescriber) {
    if (check.id() == null && check.attempt() == null) {
      onUndecided.run();
      return;
    }
    Consumer<CoordinatorReply> onChecked =
        reply -> {
          // A step after the commit of its own attempt has not applied either.
          boolean isLateStep =
              reply.status() == Status.COMMITTED
                  && !reply.duplicate()
                  && call.openRequest().kind() == RequestView.Kind.EXECUTE;
          if (reply.status() == Status.UNDECIDED || isLateStep) {
            onUndecided.run();
            return;
          }
          TransactionError error = reply.error();
          responder.complete(
              call,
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
        };
    router.deliver(RoutedCall.of(check, onChecked));
  }

  /** Waits until the feed may have the schema change that the request's writes must follow. */
  private void restartWithNextCatalog(ClientCall call, int waitedMs) {
    Catalog local = context.catalog().get();
    if (local.version() > call.catalog.version()) {
      call.catalog = local;
      rerun(call, waitedMs);
    } else if (waitedMs >= PENDING_CHANGE_TIMEOUT_MS
        || timerLoop.nowMs() - call.bindTimeMs >= call.getRequest().timeoutMs()) {
      refuseAsUnavailable(
          call, "a schema change that the request depends on is not in the feed yet");
    } else {
      timerLoop.schedule(
          PENDING_CHANGE_POLL_INTERVAL_MS,
          () -> restartWithNextCatalog(call, waitedMs + PENDING_CHANGE_POLL_INTERVAL_MS));
    }
  }

  /** Binds again, at least once and then until the request's timeout has passed. */
  private void restartStaleCall(ClientCall call) {
    CoordinatorRequest sent = call.getRequest();
    long nowMs = timerLoop.nowMs();
    call.rebindDeadlineMs =
        Math.min(call.rebindDeadlineMs, Math.max(nowMs + 1, call.bindTimeMs + sent.timeoutMs()));
    if (nowMs < call.rebindDeadlineMs) {
      restartWithNewestCatalog(call);
      return;
    }
    // RETRY would say that no forwarded copy can commit, or that a step's attempt has ended (R14).
    responder.refuse(
        call,
        sent.canDecide() || sent.attempt() != null ? Status.UNKNOWN : Status.RETRY,
        requireNonNull(Coordinator.STALE_CATALOG.error()));
  }

  private void restartWithNewestCatalog(ClientCall call) {
    fetchCatalog(call, () -> rerun(call, 0));
  }

  private void fetchCatalog(ClientCall call, Runnable onFetched) {
    // Other calls share the fetch, so only a copy may time out.
    CompletableFuture<Catalog> fetch = catalogFetcher.get().copy();
    long deadlineMs = call.bindTimeMs + getTimeoutMs(call.openRequest()) - call.getQueuedMs();
    timerLoop.execute(() -> scheduleFetchTimeout(fetch, deadlineMs));
    fetch
        .thenAccept(
            newest -> {
              call.catalog = newest;
              call.isCatalogFetched = true;
              onFetched.run();
            })
        .exceptionally(
            failure -> {
              refuseAsUnavailable(
                  call,
                  "cannot read the current schemas: "
                      + requireNonNull(failure.getCause()).getMessage());
              return null;
            });
  }

  private void scheduleFetchTimeout(CompletableFuture<Catalog> fetch, long deadlineMs) {
    Cancellable timer =
        timerLoop.schedule(
            Math.max(MIN_FETCH_TIMEOUT_MS, deadlineMs - timerLoop.nowMs()),
            () ->
                fetch.completeExceptionally(
                    new TimeoutException("the metadata shard did not answer within timeout_ms")));
    var _ = fetch.whenComplete((_, _) -> timerLoop.execute(timer::cancel));
  }

  private void refuseAsUnavailable(ClientCall call, String message) {
    // To a step, RETRY would say that its attempt has ended and that no copy has committed (R14).
    RequestView.Kind kind = call.openRequest().kind();
    boolean isStep = kind == RequestView.Kind.EXECUTE || kind == RequestView.Kind.COMMIT;
    responder.refuse(
        call,
        isStep ? Status.UNKNOWN : Status.RETRY,
        new TransactionError(ErrorCode.UNAVAILABLE, message));
  }
}
