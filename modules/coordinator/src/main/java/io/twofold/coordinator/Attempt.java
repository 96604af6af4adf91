package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.ShardRouter.Availability;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.Command;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Phase one: one execution of a transaction on its participants, in one or more steps.
 *
 * <p>A step goes to all of its participants in parallel. Once all have answered, every participant
 * that the attempt has read from confirms its locks (R12, R13), and only then does the step end.
 */
final class Attempt {
  /** Learns how a step or the attempt ended. */
  interface Listener {
    /** Returns whether the attempt loses its locks once it keeps a writer waiting. */
    default boolean isPreemptible() {
      return false;
    }

    /** A participant is asked to prepare. This is called once for each such participant. */
    void onPreparing();

    /** All operations ran and are confirmed. After the last step, all writes are prepared. */
    void onStepSucceeded(List<ShardResult> results);

    /** An operation's condition failed, and that is confirmed. */
    void onRejected(TransactionError error);

    /** The attempt cannot continue, for a cause that a retry may not meet. */
    void onRefused(TransactionError error);
  }

  private enum Phase {
    IDLE,
    /** The step takes no lock until each shard that it needs has a leader. */
    AWAITING_LEADERS,
    EXECUTING,
    CONFIRMING,
    /** A commit record is proposed or the locks are released, and no event changes that (R2). */
    ENDED
  }

  /** The attempt's state on one participant. */
  private static final class Branch {
    final ShardId participant;
    byte[] lockToken = ParticipantRequest.NO_TOKEN;
    byte[] voteToken = ParticipantRequest.NO_TOKEN;
    boolean hasWritten;
    boolean hasRead;
    List<Command> commands = List.of();
    List<byte[]> results = List.of();
    boolean hasWithheldResults;

    Branch(ShardId participant) {
      this.participant = participant;
    }
  }

  final AttemptId id;
  final long createdAtMs;
  private final long startTimeMs;
  private final EventLoop loop;
  private final ParticipantLinks links;
  private final ByteBudget.Account resultMemory;
  private final Listener listener;
  private final List<Branch> branches = new ArrayList<>(4);

  private Phase phase = Phase.IDLE;
  private Work work = Work.NONE;
  private boolean isLastStep;
  private long deadlineMs;
  private long catalogVersion;
  private int requestNumber;
  private @Nullable Round round;
  private boolean isStepConfirmed;

  /**
   * The size of the results that the step has received. If less is reserved, they were discarded.
   */
  private long resultBytes;

  private long reservedResultBytes;

  /** The size of the further results that participants hold until they are fetched. */
  private long withheldBytes;

  private @Nullable TransactionError rejection;

  Attempt(
      AttemptId id,
      long startTimeMs,
      EventLoop loop,
      ParticipantLinks links,
      ByteBudget.Account resultMemory,
      Listener listener) {
    this.id = id;
    this.createdAtMs = loop.nowMs();
    this.startTimeMs = startTimeMs;
    this.loop = loop;
    this.links = links;
    this.resultMemory = resultMemory;
    this.listener = listener;
  }

  /** Runs a step. The last step also prepares every participant that the attempt has written to. */
  void runStep(Work work, boolean isLastStep, long deadlineMs) {
    Invariants.check(phase == Phase.IDLE, "an attempt runs one step at a time");
    releaseResults();
    this.work = work;
    this.isLastStep = isLastStep;
    this.deadlineMs = deadlineMs;
    this.catalogVersion = Math.max(catalogVersion, work.catalogVersion());
    phase = Phase.AWAITING_LEADERS;
    executeIfLeadersAreKnown();
  }

  void onResponse(ParticipantResponse response) {
    switch (response) {
      case ParticipantResponse.Executed executed -> {
        int index = markAnswered(executed.participant(), executed.requestNumber());
        if (index != Round.NOT_AWAITED) {
          onExecuted(branches.get(index), executed);
          advanceIfAnswered();
        }
      }
      case ParticipantResponse.Confirmed confirmed -> {
        int index = markAnswered(confirmed.participant(), confirmed.requestNumber());
        if (index != Round.NOT_AWAITED) {
          if (branches.get(index).hasWithheldResults) {
            branches.get(index).results = confirmed.results();
          }
          advanceIfAnswered();
        }
      }
      case ParticipantResponse.Refused refused -> {
        if (markAnswered(refused.participant(), refused.requestNumber()) != Round.NOT_AWAITED) {
          listener.onRefused(refused.error());
        }
      }
      case ParticipantResponse.Wound wound -> {
        if (phase != Phase.ENDED) {
          listener.onRefused(new TransactionError(ErrorCode.DEADLOCK, wound.message()));
        }
      }
      // The inquirer asks again until the attempt has ended.
      case ParticipantResponse.Inquire _, ParticipantResponse.Committed _ -> {}
    }
  }

  void onTick() {
    if (phase == Phase.AWAITING_LEADERS) {
      executeIfLeadersAreKnown();
    } else if (round != null) {
      checkRound(round);
    }
  }

  /** Returns the names of the shards that have not answered the running step. */
  List<String> listAwaitedShards() {
    return round == null ? List.of() : round.listAwaited().stream().map(ShardId::toString).toList();
  }

  /** Ends the attempt with the intention to commit, and returns the record to log. */
  CommitRecord endForCommit() {
    Invariants.check(
        phase == Phase.IDLE && isLastStep && rejection == null,
        "only a fully voted attempt commits");
    phase = Phase.ENDED;
    List<CommitRecord.Vote> votes = new ArrayList<>(branches.size());
    for (Branch branch : branches) {
      if (branch.voteToken.length > 0) {
        votes.add(new CommitRecord.Vote(branch.participant, branch.voteToken));
      }
    }
    return new CommitRecord(id, votes);
  }

  /** Releases the locks of the participants that a durable commit record does not list. */
  void releaseNonVoters() {
    for (Branch branch : branches) {
      if (branch.voteToken.length == 0) {
        links.send(branch.participant, new ParticipantRequest.Abort(id));
      }
    }
  }

  /** Returns the memory of the latest step's results to the node's budget. */
  void releaseResults() {
    resultMemory.release(reservedResultBytes);
    reservedResultBytes = 0;
    resultBytes = 0;
    withheldBytes = 0;
  }

  /** Ends the attempt without effect, unless it has ended already. */
  void abort() {
    if (phase != Phase.ENDED) {
      phase = Phase.ENDED;
      round = null;
      for (Branch branch : branches) {
        links.send(branch.participant, new ParticipantRequest.Abort(id));
      }
    }
  }

  private void executeIfLeadersAreKnown() {
    boolean allAvailable = true;
    for (Work.Part part : work.parts()) {
      Availability availability = links.getAvailability(part.shard());
      if (availability != Availability.AVAILABLE) {
        if (availability == Availability.UNAVAILABLE || loop.nowMs() >= deadlineMs) {
          refuseAsUnavailable(part.shard());
          return;
        }
        allAvailable = false;
      }
    }
    if (allAvailable) {
      execute();
    }
  }

  private void execute() {
    for (Work.Part part : work.parts()) {
      Branch branch = findBranch(part.shard());
      if (branch == null) {
        branch = new Branch(part.shard());
        branches.add(branch);
      }
      branch.commands = part.commands();
      branch.hasWritten |= part.writes();
    }
    isStepConfirmed = false;
    startRound(Phase.EXECUTING);
  }

  private void startRound(Phase roundPhase) {
    phase = roundPhase;
    requestNumber++;
    round = new Round(links, branches.size());
    for (int index = 0; index < branches.size(); index++) {
      Branch branch = branches.get(index);
      boolean takesPart =
          phase == Phase.CONFIRMING
              ? branch.hasRead || branch.hasWithheldResults
              : !branch.commands.isEmpty() || getMode(branch) == Mode.PREPARE;
      if (takesPart) {
        if (phase == Phase.EXECUTING && getMode(branch) == Mode.PREPARE) {
          listener.onPreparing();
        }
        round.send(index, branch.participant, createRequest(index));
      }
    }
    advanceIfAnswered();
  }

  private ParticipantRequest createRequest(int branchIndex) {
    Branch branch = branches.get(branchIndex);
    if (phase == Phase.CONFIRMING) {
      return new ParticipantRequest.Confirm(
          id, requestNumber, branch.lockToken, branch.hasWithheldResults && rejection == null);
    }
    int timeoutMs = (int) Math.max(1, deadlineMs - loop.nowMs());
    return new ParticipantRequest.Execute(
        id,
        requestNumber,
        branch.lockToken,
        getMode(branch),
        startTimeMs,
        catalogVersion,
        timeoutMs,
        branch.commands,
        listener.isPreemptible());
  }

  private Mode getMode(Branch branch) {
    if (isLastStep && branch.hasWritten) {
      return Mode.PREPARE;
    }
    return branches.size() == 1 ? Mode.CONFIRM : Mode.LOCK;
  }

  private void onExecuted(Branch branch, ParticipantResponse.Executed executed) {
    branch.lockToken = executed.lockToken();
    branch.voteToken = executed.voteToken();
    receiveResults(branch, executed);
    Mode mode = getMode(branch);
    TransactionError error = executed.rejection();
    boolean hasVoted = mode == Mode.PREPARE && error == null;
    // A prepare makes earlier reads durable. Any other read is confirmed again in each later step.
    branch.hasRead =
        executed.needsConfirmation()
            || (!hasVoted && (branch.hasRead || mode == Mode.CONFIRM || error != null));
    isStepConfirmed = mode == Mode.CONFIRM && !executed.needsConfirmation();
    if (error != null
        && (rejection == null || error.operationIndex() < rejection.operationIndex())) {
      rejection = error;
    }
  }

  private void receiveResults(Branch branch, ParticipantResponse.Executed executed) {
    long byteCount = 0;
    for (byte[] result : executed.results()) {
      byteCount += result.length;
    }
    branch.results = reserveResults(byteCount) ? executed.results() : List.of();
    branch.hasWithheldResults = executed.withheldBytes() > 0;
    withheldBytes += executed.withheldBytes();
  }

  /**
   * Counts further results, and returns whether all of the step's results fit the node's budget.
   */
  private boolean reserveResults(long byteCount) {
    boolean isReserved =
        reservedResultBytes == resultBytes
            && resultMemory.tryReserve(
                byteCount, ByteBudget.Priority.ofSize(resultBytes + byteCount));
    resultBytes += byteCount;
    reservedResultBytes += isReserved ? byteCount : 0;
    return isReserved;
  }

  private void advanceIfAnswered() {
    if (!requireNonNull(round).isAnswered()) {
      return;
    }
    if (phase == Phase.CONFIRMING) {
      finishStep();
      return;
    }
    if (rejection == null && resultBytes + withheldBytes > Limits.MAX_RESULT_BYTES) {
      rejection =
          new TransactionError(
              ErrorCode.TOO_LARGE, "results exceed " + Limits.MAX_RESULT_BYTES + " bytes");
    }
    if (rejection == null && !reserveResults(withheldBytes)) {
      listener.onRefused(
          new TransactionError(
              ErrorCode.OVERLOADED, "unsent results fill buffer_budget on the coordinator node"));
    } else if (withheldBytes > 0 || (!isStepConfirmed && hasReadAnywhere())) {
      startRound(Phase.CONFIRMING);
    } else {
      finishStep();
    }
  }

  private boolean hasReadAnywhere() {
    for (Branch branch : branches) {
      if (branch.hasRead) {
        return true;
      }
    }
    return false;
  }

  private void finishStep() {
    phase = Phase.IDLE;
    round = null;
    List<ShardResult> results = takeResults();
    work = Work.NONE;
    if (rejection != null) {
      listener.onRejected(rejection);
    } else {
      listener.onStepSucceeded(results);
    }
  }

  private List<ShardResult> takeResults() {
    List<ShardResult> results = new ArrayList<>();
    for (Branch branch : branches) {
      for (int i = 0; i < branch.results.size(); i++) {
        if (branch.results.get(i).length > 0) {
          results.add(
              new ShardResult(branch.commands.get(i).operationIndex(), branch.results.get(i)));
        }
      }
      branch.commands = List.of();
      branch.results = List.of();
      branch.hasWithheldResults = false;
    }
    return results;
  }

  private void checkRound(Round openRound) {
    for (ShardId participant : openRound.listAwaited()) {
      if (links.getAvailability(participant) == Availability.UNAVAILABLE) {
        refuseAsUnavailable(participant);
        return;
      }
      // The participant's own timeout comes first, because its refusal can name the key.
      if (loop.nowMs() >= deadlineMs + 4L * Coordinator.TICK_MS) {
        listener.onRefused(
            new TransactionError(
                ErrorCode.UNAVAILABLE,
                "shard " + participant + " did not answer within the timeout"));
        return;
      }
    }
    openRound.resendIfDue(this::createRequest);
  }

  private void refuseAsUnavailable(ShardId shard) {
    listener.onRefused(
        new TransactionError(ErrorCode.UNAVAILABLE, "shard " + shard + " has no reachable leader"));
  }

  private int markAnswered(ShardId participant, int answeredRequestNumber) {
    return round == null || answeredRequestNumber != requestNumber
        ? Round.NOT_AWAITED
        : round.markAnswered(participant);
  }

  private @Nullable Branch findBranch(ShardId participant) {
    for (int i = 0; i < branches.size(); i++) {
      if (branches.get(i).participant.equals(participant)) {
        return branches.get(i);
      }
    }
    return null;
  }
}
