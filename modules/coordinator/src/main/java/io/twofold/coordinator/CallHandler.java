package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.commit.DecisionLog;
import io.twofold.coordinator.outcome.Fingerprints;
import io.twofold.coordinator.outcome.Outcome;
import io.twofold.coordinator.outcome.SeenIds;
import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.transaction.AttemptId;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers a call from the outcome of its id, or else passes it to what runs it. */
final class CallHandler {
  private static final CoordinatorReply INVALID_HANDLE =
      CoordinatorReply.ofError(
          Status.INVALID, ErrorCode.MALFORMED, "handle is not one that begin returned");

  private final Coordinator coordinator;
  private final ReplicatedStore store;
  private final EventLoop loop;
  private final TransactionTable table;
  private final DecisionLog decisionLog;
  private final SeenIds seenIds;
  private final boolean isChild;

  /** The new transactions that await the lookup of their id's outcome. */
  private int lookupCount;

  CallHandler(Coordinator coordinator, ReplicatedStore store, SeenIds seenIds) {
    this.coordinator = coordinator;
    this.store = store;
    this.seenIds = seenIds;
    loop = store.loop();
    table = coordinator.table;
    decisionLog = coordinator.decisionLog;
    isChild = coordinator.foundingMap.isChild(store.shard());
  }

  int getLookupCount() {
    return lookupCount;
  }

  void handleCall(Call call) {
    byte[] key = call.key;
    if (key == null) {
      handleUndecided(call, coordinator.reads.findOriginal(call.getRequest()));
    } else if (seenIds.add(CoordinatorKeys.decodeTimeMs(key), call.keyHash)
        && !decisionLog.isExpired(key)) {
      handleUndecided(call, null);
    } else if (!call.getRequest().startsTransaction()) {
      decisionLog.findOutcome(key, outcome -> handleWithOutcome(call, key, outcome));
    } else {
      lookupCount++;
      decisionLog.findOutcome(
          key,
          outcome -> {
            handleWithOutcome(call, key, outcome);
            lookupCount--;
            coordinator.reportBacklog();
          });
    }
  }

  private void handleWithOutcome(Call call, byte[] key, @Nullable Outcome outcome) {
    boolean hasOutcome =
        outcome != null || call.getRequest() instanceof CoordinatorRequest.ImportOutcome;
    if (hasOutcome ? !decisionLog.isRetained(key) : decisionLog.isExpired(key)) {
      replyExpired(key, call::reply);
    } else if (outcome != null && outcome.losesResultsTo(call.getRequest())) {
      decisionLog.logOutcome(
          key, outcome.withoutValues(), () -> call.reply(CoordinatorReply.COMMITTED));
    } else if (outcome != null && !outcome.isReplacedBy(call.getRequest())) {
      repeatOutcome(call, createReply(outcome, call.getRequest()));
    } else {
      handleUndecided(call, table.findByKey(key, call.keyHash));
    }
  }

  /** A resend of a few bytes gets up to 64 KiB of stored results, so those are reserved. */
  private void repeatOutcome(Call call, CoordinatorReply reply) {
    long byteCount = reply.countResultBytes();
    if (byteCount <= Coordinator.MAX_UNRESERVED_RESULT_BYTES) {
      decisionLog.whenReportable(() -> call.reply(reply));
    } else if (coordinator.resultMemory.tryReserve(byteCount, ByteBudget.Priority.LOW)) {
      decisionLog.whenReportable(
          () -> {
            call.reply(reply);
            // A forwarded reply still waits in the queue of a loop.
            loop.schedule(
                4L * Coordinator.TICK_MS, () -> coordinator.resultMemory.release(byteCount));
          });
    } else {
      call.replyWithError(
          Status.UNKNOWN,
          ErrorCode.OVERLOADED,
          "unsent results fill buffer_budget on the coordinator node");
    }
  }

  /**
   * The gateway's catalog determines the request's fingerprint and the column names in the results,
   * so it must pass the fence. That of the deciding call has passed it already.
   */
  private CoordinatorReply createReply(Outcome outcome, CoordinatorRequest request) {
    if (!coordinator.minCatalogVersion.admits(request.work())
        && !outcome.isDecidedByCall(request)) {
      return request.attempt() == null
          ? Coordinator.STALE_CATALOG_IN_DOUBT
          : Coordinator.STALE_CATALOG;
    }
    // An attempt that has ended here may have the same name as that of an imported outcome.
    AttemptId attempt = request.attempt();
    if (outcome.origin() != null && attempt != null && table.hasRefusal(attempt)) {
      return CoordinatorReply.ofError(Status.RETRY, table.getRefusal(attempt));
    }
    CoordinatorReply reply = outcome.replyTo(request);
    // The digests of steps come from the strong hash alone.
    boolean isUncomparable =
        reply.status() == Status.ID_CONFLICT
            && request instanceof CoordinatorRequest.Step
            && !request.work().isEmpty()
            && !Fingerprints.hasStrongHash(request.work().fingerprint())
            && Feature.STRONG_FINGERPRINTS.isEnabledAt(loop.getClusterVersion());
    return isUncomparable
        ? CoordinatorReply.ofError(
            Status.UNKNOWN,
            ErrorCode.UNAVAILABLE,
            "the request's node has not learned of the cluster version yet")
        : reply;
  }

  void replyExpired(byte[] key, Consumer<CoordinatorReply> responder) {
    String message =
        "the time in id " + CoordinatorKeys.decodeId(key) + " " + decisionLog.describeExpiry(key);
    decisionLog.whenReportable(
        () ->
            responder.accept(CoordinatorReply.ofError(Status.EXPIRED, ErrorCode.EXPIRED, message)));
  }

  /** Handles a call whose id, if it has one, has no outcome and belongs to {@code running}. */
  private void handleUndecided(Call call, @Nullable Transaction running) {
    // A step may be a copy of one that has started, which only its transaction can tell.
    if (!(call.getRequest() instanceof CoordinatorRequest.Step)
        && !coordinator.admits(call.getRequest().work())) {
      call.reply(Coordinator.STALE_CATALOG);
      return;
    }
    switch (call.getRequest()) {
      case CoordinatorRequest.RequireCatalogVersion(long version) ->
          coordinator.minCatalogVersion.raise(
              version, () -> call.reply(CoordinatorReply.COMMITTED));
      case CoordinatorRequest.OneShot _, CoordinatorRequest.Begin _ ->
          coordinator.starter.startTransaction(call, running);
      case CoordinatorRequest.Step step -> continueTransaction(call, step);
      case CoordinatorRequest.Resolve _ -> resolve(call, running);
      case CoordinatorRequest.GetOutcome _, CoordinatorRequest.ForgetResults _ ->
          replyUndecided(call, running);
      case CoordinatorRequest.ImportOutcome imported ->
          importOutcome(call, imported.outcome(), running);
      case CoordinatorRequest.ImportWatermark(long watermarkMs) ->
          decisionLog.logImportedWatermark(
              watermarkMs, () -> call.reply(CoordinatorReply.COMMITTED));
      case CoordinatorRequest.ImportExpiredTimes imported ->
          decisionLog.logExpiredTimes(
              imported.times(), () -> call.reply(CoordinatorReply.COMMITTED));
      case CoordinatorRequest.CheckId check -> checkId(call, check, running);
      case CoordinatorRequest.Feed request ->
          coordinator.feed.handleCall(
              request.call(),
              answer ->
                  call.reply(
                      CoordinatorReply.ofResults(
                          Status.COMMITTED, List.of(new ShardResult(0, answer.toBytes())))));
    }
  }

  private void replyUndecided(Call call, @Nullable Transaction running) {
    store.confirmLeadership(
        () -> call.reply(CoordinatorReply.ofUndecided(call.getRequest().id(), running != null)));
  }

  private void importOutcome(Call call, Outcome outcome, @Nullable Transaction running) {
    if (running != null) {
      running.refuse(
          new TransactionError(ErrorCode.LOCK_LOST, "an outcome was imported for this id"));
    }
    decisionLog.logOutcome(
        requireNonNull(call.key), outcome, () -> call.reply(outcome.replyTo(call.getRequest())));
  }

  private void checkId(
      Call call, CoordinatorRequest.CheckId check, @Nullable Transaction idHolder) {
    Transaction running = idHolder;
    Attempt attempt = check.attempt() == null ? null : table.findAttempt(check.attempt());
    if (attempt != null
        && attempt.transaction instanceof InteractiveTransaction owner
        && Objects.equals(check.id(), owner.id)) {
      if (!owner.isUsableBy(check.ownerId())) {
        call.reply(Coordinator.FOREIGN_HANDLE);
        return;
      }
      owner.renewLease();
      if (owner.id == null) {
        running = owner;
      }
    }
    if (running != null && running.isCommitting()) {
      running.defer(call);
    } else if (running instanceof InteractiveTransaction transaction
        && transaction.hasStartedStep(check)) {
      // The step's reply cannot be repeated, and INVALID would let the client commit it
      // unknowingly.
      TransactionError error =
          new TransactionError(
              ErrorCode.LOCK_LOST,
              "step "
                  + check.stepNumber()
                  + " has run, and its resend does not fit the current schemas");
      running.refuse(error);
      call.reply(CoordinatorReply.ofError(Status.RETRY, error));
    } else {
      replyUndecided(call, running);
    }
  }

  private void continueTransaction(Call call, CoordinatorRequest.Step step) {
    AttemptId attempt = step.attempt();
    Attempt running = table.findAttempt(attempt);
    if (attempt.coordinatorShard() != coordinator.shardIndex) {
      // The split that moved the id to this shard has ended the attempt (R63).
      call.reply(
          isChild && attempt.coordinatorShard() < coordinator.shardIndex
              ? CoordinatorReply.ofError(Status.RETRY, table.getRefusal(attempt))
              : INVALID_HANDLE);
    } else if (running != null
        && running.transaction instanceof InteractiveTransaction transaction) {
      if (Objects.equals(call.getRequest().id(), transaction.id)) {
        transaction.onCall(call);
      } else {
        call.reply(INVALID_HANDLE);
      }
    } else if (running != null
        && running.transaction instanceof OneShotTransaction read
        && read.id == null
        && step.id() == null
        && step.action() == CoordinatorRequest.Action.ROLLBACK) {
      // A one-shot read has no owner, so only an administrator may end it.
      if (step.ownerId() == OwnerIds.NONE) {
        read.rollBack(call);
      } else {
        call.reply(Coordinator.FOREIGN_HANDLE);
      }
    } else if (attempt.term() > store.term()) {
      // The handle is a successor's, or else from the cluster before a restore or an import.
      coordinator.confirmTerm(
          () -> call.reply(CoordinatorReply.ofError(Status.RETRY, table.getRefusal(attempt))));
    } else {
      call.reply(CoordinatorReply.ofError(Status.RETRY, table.getRefusal(attempt)));
    }
  }

  private void resolve(Call call, @Nullable Transaction running) {
    byte[] key = requireNonNull(call.key);
    TransactionError error =
        new TransactionError(
            ErrorCode.RESOLVED,
            "id " + call.getRequest().id() + " was resolved before it committed");
    Runnable reply = () -> call.reply(CoordinatorReply.ofError(Status.ABORTED, error));
    if (running == null) {
      decisionLog.logOutcome(key, Outcome.ofAbort(null, new byte[0], error, List.of()), reply);
    } else {
      running.abort(error);
      decisionLog.whenReportable(reply);
    }
  }
}
