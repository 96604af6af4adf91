package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.api.wire.RequestView;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.ShardResult;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Handle;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.StaleCatalogException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns a coordinator's reply or a refusal into a call's reply, and counts it. Thread-safe. */
final class CallResponder {
  private final OperationCodec codec;
  private final ReplyCounters replyCounters;
  private final ReplyCounters lookupCounters;

  CallResponder(OperationCodec codec, MeterRegistry meters) {
    this.codec = codec;
    this.replyCounters = new ReplyCounters(meters, "twofold.replies");
    this.lookupCounters = new ReplyCounters(meters, "twofold.outcome.lookups");
  }

  /** Answers a call whose coordinator has replied {@link CoordinatorReply#COMMITTED}. */
  void reportCommit(ClientCall call) {
    if (!call.isPoll) {
      getCounters(call).count(Status.COMMITTED, null);
    }
    call.completeWithCommit();
  }

  /** Returns false, without answering, if the results were encoded under a newer catalog. */
  boolean tryDecodeReply(ClientCall call, CoordinatorReply reply, Catalog catalog) {
    List<ShardResult> shardResults = reply.results();
    List<Result> results = List.of();
    if (reply.error() == null && shardResults != null) {
      try {
        results =
            shardResults.isEmpty()
                ? Collections.nCopies(call.operationCount, Result.NONE)
                : codec.decodeResults(call.openRequest(), catalog, shardResults);
      } catch (StaleCatalogException _) {
        return false;
      }
    }
    CoordinatorRequest sent = call.getRequest();
    if (results == null && sent instanceof CoordinatorRequest.OneShot && !sent.work().writes()) {
      // It has changed nothing and has no logged outcome, so it can still be reported as aborted.
      refuse(call, Status.ABORTED, OperationCodec.OVERSIZE_RESULTS);
      return true;
    }
    answer(
        call,
        getCounters(call),
        new Reply(
            call.id,
            reply.status(),
            results == null ? List.of() : results,
            reply.error(),
            reply.duplicate(),
            shardResults == null || results == null,
            formatHandle(reply.attempt(), call.id),
            reply.outcome(),
            reply.commitTimeMs() == 0 ? null : Instant.ofEpochMilli(reply.commitTimeMs()),
            reply.running()));
    return true;
  }

  /** Answers a call that may not have been bound. */
  void refuse(ClientCall call, Status status, TransactionError error) {
    RequestView request = call.openRequest();
    RequestView.Kind kind = request.kind();
    boolean isLookup = kind == RequestView.Kind.GET_OUTCOME || kind == RequestView.Kind.RESOLVE;
    String id = kind == RequestView.Kind.TRANSACT ? request.id().toOptionalString() : null;
    answer(call, isLookup ? lookupCounters : replyCounters, Reply.ofError(id, status, error));
  }

  void refuseAsUnavailable(ClientCall call, String message) {
    // To a step, RETRY would say that its attempt has ended and that no copy has committed (R14).
    RequestView.Kind kind = call.openRequest().kind();
    boolean isStep = kind == RequestView.Kind.EXECUTE || kind == RequestView.Kind.COMMIT;
    refuse(
        call,
        isStep ? Status.UNKNOWN : Status.RETRY,
        new TransactionError(ErrorCode.UNAVAILABLE, message));
  }

  /** Answers a transaction or a step. */
  void complete(ClientCall call, Reply reply) {
    answer(call, replyCounters, reply);
  }

  /** A refusal says nothing about the call's earlier deliveries. */
  private static void answer(ClientCall call, ReplyCounters counters, Reply latest) {
    boolean isRefusal = latest.status() == Status.RETRY || latest.status() == Status.INVALID;
    Reply reply =
        isRefusal && call.isInDoubt
            ? Reply.ofError(
                latest.id(), Status.UNKNOWN, requireNonNull(latest.error()).toInDoubtError())
            : latest;
    if (reply.status() == Status.UNKNOWN && !hasIdOrHandle(call.openRequest())) {
      reply = Reply.ofError(null, Status.RETRY, requireNonNull(latest.error()));
    }
    if (!call.isPoll) {
      counters.count(
          isRequestedAbort(call, reply) ? Status.ABORTED : reply.status(), reply.error());
    }
    call.complete(reply);
  }

  /**
   * Returns whether a RETRY reports only the end of an attempt that a client has asked to end. It
   * counts as ABORTED, because RETRY in a metric indicates a failure.
   */
  private static boolean isRequestedAbort(ClientCall call, Reply reply) {
    TransactionError error = reply.error();
    if (reply.status() != Status.RETRY || error == null) {
      return false;
    }
    return switch (error.code()) {
      case ROLLED_BACK -> true;
      case OVERLOADED, UNAVAILABLE -> false;
      default -> call.openRequest().kind() == RequestView.Kind.ABANDON;
    };
  }

  private ReplyCounters getCounters(ClientCall call) {
    CoordinatorRequest request = call.getRequest();
    return request instanceof CoordinatorRequest.GetOutcome
            || request instanceof CoordinatorRequest.Resolve
        ? lookupCounters
        : replyCounters;
  }

  private static @Nullable String formatHandle(@Nullable AttemptId attempt, @Nullable String id) {
    return attempt == null
        ? null
        : new Handle(attempt.coordinatorShard(), attempt.term(), attempt.sequence(), id).format();
  }

  /** A request with neither has no outcome that could be unknown. */
  private static boolean hasIdOrHandle(RequestView request) {
    return request.id().isPresent()
        || (request.kind() != RequestView.Kind.TRANSACT
            && request.kind() != RequestView.Kind.BEGIN);
  }
}
