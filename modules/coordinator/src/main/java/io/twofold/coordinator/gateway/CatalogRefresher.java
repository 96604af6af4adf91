package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.OperationView;
import io.twofold.api.wire.RequestView;
import io.twofold.coordinator.Coordinator;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.model.Catalog;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * Gives a call a newer catalog than the one that it was bound to. Thread-safe.
 *
 * @param catalogFetcher reads the newest catalog from the metadata shard
 * @param rebinder runs a call again, and gets the milliseconds for which it has waited for the feed
 */
record CatalogRefresher(
    EventLoop timerLoop,
    ShardRouter router,
    Supplier<Catalog> localCatalog,
    Supplier<CompletableFuture<Catalog>> catalogFetcher,
    CallResponder responder,
    ObjIntConsumer<ClientCall> rebinder) {
  private static final int PENDING_CHANGE_POLL_INTERVAL_MS = 5;
  private static final int PENDING_CHANGE_TIMEOUT_MS = 1_000;

  /** Lets a request with a short timeout still get INVALID, or the results of its commit. */
  private static final int MIN_FETCH_TIMEOUT_MS = 1_000;

  private static final int LEADER_POLL_INTERVAL_MS = 100;

  /** Returns whether the request has a write that could precede its schema in the feed. */
  static boolean hasPendingChange(RequestView request, Catalog catalog) {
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

  /** Waits until the feed may have the schema change that the request's writes must follow. */
  void restartWithNextCatalog(ClientCall call, int waitedMs) {
    Catalog local = localCatalog.get();
    if (local.version() > call.catalog.version()) {
      call.catalog = local;
      rebinder.accept(call, waitedMs);
    } else if (waitedMs >= PENDING_CHANGE_TIMEOUT_MS
        || timerLoop.nowMs() - call.bindTimeMs >= call.getRequest().timeoutMs()) {
      responder.refuseAsUnavailable(
          call, "a schema change that the request depends on is not in the feed yet");
    } else {
      timerLoop.schedule(
          PENDING_CHANGE_POLL_INTERVAL_MS,
          () -> restartWithNextCatalog(call, waitedMs + PENDING_CHANGE_POLL_INTERVAL_MS));
    }
  }

  /** Binds again, at least once and then until the timeout of {@code sent} has passed. */
  void restartStaleCall(ClientCall call, CoordinatorRequest sent) {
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

  void restartWithNewestCatalog(ClientCall call) {
    fetchCatalog(call, () -> rebinder.accept(call, 0));
  }

  void fetchCatalog(ClientCall call, Runnable onFetched) {
    // Other calls share the fetch, so only a copy may time out.
    CompletableFuture<Catalog> fetch = catalogFetcher.get().copy();
    long deadlineMs =
        call.bindTimeMs + RequestBinder.getTimeoutMs(call.openRequest()) - call.getQueuedMs();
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
              responder.refuseAsUnavailable(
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
    Cancellable poller =
        timerLoop.scheduleRepeating(LEADER_POLL_INTERVAL_MS, () -> failIfLeaderless(fetch));
    var _ =
        fetch.whenComplete(
            (_, _) -> {
              timerLoop.execute(timer::cancel);
              timerLoop.execute(poller::cancel);
            });
  }

  /** As for any other shard, so that the client can turn to a node that reaches the cluster. */
  private void failIfLeaderless(CompletableFuture<Catalog> fetch) {
    if (router.getAvailability(ShardId.METADATA) == ShardRouter.Availability.UNAVAILABLE) {
      fetch.completeExceptionally(
          new TimeoutException("the metadata shard has no reachable leader"));
    }
  }
}
