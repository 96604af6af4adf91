package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ClusterContext;
import io.twofold.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Answers the calls that do not run under their id, because they only read, cannot be bound or use
 * a locked store. Such an answer must not contradict the id's outcome (R15). Thread-safe.
 */
record IdChecker(
    EventLoop timerLoop,
    ClusterContext context,
    RequestBinder binder,
    CoordinatorRouter router,
    CallResponder responder,
    CatalogRefresher refresher) {
  /** Refuses a bound call with {@code message}, unless its id has an outcome or may get one. */
  void refuseUnlessDecided(ClientCall call, String message) {
    if (call.id == null) {
      responder.refuseAsUnavailable(call, message);
      return;
    }
    Consumer<CoordinatorReply> onOutcome =
        reply -> {
          switch (reply.status()) {
            // The outcome is final, so the coordinator repeats it and runs nothing.
            case COMMITTED, ABORTED -> timerLoop.execute(() -> router.deliver(call));
            case UNKNOWN -> responder.refuse(call, Status.UNKNOWN, requireNonNull(reply.error()));
            default -> responder.refuseAsUnavailable(call, message);
          }
        };
    deliverLookup(call, new CoordinatorRequest.GetOutcome(call.id), onOutcome);
  }

  /**
   * Answers a request that could not be bound. If the schemas are the cause, an earlier copy may
   * have run before they changed, and INVALID would then claim that nothing has changed.
   */
  void onUnbound(ClientCall call, TwofoldException cause) {
    Request request;
    try {
      request = call.decodeRequest();
    } catch (TwofoldException malformed) {
      renewLease(call, () -> responder.refuse(call, malformed.getStatus(), malformed.getError()));
      return;
    }
    TransactionError error = cause.getError();
    if (!RequestBinder.dependsOnSchemas(request, error, call.catalog)) {
      renewLease(call, () -> responder.refuse(call, cause.getStatus(), error));
    } else if (!call.isCatalogFetched) {
      refresher.restartWithNewestCatalog(call);
    } else {
      refuseUnboundCall(call, error);
    }
  }

  /** Tells the leader of a step that the gateway refuses. Other calls go on at once. */
  void renewLease(ClientCall call, Runnable onDone) {
    CoordinatorRequest renewal =
        binder.createLeaseRenewal(call, context.getShardMap().getShardCount(Role.COORDINATOR));
    if (renewal == null) {
      onDone.run();
    } else {
      router.deliver(RoutedCall.of(renewal, _ -> onDone.run()));
    }
  }

  private void refuseUnboundCall(ClientCall call, TransactionError error) {
    checkId(
        call,
        binder.createIdCheck(call.openRequest(), call),
        () -> responder.refuse(call, Status.INVALID, error),
        conflict ->
            new TransactionError(
                ErrorCode.ID_CONFLICT,
                conflict.message() + ", or for this one under earlier schemas: " + error.message()),
        reply -> {
          if (reply.status() == Status.ID_CONFLICT) {
            timerLoop.execute(
                () ->
                    compareWithOutcome(
                        call,
                        call.decodeRequest(),
                        () -> compareVariants(call, new NegativeZeros(call), reply)));
          } else {
            responder.complete(call, reply);
          }
        });
  }

  /**
   * Answers a request that was valid before an upgrade or a restore, and otherwise runs {@code
   * onConflict}. The id's outcome is final, so the coordinator repeats it and runs nothing.
   */
  private void compareWithOutcome(ClientCall call, Request request, Runnable onConflict) {
    ClientCall resend =
        request instanceof Request.OneShot oneShot ? bindResend(call, oneShot, onConflict) : null;
    if (resend == null || resend.id == null) {
      onConflict.run();
    } else {
      router.deliver(resend);
    }
  }

  /**
   * Returns whether it will answer a conflict, by comparisons with the meanings that the call had
   * under former schemas, or that its zero parameters may have had up to release 0.6.0.
   */
  boolean tryCompareEarlierMeanings(ClientCall call, CoordinatorReply reply) {
    if (reply.status() != Status.ID_CONFLICT
        || reply.importedOutcome() != null
        || call.isComparison
        || call.getRequest().work().isEmpty()) {
      return false;
    }
    NegativeZeros variants = new NegativeZeros(call);
    if (!variants.hasNext() && call.catalog.formerDefinitions().isEmpty()) {
      return false;
    }
    Reply conflict =
        new Reply(
            call.id, reply.status(), List.of(), reply.error(), false, false, null, reply.outcome());
    timerLoop.execute(() -> compareVariants(call, variants, conflict));
    return true;
  }

  private void compareVariants(ClientCall call, NegativeZeros variants, Reply conflict) {
    if (variants.hasNext()) {
      compareWithOutcome(call, variants.next(), () -> compareVariants(call, variants, conflict));
    } else {
      new FormerSchemaComparer(timerLoop, binder, router, responder, refresher)
          .compareCall(call, conflict);
    }
  }

  /** Returns a call that answers {@code call}, or null if no release or schema accepted that. */
  private @Nullable ClientCall bindResend(
      ClientCall call, Request.OneShot request, Runnable onConflict) {
    try {
      ClientCall resend =
          ClientCall.of(
              RequestWire.encode(ExtendedYears.convertRequest(request, call.catalog)),
              reply -> {
                if (reply.status() == Status.ID_CONFLICT) {
                  timerLoop.execute(onConflict);
                } else {
                  call.complete(reply);
                }
              });
      resend.continueCall(call, binder.bindForComparison(resend.openRequest(), call.catalog, call));
      return resend;
    } catch (TwofoldException _) {
      return null;
    }
  }

  /** Replies with what the id's outcome means for the request, unless there is no outcome. */
  void checkId(
      ClientCall call,
      CoordinatorRequest check,
      Runnable onUndecided,
      UnaryOperator<TransactionError> conflictDescriber) {
    checkId(call, check, onUndecided, conflictDescriber, reply -> responder.complete(call, reply));
  }

  private void checkId(
      ClientCall call,
      CoordinatorRequest check,
      Runnable onUndecided,
      UnaryOperator<TransactionError> conflictDescriber,
      Consumer<Reply> onDecided) {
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
          onDecided.accept(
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
    deliverLookup(call, check, onChecked);
  }

  /** Starts {@code call} again, without {@code onReply}, if the shard map was stale (R60). */
  private void deliverLookup(
      ClientCall call, CoordinatorRequest lookup, Consumer<CoordinatorReply> onReply) {
    router.deliver(
        RoutedCall.of(
            lookup,
            reply -> {
              if (reply.redelivery() == CoordinatorReply.Redelivery.REBIND) {
                call.isInDoubt |= reply.status() == Status.UNKNOWN;
                timerLoop.execute(() -> refresher.restartStaleCall(call, lookup));
              } else {
                onReply.accept(reply);
              }
            }));
  }
}
