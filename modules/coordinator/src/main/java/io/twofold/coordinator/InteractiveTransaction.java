package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.CoordinatorRequest.Action;
import io.twofold.coordinator.feed.FeedLog;
import io.twofold.coordinator.outcome.Fingerprints;
import io.twofold.coordinator.outcome.StepDigests;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.runtime.InternalLimit;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/** A transaction that the client drives in numbered steps, under a lease (R14). */
final class InteractiveTransaction extends Transaction {
  /** Stands for an absent fingerprint in an outcome, where an empty one would match any request. */
  private static final byte[] NO_DESCRIPTION = {0};

  private static final TransactionError ABANDONED =
      new TransactionError(ErrorCode.ROLLED_BACK, "the client abandoned the attempt");

  private static final TransactionError MEMORY_PREEMPTION =
      new TransactionError(
          ErrorCode.LOCK_LOST,
          "the transaction of a read token held memory that its coordinator lacked");

  private static final InternalLimit MAX_RETAINED_STEPS =
      new InternalLimit("retained_step_count", 1_000, 1);

  /** How long a reply with large results can be repeated, however long the lease is. */
  private static final int LARGE_RESULT_RETENTION_MS = 10_000;

  /** The memory of a {@link CompletedStep}, or of the list of its results or feed writes. */
  private static final int BYTES_PER_STEP_ENTRY = 64;

  private record CompletedStep(int number, byte[] workFingerprint) {}

  private final int leaseMs;
  private final boolean isPreemptible;
  private final long ownerId;
  private final ArrayDeque<CompletedStep> completedSteps = new ArrayDeque<>();

  /** The results of the latest {@link #completedSteps}, by step number. */
  private final SequencedMap<Integer, List<ShardResult>> retainedResults = new LinkedHashMap<>();

  /** The tables and collections that steps have named. */
  private final Set<Integer> storeIds = new HashSet<>();

  private final SeenSchemas seenSchemas = new SeenSchemas();

  /** A catalog version in which all of {@link #storeIds} are as the steps saw them. */
  private long boundVersion;

  /** The {@link Work#feedWrites} of each step that has any. */
  private final List<byte[]> feedWrites = new ArrayList<>();

  private int feedWriteBytes;

  /** What the transaction holds of {@link Coordinator#attemptMemory}. */
  private long reservedBytes;

  /** The catalog version of the latest writes that were bound without a feed, or 0. */
  private long unrecordedVersion;

  private long retainedResultBytes;
  private long commandBytes;
  private int lastStep;
  private long lastStepEndMs;

  /** The shortage count of {@link Coordinator#attemptMemory} at its begin. */
  private final long shortageCount;

  private long leaseEndMs;

  InteractiveTransaction(Coordinator coordinator, Call call, CoordinatorRequest.Begin begin) {
    super(
        coordinator, call, begin.fingerprint().length == 0 ? NO_DESCRIPTION : begin.fingerprint());
    leaseMs = begin.leaseMs();
    isPreemptible = begin.isPreemptible();
    ownerId = begin.ownerId();
    shortageCount = isPreemptible ? coordinator.attemptMemory.getShortageCount() : 0;
    renewLease();
  }

  /** Returns the handle. That says that the id has no outcome, so the term must be confirmed. */
  void answerBegin(Call call) {
    CoordinatorReply reply =
        new CoordinatorReply(Status.ACTIVE, List.of(), null, false, attempt.attempt(), null);
    if (id == null) {
      call.reply(reply);
      return;
    }
    leaseEndMs = Long.MAX_VALUE;
    coordinator.confirmTerm(
        () -> {
          renewLease();
          call.reply(reply);
        });
  }

  /** Handles an EXECUTE, COMMIT, ROLLBACK or ABANDON request with this transaction's handle. */
  void onCall(Call call) {
    CoordinatorRequest.Step request = (CoordinatorRequest.Step) call.getRequest();
    if (!isUsableBy(request.ownerId())) {
      call.reply(Coordinator.FOREIGN_HANDLE);
      return;
    }
    renewLease();
    if (request.action() == Action.ROLLBACK && !isCommitting()) {
      rollBack(call);
    } else if (request.action() == Action.ABANDON && !isCommitting()) {
      refuse(ABANDONED);
      call.reply(CoordinatorReply.ofError(Status.RETRY, ABANDONED));
    } else if (activeCall != null) {
      defer(call);
    } else if (!coordinator.admits(request.work()) && !hasBindingOfLastStep(call)) {
      call.reply(Coordinator.STALE_CATALOG);
    } else if (request.number() == lastStep + 1
        || (request.number() == 0 && request.action() == Action.COMMIT)) {
      runStep(call);
    } else if (request.number() <= lastStep && request.action() == Action.EXECUTE) {
      repeatStep(call);
    } else {
      call.replyWithError(
          Status.INVALID,
          ErrorCode.MALFORMED,
          "step is " + request.number() + ", expected " + (lastStep + 1));
    }
  }

  boolean isUsableBy(long callerId) {
    return OwnerIds.mayUseHandle(callerId, ownerId);
  }

  /** Returns whether the request names a step of this attempt that is running or has run. */
  boolean hasStartedStep(CoordinatorRequest.CheckId check) {
    int startedCount = activeCall == null ? lastStep : lastStep + 1;
    return check.attempt() != null
        && attempt.isSameAttempt(check.attempt())
        && check.stepNumber() >= 1
        && check.stepNumber() <= startedCount;
  }

  @Override
  boolean isCommitting() {
    return activeCall != null
        && activeCall.getRequest() instanceof CoordinatorRequest.Step step
        && step.action() == Action.COMMIT;
  }

  @Override
  boolean isPreemptible() {
    return isPreemptible;
  }

  @Override
  boolean endIfSchemaChanged() {
    if (unrecordedVersion != 0 && !coordinator.feed.admitsUnrecordedWrites(unrecordedVersion)) {
      refuse(
          new TransactionError(
              ErrorCode.LOCK_LOST, "the change feed was enabled after the transaction wrote"));
      return true;
    }
    MinCatalogVersion fence = coordinator.minCatalogVersion;
    if (fence.areUnchanged(storeIds, boundVersion, getStepVersion())
        && seenSchemas.addSchemas(storeIds, fence.getSchemasById())) {
      return false;
    }
    refuse(
        new TransactionError(
            ErrorCode.LOCK_LOST,
            "a table or collection that the transaction uses was dropped or altered"));
    return true;
  }

  @Override
  long appendToFeed(long commitTimeMs) {
    if (feedWrites.isEmpty()) {
      return 0;
    }
    ByteBuffer writes = ByteBuffer.allocate(feedWriteBytes);
    feedWrites.forEach(writes::put);
    feedWrites.clear();
    return coordinator.feed.append(
        attempt.replies.participantStamp,
        requireNonNull(id),
        commitTimeMs,
        boundVersion,
        writes.array());
  }

  @Override
  void onEnded() {
    coordinator.attemptMemory.releaseBytes(attempt, reservedBytes, reservedBytes);
    reservedBytes = 0;
  }

  @Override
  List<Integer> listStepDigests(boolean isCommitted) {
    if (!isCommitted) {
      return List.of();
    }
    List<Integer> header =
        StepDigests.createHeader(lastStep + 1, requireNonNull(activeCall).getRequest());
    Stream<Integer> earlierSteps =
        completedSteps.reversed().stream()
            .map(step -> StepDigests.computeStepDigest(step.number, step.workFingerprint));
    return Stream.concat(header.stream(), earlierSteps).toList();
  }

  @Override
  void onTick() {
    if (activeCall == null
        && retainedResultBytes > Limits.MAX_STORED_RESULT_BYTES
        && coordinator.loop.nowMs() - lastStepEndMs >= LARGE_RESULT_RETENTION_MS) {
      retainedResults.clear();
      retainedResultBytes = 0;
      attempt.replies.releaseResults();
    }
    if (activeCall == null && coordinator.loop.nowMs() >= leaseEndMs) {
      refuse(
          new TransactionError(
              ErrorCode.LEASE_EXPIRED, "no call arrived within the lease of " + leaseMs + " ms"));
    } else if (isPreemptible
        && !isCommitting()
        && reservedBytes > 0
        && coordinator.attemptMemory.getShortageCount() > shortageCount) {
      refuse(MEMORY_PREEMPTION);
    } else {
      super.onTick();
    }
  }

  @Override
  void onRejected(TransactionError error) {
    awaitCatalog(() -> super.onRejected(error));
  }

  @Override
  void onStepSucceeded() {
    awaitCatalog(this::finishStep);
  }

  private long getStepVersion() {
    return requireNonNull(activeCall).getRequest().work().catalogVersion();
  }

  /**
   * Continues the active call once the node's catalog can tell whether its schemas have changed.
   */
  private void awaitCatalog(Runnable continuation) {
    long version = getStepVersion();
    coordinator.minCatalogVersion.awaitCatalog(
        version,
        requireNonNull(activeCall).deadlineMs,
        () -> {
          if (hasEnded()) {
            return;
          }
          if (coordinator.minCatalogVersion.isCatalogBehind(version)) {
            refuse(
                new TransactionError(
                    ErrorCode.UNAVAILABLE,
                    "the transaction's coordinator has not received the current schemas within the timeout"));
          } else {
            continuation.run();
          }
        });
  }

  private void finishStep() {
    byte[] boundWrites = requireNonNull(activeCall).getRequest().work().feedWrites();
    StepOutput output = FeedTemplate.fillGaps(boundWrites, attempt.getResults());
    if (FeedTemplate.isTemplate(boundWrites) && !replaceFeedTemplate(output.feedWrites())) {
      return;
    }
    if (isCommitting()) {
      results = output.results();
      commit();
      return;
    }
    if (endIfSchemaChanged()) {
      return;
    }

    retainStep(
        new CompletedStep(++lastStep, requireNonNull(activeCall).getRequest().work().fingerprint()),
        output.results());
    renewLease();
    finishCall(CoordinatorReply.ofResults(Status.ACTIVE, output.results()));
  }

  /** Replaces the running step's {@link FeedTemplate}, or ends the transaction. */
  private boolean replaceFeedTemplate(byte[] writes) {
    feedWriteBytes += writes.length - feedWrites.set(feedWrites.size() - 1, writes).length;
    if (feedWriteBytes > Limits.MAX_FEED_TRANSACTION_BYTES) {
      onRejected(FeedLog.OVERSIZE_WRITES);
      return false;
    }
    return reserveRetainedState();
  }

  @Override
  void onRefused(TransactionError error) {
    coordinator.inspector.onRefused(this, error);
    refuse(error);
  }

  @Override
  void refuse(TransactionError error) {
    coordinator.table.saveRefusal(attempt.attempt(), error);
    super.refuse(error);
  }

  private void runStep(Call call) {
    Work work = call.getRequest().work();
    long stepBytes = PartCursor.countCommandBytes(work);
    if (commandBytes + stepBytes > Limits.MAX_REQUEST_BYTES) {
      call.replyWithError(
          Status.INVALID,
          ErrorCode.TOO_LARGE,
          "the transaction's operations exceed " + Limits.MAX_REQUEST_BYTES + " bytes");
      return;
    }
    if (feedWriteBytes + work.feedWrites().length > Limits.MAX_FEED_TRANSACTION_BYTES) {
      call.reply(CoordinatorReply.ofError(Status.INVALID, FeedLog.OVERSIZE_WRITES));
      return;
    }
    if (work.catalogVersion() < boundVersion && !work.isEmpty()) {
      call.reply(Coordinator.STALE_CATALOG);
      return;
    }
    activeCall = call;
    awaitCatalog(() -> startStep(call, stepBytes));
  }

  /** Returns whether {@code call} repeats the last step under the catalog that it ran with. */
  private boolean hasBindingOfLastStep(Call call) {
    return call.getRequest() instanceof CoordinatorRequest.Step step
        && step.action() == Action.EXECUTE
        && step.number() == lastStep
        && step.work().catalogVersion() == boundVersion;
  }

  /** The reply to an older binding could have column names that {@link #seenSchemas} lacks. */
  private boolean refuseOlderBinding(Call call) {
    Work work = call.getRequest().work();
    if (isCommitting()
        || work.isEmpty()
        || hasBindingOfLastStep(call)
        || !coordinator.minCatalogVersion.isNewerCatalogKnown(work)) {
      return false;
    }
    renewLease();
    finishCall(Coordinator.STALE_CATALOG);
    return true;
  }

  private void startStep(Call call, long stepBytes) {
    if (endIfSchemaChanged() || refuseOlderBinding(call)) {
      return;
    }
    Work work = call.getRequest().work();
    commandBytes += stepBytes;
    if (work.feedWrites().length > 0) {
      feedWrites.add(work.feedWrites());
      feedWriteBytes += work.feedWrites().length;
    }
    while (retainedResultBytes > Limits.MAX_STORED_RESULT_BYTES) {
      discardOldestResults();
    }
    // A commit without operations frees memory, so a full budget must not refuse it.
    if (!(isCommitting() && work.isEmpty()) && !reserveRetainedState()) {
      return;
    }
    if (work.hasUnrecordedWrites()) {
      unrecordedVersion = work.catalogVersion();
    }
    storeIds.addAll(work.storeIds());
    seenSchemas.addSchemas(storeIds, coordinator.minCatalogVersion.getSchemasById());
    boundVersion = Math.max(boundVersion, work.catalogVersion());
    attempt.runStep(work, isCommitting(), call.deadlineMs);
  }

  private void repeatStep(Call call) {
    CoordinatorRequest.Step request = (CoordinatorRequest.Step) call.getRequest();
    for (CompletedStep step : completedSteps) {
      if (step.number == request.number()
          && Fingerprints.areEqual(step.workFingerprint, request.work().fingerprint())) {
        repeatReply(call, step.number);
        return;
      }
    }
    // The operations may be the step's own, bound after one of their names was reused.
    activeCall = call;
    awaitCatalog(
        () -> {
          if (!endIfSchemaChanged()) {
            String message =
                "step "
                    + request.number()
                    + " already ran, with other operations or too long ago to repeat its reply; the next step is "
                    + (lastStep + 1);
            finishCall(
                CoordinatorReply.ofError(
                    Status.INVALID, new TransactionError(ErrorCode.MALFORMED, message)));
          }
        });
  }

  /**
   * The client may still need the results of the latest step, so their loss ends the attempt. A
   * copy of an earlier step is only delayed, and must not end it.
   */
  private void repeatReply(Call call, int stepNumber) {
    List<ShardResult> results = retainedResults.get(stepNumber);
    if (results == null && stepNumber == lastStep) {
      activeCall = call;
      refuse(
          new TransactionError(
              ErrorCode.LOCK_LOST,
              "the results of step %d were discarded after %d ms; begin again with the same id"
                  .formatted(stepNumber, LARGE_RESULT_RETENTION_MS)));
    } else {
      activeCall = call;
      awaitCatalog(
          () -> {
            if (!endIfSchemaChanged() && !refuseOlderBinding(call)) {
              finishCall(new CoordinatorReply(Status.ACTIVE, results, null, false, null, null));
            }
          });
    }
  }

  private void rollBack(Call call) {
    if (activeCall == null) {
      activeCall = call;
    } else {
      defer(call);
    }
    abort(new TransactionError(ErrorCode.ROLLED_BACK, "the client rolled the transaction back"));
  }

  /** Keeps a reply for repetition. The newest one is always kept. */
  private void retainStep(CompletedStep step, List<ShardResult> results) {
    int maxStepCount = coordinator.loop.getLimit(MAX_RETAINED_STEPS);
    if (completedSteps.size() >= maxStepCount) {
      completedSteps.removeFirst();
    }
    if (retainedResults.size() >= maxStepCount) {
      discardOldestResults();
    }
    completedSteps.addLast(step);
    retainedResults.put(step.number, results);
    lastStepEndMs = coordinator.loop.nowMs();
    retainedResultBytes += ShardResult.countBytes(results);
  }

  private void discardOldestResults() {
    retainedResultBytes -= ShardResult.countBytes(retainedResults.sequencedValues().removeFirst());
  }

  /** Reserves what is kept of earlier steps and for the feed, or ends the transaction. */
  private boolean reserveRetainedState() {
    long entryCount = (long) completedSteps.size() + retainedResults.size() + feedWrites.size();
    long missingBytes =
        feedWriteBytes + retainedResultBytes + BYTES_PER_STEP_ENTRY * entryCount - reservedBytes;
    if (missingBytes <= 0) {
      return true;
    }
    TransactionError error =
        coordinator.attemptMemory.reserveBytes(
            attempt,
            startTimeMs,
            reservedBytes,
            missingBytes,
            isPreemptible,
            /* favorsOldest= */ false);
    if (error == null) {
      reservedBytes += missingBytes;

    } else {
      onRefused(error);
    }
    return error == null;
  }

  /** Returns the time since the last call ended, or 0 during a call. */
  long getIdleMs() {
    return activeCall == null && leaseEndMs != Long.MAX_VALUE
        ? coordinator.loop.nowMs() - (leaseEndMs - leaseMs)
        : 0;
  }

  void renewLease() {
    leaseEndMs = coordinator.loop.nowMs() + leaseMs;
  }
}
