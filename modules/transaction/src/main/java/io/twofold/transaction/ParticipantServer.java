package io.twofold.transaction;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.GroupingHandler;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.MessageHandler;
import io.twofold.runtime.RpcServer;
import io.twofold.transaction.ParticipantRequest.Abort;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantRequest.Confirm;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantResponse.Confirmed;
import io.twofold.transaction.ParticipantResponse.Executed;
import io.twofold.transaction.ParticipantResponse.Refused;
import io.twofold.transaction.deadlock.DeadlockPolicies;
import io.twofold.transaction.inspection.InspectionCodec;
import io.twofold.transaction.lock.LockTable;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link Participant} on {@link Endpoint#PARTICIPANT} for one term of its host.
 *
 * <p>It runs each numbered request once and repeats its reply (R6), checks lock tokens (R11),
 * limits admission and refuses the work of replaced coordinators (R5).
 */
public final class ParticipantServer<A extends Attempt> {
  /**
   * The largest results that are sent unasked by one of several participants, and by the only one.
   */
  private static final int MAX_UNASKED_RESULT_BYTES = 256 << 10;

  private static final int MAX_UNASKED_SOLE_RESULT_BYTES = 2 << 20;

  final AttemptMemory memory;

  private final EventLoop loop;
  private final ShardId shard;

  private final ClusterContext context;
  private final Participant<A> participant;
  private final ParticipantStamp stamp;
  private final LockTable lockTable;
  private final ParticipantInspector inspector;
  private final int maxAttemptCount;
  private final AttemptTable<A> attempts;
  private final CommitAcknowledger acknowledger;
  private final PreparedAttemptGauge preparedGauge;
  private final Counter refusalCounter;

  /**
   * Creates a server that is idle until {@link #start}.
   *
   * @param loop a loop whose timers and registrations end with the host's term
   * @param shard the row or document shard that is served
   * @param hostTerm a number that no other instance for {@code shard} has had: the Raft term of the
   *     hosting shard
   */
  public ParticipantServer(
      EventLoop loop,
      ShardId shard,
      long hostTerm,
      ClusterContext context,
      ParticipantStamp stamp,
      Participant<A> participant) {
    this.stamp = stamp;
    this.loop = loop;
    this.shard = shard;

    this.context = context;
    this.participant = participant;
    MeterRegistry meters = context.meters();
    this.lockTable =
        new LockTable(
            loop,
            context.settings(),
            computeWaiterBudget(context),
            meters,
            DeadlockPolicies.createPolicy(loop, shard, context),
            participant::describeKey);
    this.inspector = new ParticipantInspector(loop, shard, participant, lockTable);
    this.maxAttemptCount = context.settings().get(TransactionSettings.PARTICIPANT_ATTEMPT_LIMIT);
    this.attempts = new AttemptTable<>(loop, shard, hostTerm, context);
    this.memory = new AttemptMemory(loop, shard, context.budgets().participants());
    this.acknowledger = new CommitAcknowledger(loop, shard, context.shardCounts().coordinator());
    this.preparedGauge = new PreparedAttemptGauge(meters, shard);
    this.refusalCounter = meters.counter("twofold.participant.refusals");
  }

  /** Recovers the participant and then serves requests. */
  public void start() {
    RpcServer.register(
        loop,
        Endpoint.INSPECTION.getAddress(shard),
        (_, responder) ->
            responder.accept(InspectionCodec.encode(inspector.inspect(attempts.getAll()))));
    EarlyRequests earlyRequests =
        new EarlyRequests(loop, () -> context.catalog().get().version(), this::onRequest);
    MessageHandler handler =
        new GroupingHandler<>(
            loop,
            ParticipantRequest::decode,
            new RequestPreloader<>(attempts, participant)::preload,
            earlyRequests);
    loop.register(Endpoint.PARTICIPANT.getAddress(shard), handler);
    stamp.load(() -> participant.recover(earlyRequests::onRecovered));
  }

  /** Frees the server's gauge and memory. To be called when the host's term ends. */
  public void close() {
    preparedGauge.close();
    memory.close();
  }

  public LockTable getLockTable() {
    return lockTable;
  }

  /** Returns a view of the attempts that have not ended. */
  public Collection<A> getAttempts() {
    return attempts.getAll();
  }

  /** Returns an attempt that has not ended, or null. */
  public @Nullable A findAttempt(AttemptId id) {
    return attempts.find(id);
  }

  /**
   * Registers an attempt that another instance prepared, or marks the known one as prepared. The
   * server inquires about it until it can call commit or abort.
   *
   * @param vote the reply that a repeated prepare gets (R6), or null if it is to be refused
   */
  public A adoptPrepared(AttemptId id, @Nullable Executed vote) {
    A attempt = attempts.find(id);
    if (attempt == null) {
      attempt = addAttempt(id);
      if (vote != null) {
        attempt.requestNumber = vote.requestNumber();
        attempt.lockToken = vote.lockToken();
        attempt.reply = vote.withStamp(stamp.getValue());
      }
    }
    if (attempt.isActive()) {
      markPrepared(attempt);
      attempts.inquireAboutAdopted(attempt);
    }
    return attempt;
  }

  /**
   * A waiter occupies its coordinator shard and usually a few other participants. All waiters
   * together may take half of the coordinators' limits, and those of a shard a quarter of its own.
   */
  private static int computeWaiterBudget(ClusterContext context) {
    ShardCounts counts = context.shardCounts();
    long clusterBudget =
        (long) context.settings().get(TransactionSettings.MAX_RUNNING_TRANSACTIONS)
            * counts.coordinator()
            / 2;
    return (int)
        Math.min(
            clusterBudget / (counts.row() + counts.document()),
            context.settings().get(TransactionSettings.PARTICIPANT_ATTEMPT_LIMIT) / 4);
  }

  private void onRequest(int senderNodeId, ParticipantRequest request) {
    attempts.observeRequest(request.attempt());
    switch (request) {
      case Execute execute -> onExecute(senderNodeId, execute);
      case Confirm confirm -> onConfirm(senderNodeId, confirm);
      case Commit commit -> onCommit(senderNodeId, commit);
      case ParticipantRequest.Release release ->
          abortAttempt(attempts.find(release.attempt(), release.lockToken()));
      case Abort abort -> abortAttempt(attempts.find(abort.attempt()));
    }
  }

  private void onExecute(int senderNodeId, Execute request) {
    AttemptId id = request.attempt();
    A known = attempts.find(id, request.lockToken());
    if (known != null && handleRepeatedRequest(known, senderNodeId, request.requestNumber())) {
      return;
    }
    TransactionError error = checkLocks(id, known, request.lockToken());
    if (error == null) {
      error = checkAdmission(known, request);
    }
    if (error != null) {
      sendRefusal(senderNodeId, id, request.requestNumber(), error);
      return;
    }
    A attempt = known != null ? known : addAttempt(id);
    attempt.isDistributed = request.mode() != ParticipantRequest.Mode.CONFIRM;
    attempt.isPreemptible = request.isPreemptible();
    attempt.catalogVersion = request.catalogVersion();
    attempt.startTimeMs = request.startTimeMs();
    attempt.lockDeadlineMs = loop.nowMs() + request.timeoutMs();
    beginRequest(attempt, senderNodeId, request.requestNumber());
    memory.releaseResults(attempt);
    if (memory.reserveData(attempt, Command.countBytes(request.commands()))) {
      participant.execute(
          attempt, request.commands(), execution -> onExecuted(attempt, request.mode(), execution));
    }
  }

  private void onExecuted(
      A attempt, ParticipantRequest.Mode mode, Participant.Execution execution) {
    if (!attempt.isActive()) {
      return;
    }
    Invariants.check(!attempt.isWaiting(), "an execution ends with all of its locks granted");
    if (mode == ParticipantRequest.Mode.CONFIRM) {
      participant.confirm(
          attempt, () -> replyExecuted(attempt, execution, ParticipantResponse.NO_VOTE, false));
    } else if (mode == ParticipantRequest.Mode.PREPARE
        && execution.rejection() == null
        && !attempt.hasDiscardedResults()) {
      markPrepared(attempt);
      participant.prepare(
          attempt,
          execution.results(),
          vote -> replyExecuted(attempt, execution, vote.token(), vote.needsConfirmation()));
    } else {
      replyExecuted(attempt, execution, ParticipantResponse.NO_VOTE, true);
    }
  }

  private void onConfirm(int senderNodeId, Confirm request) {
    AttemptId id = request.attempt();
    A attempt = attempts.find(id, request.lockToken());
    if (attempt != null && handleRepeatedRequest(attempt, senderNodeId, request.requestNumber())) {
      return;
    }
    TransactionError error = checkLocks(id, attempt, request.lockToken());
    if (attempt == null || error != null) {
      sendRefusal(
          senderNodeId,
          id,
          request.requestNumber(),
          error != null ? error : attempts.createLockLostError());
      return;
    }
    beginRequest(attempt, senderNodeId, request.requestNumber());
    List<byte[]> results = request.fetchesResults() ? attempt.withheldResults : List.of();
    if (results == null) {
      attempt.refuse(memory.createError());
      return;
    }
    participant.confirm(
        attempt,
        () -> finishRequest(attempt, new Confirmed(id, shard, request.requestNumber(), results)));
  }

  private void onCommit(int senderNodeId, Commit request) {
    AttemptId id = request.attempt();
    A known = attempts.find(id, participant.guessLockToken(request.voteToken()));
    A attempt = known != null ? known : addAttempt(id);
    if (!beginEnding(attempt)) {
      return;
    }
    Runnable onDurable = acknowledger.createTask(senderNodeId, request);
    if (request.stamp() == 0) {
      participant.commit(attempt, request.voteToken(), onDurable);
    } else {
      stamp.raise(
          request.stamp(), () -> participant.commit(attempt, request.voteToken(), onDurable));
    }
  }

  private void abortAttempt(@Nullable A attempt) {
    if (attempt != null && beginEnding(attempt)) {
      participant.abort(attempt);
    }
  }

  /** Returns whether a request is not the attempt's next one, after repeating its reply if any. */
  private boolean handleRepeatedRequest(A attempt, int senderNodeId, int requestNumber) {
    if (!attempt.isActive() || attempt.isBusy) {
      return true;
    }
    if (requestNumber == attempt.requestNumber && attempt.reply != null) {
      sendResponse(senderNodeId, attempt.reply);
    }
    return requestNumber <= attempt.requestNumber;
  }

  /** Returns an error unless the attempt has the locks that its coordinator relies on (R5, R11). */
  private @Nullable TransactionError checkLocks(AttemptId id, @Nullable A attempt, long token) {
    boolean isTokenValid = token == (attempt == null ? LockToken.NONE : attempt.lockToken);
    return isTokenValid && !attempts.isFenced(id) ? null : attempts.createLockLostError();
  }

  private @Nullable TransactionError checkAdmission(@Nullable A attempt, Execute request) {
    if (attempt != null && attempt.isPrepared) {
      return new TransactionError(
          ErrorCode.LOCK_LOST, "the transaction is already prepared on shard " + shard);
    }
    int attemptLimit = request.isPreemptible() ? maxAttemptCount / 2 : maxAttemptCount;
    if (attempt == null && attempts.size() >= attemptLimit) {
      return new TransactionError(
          ErrorCode.OVERLOADED,
          "shard " + shard + " has " + attempts.size() + " open transactions");
    }
    if (request.mode() == ParticipantRequest.Mode.PREPARE && participant.isCongested()) {
      return new TransactionError(
          ErrorCode.OVERLOADED, "the log or storage of shard " + shard + " is congested");
    }
    return null;
  }

  private A addAttempt(AttemptId id) {
    A attempt = participant.createAttempt();
    attempt.attach(this, id);
    attempt.arrivalTimeMs = loop.nowMs();

    attempts.add(attempt);
    return attempt;
  }

  private void markPrepared(A attempt) {
    if (!attempt.isPrepared) {
      attempt.isPrepared = true;
      preparedGauge.add(1);
    }
  }

  private void beginRequest(A attempt, int senderNodeId, int requestNumber) {
    Invariants.check(
        attempt.isActive() && !attempt.isBusy && requestNumber > attempt.requestNumber,
        "an active attempt runs each request once, in order");
    if (attempt.requestNumber >= 0) {
      attempts.postponeInquiry(attempt);
    }
    attempt.requestNumber = requestNumber;
    attempt.coordinatorNodeId = senderNodeId;
    attempt.isBusy = true;
    attempt.reply = null;
  }

  private void replyExecuted(
      A attempt, Participant.Execution execution, byte[] voteToken, boolean needsConfirmation) {
    int maxUnaskedBytes =
        attempt.isDistributed ? MAX_UNASKED_RESULT_BYTES : MAX_UNASKED_SOLE_RESULT_BYTES;
    boolean isWithheld = attempt.hasDiscardedResults() || attempt.resultBytes > maxUnaskedBytes;
    long withheldBytes = isWithheld ? attempt.resultBytes : 0;
    if (attempt.hasDiscardedResults() || execution.rejection() != null) {
      memory.releaseResults(attempt);
    } else if (isWithheld) {
      attempt.withheldResults = execution.results();
    }
    memory.scheduleExpiry(attempt);
    Invariants.check(
        voteToken.length == 0 || (attempt.isPrepared && execution.rejection() == null),
        "only a prepared attempt without a rejection votes");
    Executed reply =
        new Executed(
            attempt.getId(),
            shard,
            attempt.requestNumber,
            attempt.lockToken,
            voteToken,
            needsConfirmation,
            isWithheld ? List.of() : execution.results(),
            execution.rejection(),
            withheldBytes,
            stamp.getValue());
    if (stamp.canBeStale() && mayEnterFeed(attempt)) {
      stamp.confirmValue(
          () -> {
            if (attempt.requestNumber == reply.requestNumber()) {
              finishRequest(attempt, reply);
            }
          });
    } else {
      finishRequest(attempt, reply);
    }
  }

  private boolean mayEnterFeed(A attempt) {
    Catalog catalog = context.catalog().get();
    return catalog.hasFeed() || catalog.version() > attempt.catalogVersion;
  }

  private void finishRequest(Attempt attempt, ParticipantResponse reply) {
    if (attempt.isActive() && attempt.isBusy) {
      attempt.isBusy = false;
      attempt.reply = reply;
      sendResponse(attempt.coordinatorNodeId, reply);
    }
  }

  void refuseRequest(Attempt attempt, TransactionError error) {
    if (attempt.isActive()) {
      refusalCounter.increment();
      finishRequest(attempt, new Refused(attempt.getId(), shard, attempt.requestNumber, error));
      if (!attempt.isPrepared) {
        abortAttempt(attempts.find(attempt.getId()));
      }
    }
  }

  private boolean beginEnding(A attempt) {
    if (!attempt.isActive()) {
      return false;
    }
    attempt.state = Attempt.State.ENDING;
    lockTable.cancelWait(attempt);
    return true;
  }

  void removeAttempt(Attempt attempt) {
    Invariants.check(attempt.state == Attempt.State.ENDING, "only a commit or abort ends attempts");
    attempt.state = Attempt.State.ENDED;
    attempts.remove(attempt);
    memory.releaseAll(attempt);
    inspector.onAttemptEnded(attempt);
    lockTable.releaseAll(attempt);
    if (attempt.isPrepared) {
      preparedGauge.add(-1);
    }
  }

  private void sendRefusal(int nodeId, AttemptId id, int requestNumber, TransactionError error) {
    refusalCounter.increment();
    sendResponse(nodeId, new Refused(id, shard, requestNumber, error));
  }

  private void sendResponse(int nodeId, ParticipantResponse response) {
    loop.send(
        nodeId, Endpoint.COORDINATOR.getAddress(response.attempt().getCoordinator()), response);
  }
}
