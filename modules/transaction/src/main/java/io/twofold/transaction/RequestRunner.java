package io.twofold.transaction;

import io.micrometer.core.instrument.Counter;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.Branch.State;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantRequest.Confirm;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.lock.LockTable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state machine of a {@link Branch}: takes admitted requests through the store to a reply. */
final class RequestRunner<A extends Branch> {
  /**
   * The largest results that are sent unasked by one of several participants, and by the only one.
   */
  private static final InternalLimit MAX_INLINE_RESULT_BYTES =
      new InternalLimit("unasked_result_bytes", 256 << 10, 16);

  private static final InternalLimit MAX_INLINE_SOLE_RESULT_BYTES =
      new InternalLimit("unasked_sole_result_bytes", 2 << 20, 16);

  final BranchMemory memory;
  final CommitAcknowledger acknowledger;
  final ReplySender<A> replies;
  final ParticipantInspector inspector;
  private final EventLoop loop;
  private final Supplier<Catalog> catalog;
  private final Participant<A> participant;
  private final ParticipantStamp stamp;
  private final BranchTable<A> branches;
  private final LockTable lockTable;
  private final PreparedAttemptGauge preparedGauge;
  private final Counter refusalCounter;

  /** Views the commands of the Execute that is being handled. */
  private CommandCursor arrivingCommands = new CommandCursor();

  /** The number of the branch that {@link #arrivingCommands} belongs to, or 0. */
  private long arrivingBranchNumber;

  RequestRunner(
      EventLoop loop,
      ShardId shard,
      ClusterContext context,
      ParticipantStamp stamp,
      Participant<A> participant,
      BranchTable<A> branches,
      LockTable lockTable) {
    this.loop = loop;
    this.catalog = context.catalog();
    this.stamp = stamp;
    this.participant = participant;
    this.branches = branches;
    this.lockTable = lockTable;
    this.memory = new BranchMemory(loop, shard, context.budgets().participants());
    this.acknowledger =
        new CommitAcknowledger(
            loop, shard, context.getShardMap().getShardCount(Role.COORDINATOR), stamp.getHost());
    this.replies = new ReplySender<>(loop, shard, participant, stamp);
    this.inspector = new ParticipantInspector(loop, shard, participant, lockTable);
    this.preparedGauge = new PreparedAttemptGauge(context.meters(), shard);
    this.refusalCounter = context.meters().counter("twofold.participant.refusals");
  }

  void close() {
    preparedGauge.close();
    memory.close();
  }

  A addBranch(AttemptRef attempt) {
    A branch = participant.createBranch();
    branch.attach(this, attempt);
    branches.add(branch);
    return branch;
  }

  void markPrepared(Branch branch) {
    if (!branch.isPrepared) {
      branch.isPrepared = true;
      preparedGauge.add(1);
    }
  }

  /** {@code stepStartTimeMs} is that of {@code request}, in the loop's time. */
  void execute(A branch, int senderNodeId, Execute request, long stepStartTimeMs, int remainingMs) {
    beginRequest(branch, senderNodeId, request.requestNumber(), State.EXECUTING);
    if (memory.hasMissedShortage(branch) && !request.isCommitting()) {
      // A reader that is never idle must yield too.
      refuse(branch, branches.lockLostError);
      return;
    }
    branch.isDistributed = request.mode() != Mode.CONFIRM;
    branch.isPrepareRequested = request.mode() == Mode.PREPARE;
    branch.isPreemptible = request.isPreemptible();
    memory.recordShortageCount(branch);
    branch.isCommitting = request.isCommitting();
    loop.recordStep(request.isCommitting() && request.requestNumber() == 1);
    branch.isGroup = request.isGroup();
    branch.mayReplyInVotes =
        request instanceof ExecuteBatch
            || (branch.isPrepareRequested
                && request.requestNumber() == 1
                && Feature.COHORTS.isEnabledAt(loop.getClusterVersion()));
    branch.isWaitReported = request.isWaitReported;
    branch.catalogVersion = request.catalogVersion();
    branch.otherVoters = request.otherVoters();
    branch.startTimeMs = request.startTimeMs();
    branch.stepStartTimeMs = stepStartTimeMs;
    branch.earlierWaitMs = request.earlierWaitMs();
    branch.lockDeadlineMs = loop.nowMs() + remainingMs;
    memory.releaseResults(branch);
    branch.content = null;
    ByteSlice commands = request.commands();
    if (!memory.reserveData(branch, commands.length())) {
      return;
    }
    arrivingCommands.wrap(commands);
    arrivingBranchNumber = branch.number;
    participant.execute(branch);
    arrivingBranchNumber = 0;
    if (branch.getState() == State.EXECUTING) {
      branch.copiedCommands =
          request.areCommandsImmutable
              ? new CommandCursor().moveTo(arrivingCommands)
              : arrivingCommands.copy();
    }
    if (commands.length() > ByteBudget.SMALL_BUFFER_BYTES) {
      arrivingCommands = new CommandCursor();
    }
  }

  CommandCursor getArrivingCommands(Branch branch) {
    Invariants.check(branch.number == arrivingBranchNumber, "only an execution has commands");
    return arrivingCommands;
  }

  void preclaimLaterKeys(Branch branch, int maxCount) {
    if (branch.getState() == State.EXECUTING) {
      CommandCursor later = new CommandCursor().moveTo(branch.getCommands());
      for (int count = 0; count < maxCount && later.advance().hasCommand(); count++) {
        participant.preclaimLock(cast(branch), later.bytes());
      }
    }
  }

  void onExecuted(Branch branch, @Nullable TransactionError rejection) {
    if (branch.getState() != State.EXECUTING) {
      return;
    }
    Invariants.check(!branch.isWaiting(), "an execution ends with all of its locks granted");
    // A prepare record lists every hold, so none may be revoked from here on.
    lockTable.endPreclaims(branch);
    branch.copiedCommands = null;
    boolean isComplete = rejection == null && !branch.hasDiscardedResults();
    if (rejection != null || branch.content != null) {
      settleResults(branch, rejection, isComplete);
    }
    if (!branch.isDistributed) {
      branch.setState(State.CONFIRMING_EXECUTION);
      if (!branch.isCommitting) {
        replies.sendConfirming(branch);
      }
      participant.confirm(cast(branch));
    } else if (branch.isPrepareRequested && isComplete) {
      branch.setState(State.PREPARING);
      markPrepared(branch);
      participant.prepare(cast(branch));
    } else {
      finishExecute(branch, State.EXECUTED, true);
    }
  }

  /** Decides whether the results are sent, deferred or dropped. */
  private void settleResults(
      Branch branch, @Nullable TransactionError rejection, boolean isComplete) {
    ReplyContent content = branch.getOrCreateContent();
    content.rejection = rejection;
    int maxInlineBytes =
        loop.getLimit(
            branch.isDistributed ? MAX_INLINE_RESULT_BYTES : MAX_INLINE_SOLE_RESULT_BYTES);
    if (branch.hasDiscardedResults() || content.resultBytes > maxInlineBytes) {
      content.deferredBytes = content.resultBytes;
    }
    if (!isComplete) {
      memory.releaseResults(branch);
    }
  }

  void onPrepared(Branch branch, boolean needsConfirmation) {
    if (branch.getState() == State.PREPARING) {
      finishExecute(branch, State.VOTED, needsConfirmation);
    }
  }

  /** A member's vote is encoded now, so that its durability needs no visit of the branch. */
  void onPrepareLogged(Branch branch, boolean needsConfirmation) {
    if (branch.getState() != State.PREPARING) {
      return;
    }
    branch.needsConfirmation = needsConfirmation;
    if (replies.tryCollectLoggedVote(cast(branch))) {
      branch.setState(State.VOTE_LOGGED);
    } else {
      stamp.awaitDurability(() -> onPrepared(branch, needsConfirmation));
    }
  }

  private void finishExecute(Branch branch, State replyState, boolean needsConfirmation) {
    branch.needsConfirmation = needsConfirmation;
    if (!stamp.canBeStale() || !mayEnterFeed(branch)) {
      replyToExecute(branch, replyState);
      return;
    }
    branch.setState(State.CONFIRMING_STAMP);
    stamp.confirmValue(
        () -> {
          if (branch.getState() == State.CONFIRMING_STAMP) {
            replyToExecute(branch, replyState);
          }
        });
  }

  private boolean mayEnterFeed(Branch branch) {
    Catalog current = catalog.get();
    return current.hasFeed() || current.version() > branch.catalogVersion;
  }

  private void replyToExecute(Branch branch, State replyState) {
    memory.scheduleExpiry(branch);
    reply(branch, replyState);
  }

  void confirm(A branch, int senderNodeId, Confirm request) {
    State state = request.fetchesResults() ? State.FETCHING : State.CONFIRMING;
    beginRequest(branch, senderNodeId, request.requestNumber(), state);
    branch.confirmsWithBatch = request.accompaniesBatch();
    participant.confirm(branch);
  }

  void onConfirmed(Branch branch) {
    switch (branch.getState()) {
      case CONFIRMING_EXECUTION -> finishExecute(branch, State.EXECUTED, false);
      case CONFIRMING -> reply(branch, State.CONFIRMED);
      case FETCHING -> {
        if (branch.getOrCreateContent().getDeferredResults() == null) {
          refuse(branch, memory.exhaustionError);
        } else {
          reply(branch, State.FETCHED);
        }
      }
      default -> {}
    }
  }

  private void beginRequest(A branch, int senderNodeId, int requestNumber, State state) {
    Invariants.check(
        branch.isActive() && !branch.isBusy() && requestNumber > branch.requestNumber,
        "an active attempt runs each request once, in order");
    branch.requestNumber = requestNumber;
    branch.coordinatorNodeId = senderNodeId;
    branch.setState(state);
  }

  private void reply(Branch branch, State replyState) {
    branch.setState(replyState);
    replies.sendReply(branch.coordinatorNodeId, cast(branch));
  }

  /** Refuses a request that was not admitted, and so changes no state. */
  void refuse(
      int nodeId,
      AttemptRef attempt,
      int requestNumber,
      TransactionError error,
      boolean isCongested) {
    refusalCounter.increment();
    replies.sendRefusal(nodeId, attempt, requestNumber, error, isCongested);
  }

  void refuse(Branch branch, TransactionError error) {
    if (!branch.isActive()) {
      return;
    }
    refusalCounter.increment();
    if (branch.isBusy()) {
      branch.getOrCreateContent().refusal = branch.isGroup ? addMemberIndex(branch, error) : error;
      reply(branch, State.REFUSED);
    }
    if (!branch.isPrepared) {
      abort(cast(branch));
    }
  }

  /**
   * Names the command that is refused, if any, so that the group can continue without it (R104).
   */
  private TransactionError addMemberIndex(Branch branch, TransactionError error) {
    CommandCursor commands =
        branch.number == arrivingBranchNumber ? arrivingCommands : branch.copiedCommands;
    return branch.getState() == State.EXECUTING && commands != null && commands.hasCommand()
        ? new TransactionError(error.code(), error.message(), commands.operationIndex())
        : error;
  }

  void commit(A branch, int senderNodeId, Commit request) {
    if (!beginEnding(branch)) {
      return;
    }
    branch.coordinatorNodeId = senderNodeId;
    branch.deliveryNumber = request.deliveryNumber();
    stamp.raise(request.stamp());
    if (request.stamp() != 0 && stamp.canBeStale()) {
      ByteSlice voteToken = new ByteSlice().wrap(request.voteToken().toByteArray());
      stamp.awaitDurability(() -> participant.commit(branch, voteToken));
    } else {
      participant.commit(branch, request.voteToken());
    }
  }

  void abort(@Nullable A branch) {
    if (branch != null && beginEnding(branch)) {
      participant.abort(branch);
    }
  }

  private boolean beginEnding(Branch branch) {
    if (!branch.isActive()) {
      return false;
    }
    branch.setState(State.ENDING);
    lockTable.cancelWait(branch);
    return true;
  }

  void onEnded(Branch branch) {
    Invariants.check(branch.getState() == State.ENDING, "only a commit or abort ends attempts");
    branch.setState(State.ENDED);
    branches.remove(branch);
    memory.releaseAll(branch);
    inspector.onBranchEnded(branch);
    lockTable.releaseAll(branch);
    if (branch.isPrepared) {
      preparedGauge.add(-1);
    }
  }

  @SuppressWarnings("unchecked") // Only addBranch attaches a branch to this runner.
  private A cast(Branch branch) {
    return (A) branch;
  }
}
