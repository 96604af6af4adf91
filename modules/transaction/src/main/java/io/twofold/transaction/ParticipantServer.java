package io.twofold.transaction;

import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Drainable;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MessageGroup;
import io.twofold.runtime.MessageHandler;
import io.twofold.runtime.RpcServer;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantRequest.Confirm;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantRequest.Release;
import io.twofold.transaction.deadlock.DeadlockProber;
import io.twofold.transaction.inspection.InspectionCodec;
import io.twofold.transaction.lock.LockTable;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link Participant} on {@link Endpoint#PARTICIPANT} for one term of its host.
 *
 * <p>It passes each numbered request to the {@link RequestRunner} once and repeats its reply (R6),
 * checks lock tokens (R11), limits admission and refuses the work of replaced coordinators (R5).
 */
public final class ParticipantServer<A extends Branch> implements Drainable {
  private final EventLoop loop;
  private final ShardId shard;
  private final Participant<A> participant;
  private final ShardRouter router;
  private final ParticipantStamp stamp;
  private final Dependencies dependencies;
  private final LockTable lockTable;
  private final DeadlockProber prober;
  private final BranchTable<A> branches;
  private final AdmissionCheck admission;
  private final TransitDelays transitDelays;
  private final ClockOffsets clockOffsets;
  private final RequestPreloader<A> preloader;
  private final RequestRunner<A> runner;
  private final EarlyRequests earlyRequests;
  private ParticipantRequest.Decoder decoder = new ParticipantRequest.Decoder();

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
    this.loop = loop;
    this.shard = shard;
    this.participant = participant;
    this.router = context.router();
    this.stamp = stamp;
    this.dependencies = stamp.getHostDependencies();
    this.branches = new BranchTable<>(loop, shard, hostTerm, context);
    this.prober = new DeadlockProber(loop, context.router(), branches::find);
    this.lockTable =
        new LockTable(
            loop,
            context.settings(),
            computeWaiterBudget(context),
            context.meters(),
            prober,
            participant);
    this.transitDelays = new TransitDelays();
    this.clockOffsets = new ClockOffsets(loop);
    this.preloader = new RequestPreloader<>(participant, branches, lockTable);
    this.admission = new AdmissionCheck(shard, context, participant, branches);
    this.runner =
        new RequestRunner<>(loop, shard, context, stamp, participant, branches, lockTable);
    this.earlyRequests = new EarlyRequests(loop, context.catalog(), this::onRequest);
  }

  /** Recovers the participant and then serves requests. */
  public void start() {
    RpcServer.register(
        loop,
        Endpoint.INSPECTION.getAddress(shard),
        (_, responder) ->
            responder.accept(InspectionCodec.encode(runner.inspector.inspect(branches.getAll()))));
    prober.serve(shard, lockTable::findWait);
    loop.register(
        Endpoint.PARTICIPANT.getAddress(shard),
        new MessageHandler() {
          @Override
          public void onMessage(int senderNodeId, ByteReader reader) {
            ParticipantServer.this.onMessage(senderNodeId, reader);
          }

          @Override
          public void preload(MessageGroup messages) {
            preloader.preload(messages);
          }
        });
    stamp.load(
        () ->
            participant.recover(
                () -> {
                  stamp.getHost().setDrainable(this);
                  earlyRequests.onRecovered();
                }));
  }

  @Override
  public void setDraining(boolean isDraining) {
    TransactionError error = createDrainError();
    admission.setDrainError(isDraining ? error : null);
    if (isDraining) {
      for (A branch : List.copyOf(branches.getAll())) {
        if (!branch.isPrepared) {
          branch.refuse(error);
        }
      }
    }
  }

  @Override
  public int getAttemptCount() {
    return branches.size();
  }

  @Override
  public void preemptAttempts() {
    TransactionError error = createDrainError();
    for (A branch : branches.getAll()) {
      if (branch.isActive()) {
        router.send(
            loop,
            Endpoint.COORDINATOR,
            branch.getCoordinator(),
            new ParticipantResponse.Preempt(branch.attempt(), shard, error));
      }
    }
  }

  private TransactionError createDrainError() {
    return new TransactionError(ErrorCode.LOCK_LOST, "shard " + shard + " is being split");
  }

  /** Frees the server's gauge and memory. To be called when the host's term ends. */
  public void close() {
    runner.close();
  }

  public LockTable getLockTable() {
    return lockTable;
  }

  /** Returns a view of the attempts that have not ended. */
  public Collection<A> getBranches() {
    return branches.getAll();
  }

  /** Returns an attempt that has not ended, or null. */
  public @Nullable A findBranch(AttemptRef attempt) {
    return branches.find(attempt);
  }

  /**
   * Registers an attempt that another instance prepared, or marks the known one as prepared. The
   * server inquires about it until it can call commit or abort.
   */
  public A adoptPrepared(AttemptRef attempt, List<ShardId> otherVoters) {
    A known = branches.find(attempt);
    A branch = known != null ? known : runner.addBranch(attempt);
    if (branch.isActive()) {
      branch.otherVoters = otherVoters;
      runner.markPrepared(branch);
      branches.inquireAboutAdopted(branch);
    }
    return branch;
  }

  /** Adopts an attempt during recovery, with what it takes to repeat its vote (R6). */
  public A adoptVote(
      AttemptRef attempt,
      List<ShardId> otherVoters,
      int requestNumber,
      long lockToken,
      List<byte[]> results) {
    A branch = adoptPrepared(attempt, otherVoters);
    branch.requestNumber = requestNumber;
    branch.lockToken = lockToken;
    branch.getOrCreateContent().results = results;
    branch.setState(Branch.State.VOTED);
    return branch;
  }

  /**
   * A waiter occupies its coordinator shard and usually a few other participants. All waiters
   * together may take half of the coordinators' limits, and those of a shard a quarter of its own.
   */
  private static int computeWaiterBudget(ClusterContext context) {
    ShardMap shardMap = context.getShardMap();
    long clusterBudget =
        (long) context.settings().get(TransactionSettings.MAX_RUNNING_TRANSACTIONS)
            * shardMap.getShardCount(Role.COORDINATOR)
            / 2;
    return (int)
        Math.min(
            clusterBudget / shardMap.countParticipants(),
            context.settings().get(TransactionSettings.PARTICIPANT_ATTEMPT_LIMIT) / 4);
  }

  private void onMessage(int senderNodeId, ByteReader reader) {
    int byteCount = reader.countMessageBytes();
    ParticipantRequest request = decoder.decode(reader);
    if (earlyRequests.canServe(request)) {
      onRequest(senderNodeId, request);
    } else {
      earlyRequests.hold(senderNodeId, request, byteCount);
    }
    if (byteCount > ByteBudget.SMALL_BUFFER_BYTES) {
      // Its flyweights would keep the large buffer reachable.
      decoder = new ParticipantRequest.Decoder();
    }
  }

  private void onRequest(int senderNodeId, ParticipantRequest request) {
    request.recordDependencies(dependencies);
    switch (request) {
      case Execute execute -> onExecute(senderNodeId, execute);
      case Commit commit -> onCommit(senderNodeId, commit);
      case Confirm confirm -> onConfirm(senderNodeId, confirm);
      case ParticipantRequest.CreditProbe probe -> runner.replies.answerProbe(senderNodeId, probe);
      case Release release -> runner.abort(branches.findRequested(release, release.lockToken()));
      case ParticipantRequest.Abort abort ->
          runner.abort(branches.findRequested(abort, LockToken.NONE));
    }
  }

  /** Reads the clocks and the shard's state once, however many members {@code message} has. */
  private void onExecute(int senderNodeId, Execute message) {
    int delayMs =
        message.sendTimeMs() == Execute.UNTIMED
            ? 0
            : transitDelays.measureDelayMs(message, message.sendTimeMs(), loop.readClockMs());
    long stepStartTimeMs =
        clockOffsets.convertToLoopTimeMs(senderNodeId, message.stepStartTimeMs());
    admission.checkShard(message);
    int index = 0;
    do {
      if (startsLaterWindow(index++) && message instanceof ExecuteBatch batch) {
        preloader.preloadWindow(batch);
      }
      onMember(
          senderNodeId,
          message,
          stepStartTimeMs - message.stepAgeMs,
          message.timeoutMs() - delayMs);
    } while (message.advance());
  }

  private void onMember(int senderNodeId, Execute request, long stepStartTimeMs, int remainingMs) {
    A known = branches.findRequested(request, request.lockToken());
    if (known != null && handleRepeatedRequest(known, senderNodeId, request.requestNumber())) {
      return;
    }
    TransactionError error = admission.findRefusal(known, request, remainingMs);
    if (error != null) {
      runner.refuse(
          senderNodeId,
          request,
          request.requestNumber(),
          error,
          error.equals(admission.congestionError));
    } else {
      A branch = known != null ? known : runner.addBranch(request);
      runner.execute(branch, senderNodeId, request, stepStartTimeMs, remainingMs);
    }
  }

  private void onCommit(int senderNodeId, Commit commit) {
    int index = 0;
    do {
      if (startsLaterWindow(index++)) {
        preloader.preloadWindow(commit);
      }
      A known = branches.findRequested(commit, commit.lockToken());
      runner.commit(known != null ? known : runner.addBranch(commit), senderNodeId, commit);
    } while (commit.advance());
  }

  private static boolean startsLaterWindow(int index) {
    return index > 0 && index % RequestPreloader.WINDOW_SIZE == 0;
  }

  private void onConfirm(int senderNodeId, Confirm request) {
    A branch = branches.findRequested(request, request.lockToken());
    if (branch != null && handleRepeatedRequest(branch, senderNodeId, request.requestNumber())) {
      return;
    }
    if (branch == null || !branches.hasLocks(request, branch, request.lockToken())) {
      runner.refuse(senderNodeId, request, request.requestNumber(), branches.lockLostError, false);
    } else {
      runner.confirm(branch, senderNodeId, request);
    }
  }

  /** Returns whether a request is not the attempt's next one, after repeating its reply if any. */
  private boolean handleRepeatedRequest(A branch, int senderNodeId, int requestNumber) {
    if (!branch.isActive() || branch.isBusy()) {
      return true;
    }
    if (requestNumber == branch.requestNumber) {
      runner.replies.sendReply(senderNodeId, branch);
    }
    return requestNumber <= branch.requestNumber;
  }
}
