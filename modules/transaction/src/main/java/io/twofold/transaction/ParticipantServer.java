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
import io.twofold.runtime.InternalLimit;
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
public final class ParticipantServer<A extends Branch> {
  /**
   * The largest results that are sent unasked by one of several participants, and by the only one.
   */
  private static final InternalLimit MAX_UNASKED_RESULT_BYTES =
      new InternalLimit("unasked_result_bytes", 256 << 10, 16);

  private static final InternalLimit MAX_UNASKED_SOLE_RESULT_BYTES =
      new InternalLimit("unasked_sole_result_bytes", 2 << 20, 16);

  final BranchMemory memory;

  private final EventLoop loop;
  private final ShardId shard;

  private final ClusterContext context;
  private final Participant<A> participant;
  private final ParticipantStamp stamp;
  private final LockTable lockTable;
  private final ParticipantInspector inspector;
  private final int maxAttemptCount;
  private final BranchTable<A> branches;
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
    this.branches = new BranchTable<>(loop, shard, hostTerm, context);
    this.memory = new BranchMemory(loop, shard, context.budgets().participants());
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
            responder.accept(InspectionCodec.encode(inspector.inspect(branches.getAll()))));
    EarlyRequests earlyRequests =
        new EarlyRequests(loop, () -> context.catalog().get().version(), this::onRequest);
    MessageHandler handler =
        new GroupingHandler<>(
            loop,
            ParticipantRequest::decode,
            new RequestPreloader<>(branches, participant)::preload,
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
  public Collection<A> getBranches() {
    return branches.getAll();
  }

  /** Returns an attempt that has not ended, or null. */
  public @Nullable A findBranch(AttemptId id) {
    return branches.find(id);
  }

  /**
   * Registers an attempt that another instance prepared, or marks the known one as prepared. The
   * server inquires about it until it can call commit or abort.
   *
   * @param vote the reply that a repeated prepare gets (R6), or null if it is to be refused
   */
  public A adoptPrepared(AttemptId id, @Nullable Executed vote) {
    A branch = branches.find(id);
    if (branch == null) {
      branch = addBranch(id);
      if (vote != null) {
        branch.requestNumber = vote.requestNumber();
        branch.lockToken = vote.lockToken();
        branch.reply = vote.withStamp(stamp.getValue());
      }
    }
    if (branch.isActive()) {
      markPrepared(branch);
      branches.inquireAboutAdopted(branch);
    }
    return branch;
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
    branches.observeRequest(request.attempt());
    switch (request) {
      case Execute execute -> onExecute(senderNodeId, execute);
      case Confirm confirm -> onConfirm(senderNodeId, confirm);
      case Commit commit -> onCommit(senderNodeId, commit);
      case ParticipantRequest.Release release ->
          abortBranch(branches.find(release.attempt(), release.lockToken()));
      case Abort abort -> abortBranch(branches.find(abort.attempt()));
    }
  }

  private void onExecute(int senderNodeId, Execute request) {
    AttemptId id = request.attempt();
    A known = branches.find(id, request.lockToken());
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
    A branch = known != null ? known : addBranch(id);
    branch.isDistributed = request.mode() != ParticipantRequest.Mode.CONFIRM;
    branch.isPreemptible = request.isPreemptible();
    branch.catalogVersion = request.catalogVersion();
    branch.startTimeMs = request.startTimeMs();
    branch.lockDeadlineMs = loop.nowMs() + request.timeoutMs();
    beginRequest(branch, senderNodeId, request.requestNumber());
    memory.releaseResults(branch);
    if (memory.reserveData(branch, Command.countBytes(request.commands()))) {
      participant.execute(
          branch, request.commands(), execution -> onExecuted(branch, request.mode(), execution));
    }
  }

  private void onExecuted(A branch, ParticipantRequest.Mode mode, Participant.Execution execution) {
    if (!branch.isActive()) {
      return;
    }
    Invariants.check(!branch.isWaiting(), "an execution ends with all of its locks granted");
    if (mode == ParticipantRequest.Mode.CONFIRM) {
      participant.confirm(
          branch, () -> replyExecuted(branch, execution, ParticipantResponse.NO_VOTE, false));
    } else if (mode == ParticipantRequest.Mode.PREPARE
        && execution.rejection() == null
        && !branch.hasDiscardedResults()) {
      markPrepared(branch);
      participant.prepare(
          branch,
          execution.results(),
          vote -> replyExecuted(branch, execution, vote.token(), vote.needsConfirmation()));
    } else {
      replyExecuted(branch, execution, ParticipantResponse.NO_VOTE, true);
    }
  }

  private void onConfirm(int senderNodeId, Confirm request) {
    AttemptId id = request.attempt();
    A branch = branches.find(id, request.lockToken());
    if (branch != null && handleRepeatedRequest(branch, senderNodeId, request.requestNumber())) {
      return;
    }
    TransactionError error = checkLocks(id, branch, request.lockToken());
    if (branch == null || error != null) {
      sendRefusal(
          senderNodeId,
          id,
          request.requestNumber(),
          error != null ? error : branches.createLockLostError());
      return;
    }
    beginRequest(branch, senderNodeId, request.requestNumber());
    List<byte[]> results = request.fetchesResults() ? branch.withheldResults : List.of();
    if (results == null) {
      branch.refuse(memory.createError());
      return;
    }
    participant.confirm(
        branch,
        () -> finishRequest(branch, new Confirmed(id, shard, request.requestNumber(), results)));
  }

  private void onCommit(int senderNodeId, Commit request) {
    AttemptId id = request.attempt();
    A known = branches.find(id, participant.guessLockToken(request.voteToken()));
    A branch = known != null ? known : addBranch(id);
    if (!beginEnding(branch)) {
      return;
    }
    Runnable onDurable = acknowledger.createTask(senderNodeId, request);
    if (request.stamp() == 0) {
      participant.commit(branch, request.voteToken(), onDurable);
    } else {
      stamp.raise(
          request.stamp(), () -> participant.commit(branch, request.voteToken(), onDurable));
    }
  }

  private void abortBranch(@Nullable A branch) {
    if (branch != null && beginEnding(branch)) {
      participant.abort(branch);
    }
  }

  /** Returns whether a request is not the attempt's next one, after repeating its reply if any. */
  private boolean handleRepeatedRequest(A branch, int senderNodeId, int requestNumber) {
    if (!branch.isActive() || branch.isBusy) {
      return true;
    }
    if (requestNumber == branch.requestNumber && branch.reply != null) {
      sendResponse(senderNodeId, branch.reply);
    }
    return requestNumber <= branch.requestNumber;
  }

  /** Returns an error unless the attempt has the locks that its coordinator relies on (R5, R11). */
  private @Nullable TransactionError checkLocks(AttemptId id, @Nullable A branch, long token) {
    boolean isTokenValid = token == (branch == null ? LockToken.NONE : branch.lockToken);
    return isTokenValid && !branches.isFenced(id) ? null : branches.createLockLostError();
  }

  private @Nullable TransactionError checkAdmission(@Nullable A branch, Execute request) {
    if (branch != null && branch.isPrepared) {
      return new TransactionError(
          ErrorCode.LOCK_LOST, "the transaction is already prepared on shard " + shard);
    }
    int attemptLimit = request.isPreemptible() ? maxAttemptCount / 2 : maxAttemptCount;
    if (branch == null && branches.size() >= attemptLimit) {
      return new TransactionError(
          ErrorCode.OVERLOADED,
          "shard " + shard + " has " + branches.size() + " open transactions");
    }
    if (request.mode() == ParticipantRequest.Mode.PREPARE && participant.isCongested()) {
      return new TransactionError(
          ErrorCode.OVERLOADED, "the log or storage of shard " + shard + " is congested");
    }
    TransactionError spaceError = checkDiskSpace(shard, request);
    return spaceError != null
        ? spaceError
        : checkDiskSpace(request.attempt().getCoordinator(), request);
  }

  /** The coordinator cannot check its own shard, because it does not interpret commands. */
  private @Nullable TransactionError checkDiskSpace(ShardId writtenShard, Execute request) {
    if (!context.router().isFull(writtenShard)
        || request.commands().stream().noneMatch(participant::addsData)) {
      return null;
    }
    return new TransactionError(
        ErrorCode.OVERLOADED,
        "the disks of shard " + writtenShard + " are full: delete or drop data, or add space");
  }

  private A addBranch(AttemptId id) {
    A branch = participant.createBranch();
    branch.attach(this, id);
    branch.arrivalTimeMs = loop.nowMs();

    branches.add(branch);
    return branch;
  }

  private void markPrepared(A branch) {
    if (!branch.isPrepared) {
      branch.isPrepared = true;
      preparedGauge.add(1);
    }
  }

  private void beginRequest(A branch, int senderNodeId, int requestNumber) {
    Invariants.check(
        branch.isActive() && !branch.isBusy && requestNumber > branch.requestNumber,
        "an active attempt runs each request once, in order");
    if (branch.requestNumber >= 0) {
      branches.postponeInquiry(branch);
    }
    branch.requestNumber = requestNumber;
    branch.coordinatorNodeId = senderNodeId;
    branch.isBusy = true;
    branch.reply = null;
  }

  private void replyExecuted(
      A branch, Participant.Execution execution, byte[] voteToken, boolean needsConfirmation) {
    int maxUnaskedBytes =
        loop.getLimit(
            branch.isDistributed ? MAX_UNASKED_RESULT_BYTES : MAX_UNASKED_SOLE_RESULT_BYTES);
    boolean isWithheld = branch.hasDiscardedResults() || branch.resultBytes > maxUnaskedBytes;
    long withheldBytes = isWithheld ? branch.resultBytes : 0;
    if (branch.hasDiscardedResults() || execution.rejection() != null) {
      memory.releaseResults(branch);
    } else if (isWithheld) {
      branch.withheldResults = execution.results();
    }
    memory.scheduleExpiry(branch);
    Invariants.check(
        voteToken.length == 0 || (branch.isPrepared && execution.rejection() == null),
        "only a prepared attempt without a rejection votes");
    Executed reply =
        new Executed(
            branch.getId(),
            shard,
            branch.requestNumber,
            branch.lockToken,
            voteToken,
            needsConfirmation,
            isWithheld ? List.of() : execution.results(),
            execution.rejection(),
            withheldBytes,
            stamp.getValue());
    if (stamp.canBeStale() && mayEnterFeed(branch)) {
      stamp.confirmValue(
          () -> {
            if (branch.requestNumber == reply.requestNumber()) {
              finishRequest(branch, reply);
            }
          });
    } else {
      finishRequest(branch, reply);
    }
  }

  private boolean mayEnterFeed(A branch) {
    Catalog catalog = context.catalog().get();
    return catalog.hasFeed() || catalog.version() > branch.catalogVersion;
  }

  private void finishRequest(Branch branch, ParticipantResponse reply) {
    if (branch.isActive() && branch.isBusy) {
      branch.isBusy = false;
      branch.reply = reply;
      sendResponse(branch.coordinatorNodeId, reply);
    }
  }

  void refuseRequest(Branch branch, TransactionError error) {
    if (branch.isActive()) {
      refusalCounter.increment();
      finishRequest(branch, new Refused(branch.getId(), shard, branch.requestNumber, error));
      if (!branch.isPrepared) {
        abortBranch(branches.find(branch.getId()));
      }
    }
  }

  private boolean beginEnding(A branch) {
    if (!branch.isActive()) {
      return false;
    }
    branch.state = Branch.State.ENDING;
    lockTable.cancelWait(branch);
    return true;
  }

  void removeBranch(Branch branch) {
    Invariants.check(branch.state == Branch.State.ENDING, "only a commit or abort ends attempts");
    branch.state = Branch.State.ENDED;
    branches.remove(branch);
    memory.releaseAll(branch);
    inspector.onBranchEnded(branch);
    lockTable.releaseAll(branch);
    if (branch.isPrepared) {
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
