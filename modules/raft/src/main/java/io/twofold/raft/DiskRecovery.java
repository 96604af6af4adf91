package io.twofold.raft;

import static java.util.Objects.requireNonNull;

import io.twofold.raft.RaftMessage.Freeze;
import io.twofold.raft.RaftMessage.Probe;
import io.twofold.raft.RaftMessage.ProbeReply;
import io.twofold.raft.RaftMessage.Progress;
import io.twofold.raft.ReplicaStatus.Active;
import io.twofold.raft.ReplicaStatus.AwaitingEpoch;
import io.twofold.raft.ReplicaStatus.CatchingUp;
import io.twofold.raft.ReplicaStatus.Closed;
import io.twofold.raft.ReplicaStatus.CommittingEpoch;
import io.twofold.raft.ReplicaStatus.Probing;
import io.twofold.raft.ReplicaStatus.Stopped;
import io.twofold.raft.log.LogEntry;
import io.twofold.runtime.Feature;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica whose disk may be old or empty from undoing what it promised earlier (R18).
 *
 * <p>While <em>probing</em>, the replica neither votes, campaigns nor acknowledges. Once enough
 * voters have answered (R36), it forfeits its vote in the highest term heard and takes the highest
 * log position heard as its <em>floor</em>: it then acknowledges, but votes only for logs that
 * reach the floor. It has recovered once its own log does.
 *
 * <p>A sync marker waives the probe, but proves only that this host wrote nothing newer. So each
 * probe has the voters accept a higher incarnation, and a replica whose incarnation they refuse
 * probes after all (R22).
 *
 * <p>Voters that are all outdated confirm each other. So if the answers prove nothing, all voters
 * freeze, and resume only once a restart epoch names their start (R301, R302).
 *
 * <p>A majority of empty replicas sets no floor unless the group is new: it is lost (R21).
 *
 * <p>A probe awaits no voter that an {@link Expulsion} names (R40).
 */
final class DiskRecovery {

  private static final long STALL_WARNING_DELAY_MS = 5_000;
  private static final int INCARNATIONS_PER_MS_LOG2 = 20;
  private static final long MAX_INCARNATION_STEP = 1L << 32;

  private final ReplicaState state;
  private final Runnable resetRole;
  private final ProbeAnswers answers;
  private final ResumeConditions conditions;
  private final RollbackCheck rollbackCheck;

  private final Set<Integer> contactNodeIds = new TreeSet<>();
  private ReplicaStatus status = new Probing();
  private long nonce;

  private long tickCount;
  private boolean isAwaitingRollbackCheck;

  private boolean isFirstCandidate;

  DiskRecovery(ReplicaState state, Supplier<Inheritance> inheritance, Runnable resetRole) {
    this.state = state;
    this.rollbackCheck = state.getRollbackCheck();

    this.resetRole = resetRole;
    this.answers = new ProbeAnswers(state);
    this.conditions = new ResumeConditions(state, answers, inheritance);
    state.recordIfOutdated();
    state.reportOpened(answers.findOtherVoters().isEmpty());
    if (trySalvage()) {
      setStatus(new Active(false));
    } else if (isProbeWaived()) {
      setStatus(new Active(true));
    } else {
      setStatus(new Probing());
      proposeIncarnation();
    }
  }

  /**
   * Makes the source of a salvaged group its only voter, unless its disk has lost entries since.
   */
  private boolean trySalvage() {
    Expulsion expulsion = state.expulsion;
    if (!expulsion.isSalvage() || !state.getLastPosition().reaches(expulsion.floor())) {
      return false;
    }
    if (state.getLastPosition().term() < expulsion.salvageTerm()) {
      long term = Math.max(expulsion.salvageTerm(), state.getTerm() + 1);
      state.saveVote(term, HardState.VOTE_FORFEITED);
      state.appendEntry(
          new LogEntry(
              state.log.getLastIndex() + 1,
              term,
              EntryType.CONFIGURATION,
              Configuration.of(List.of(state.nodeId)).toBytes()));
    }
    return true;
  }

  /** Only a voter's incarnation is known to all voters, who can refuse it if it is superseded. */
  private boolean isProbeWaived() {
    return state.log.isProvenIntact()
        && !state.isCheckpointLost()
        && state.isIncarnationRecovered()
        && state.isCommittedVoter()
        && state.getTermGaps().isEmpty()
        && !conditions.isSyncMarkerRefuted()
        && state.findRollbackWaitReason(answers.findOtherVoters().isEmpty()) == null;
  }

  void start() {
    if (isProbing()) {
      state.counters.probedStarts().increment();
      evaluateAnswers();
      sendProbes(false);
    } else {
      state.recordSyncMarkerLocation();
    }
  }

  ReplicaStatus getStatus() {
    return status;
  }

  boolean isProbing() {
    return status instanceof Probing || status instanceof AwaitingEpoch;
  }

  /** Returns whether the replica handles appends, snapshots and requests for votes. */
  boolean permitsFollowing() {
    return findFloor() != null;
  }

  /** Ends all but the answers to probes, until the node restarts. */
  void stop(String cause) {
    if (!(status instanceof Closed)) {
      state.logWarning(cause);
      setStatus(new Stopped(cause, isRecovered()));
    }
  }

  void close() {
    setStatus(new Closed());
  }

  private void setStatus(ReplicaStatus next) {
    status = next;
    rollbackCheck.onStatusChanged(next);
  }

  private boolean isRecovering() {
    return isProbing() || status instanceof CatchingUp || status instanceof CommittingEpoch;
  }

  private boolean isRecovered() {
    return status instanceof Active || (status instanceof Stopped stopped && stopped.wasActive());
  }

  /** Returns whether the replica may vote for a log that ends at {@code last}, its own included. */
  boolean permitsVoteFor(LogPosition last) {
    LogPosition floor = findFloor();
    return floor != null && last.reaches(floor);
  }

  private @Nullable LogPosition findFloor() {
    return switch (status) {
      case Active _ -> LogPosition.ORIGIN;
      case CatchingUp catchingUp -> catchingUp.floor();
      case CommittingEpoch committing -> committing.floor();
      case Probing _, AwaitingEpoch _, Stopped _, Closed _ -> null;
    };
  }

  /** Returns, once, whether this replica should begin the first election of a resumed group. */
  boolean takeFirstCandidacy() {
    boolean wasFirstCandidate = isFirstCandidate;
    isFirstCandidate = false;
    return wasFirstCandidate;
  }

  /** Notes the sender of a message, which may know voters that an old disk does not name. */
  void onContact(int nodeId) {
    if (isRecovering()) {
      contactNodeIds.add(nodeId);
    }
  }

  /** Follows the epochs and the start history of the node. */
  void reviewStatus() {
    boolean isRefuted =
        switch (status) {
          case Active active ->
              active.isProbeWaived()
                  ? conditions.isSyncMarkerRefuted()
                  : conditions.hasMissedEpoch();
          case CatchingUp _ -> conditions.hasMissedEpoch();
          default -> false;
        };
    if (isRefuted) {
      state.logWarning("the shard or the node has run on other disks; recovering from peers");
      resumeProbing();
    } else if (status instanceof CommittingEpoch committing && conditions.isStartNamed()) {
      resumeInEpoch(committing.floor());
    } else if (isRecovering()
        // An only voter gets no reply, and learns that its group is new from the metadata (R21).
        && (isAwaitingRollbackCheck || (state.isEmpty() && answers.findOtherVoters().isEmpty()))) {
      evaluateAnswers();
    }
  }

  void onTick() {
    reviewStatus();
    if (!isRecovering()) {
      return;
    }
    tickCount++;
    checkFloor();
    sendProbes(tickCount % state.timing.electionTicks() == 0);
    String stallReason = getStallReason();
    if (stallReason != null && tickCount == state.timing.toTicks(STALL_WARNING_DELAY_MS)) {
      state.logWarning(stallReason);
    }
  }

  /** Counts an answer only if its sender's incarnations, {@code reported}, equal the known ones. */
  void onProbeReply(int senderNodeId, ProbeReply reply, Incarnations reported) {
    if (isRecovering() && reply.nonce() == nonce && reported.equals(state.getIncarnations())) {
      answers.put(senderNodeId, reply);

      evaluateAnswers();
    }
  }

  /** Discards all answers (R37), and probes again if this node has had a later incarnation. */
  void onIncarnationsRaised(List<Integer> nodeIds) {
    answers.clear();
    if (nodeIds.contains(state.nodeId) && !(status instanceof Stopped)) {
      if (!isProbing()) {
        state.logWarning(
            "a peer knows a later start of this replica, as on a copy of its data; recovering from peers");
        state.counters.supersededStarts().increment();
      }
      resumeProbing();
    } else if (status instanceof CommittingEpoch) {
      resumeProbing();
    } else if (status instanceof AwaitingEpoch) {
      setStatus(new Probing());
    }
    sendProbes(false);
  }

  /** Handles a {@link Freeze} that was sent under the incarnations that this replica knows. */
  void onFreeze() {
    conditions.onFreeze();
    if (status instanceof Active || status instanceof CatchingUp) {
      state.logInfo("probing, because most voters cannot show that they have lost nothing");
      resumeProbing();
      sendProbes(false);
    }
  }

  /** Ends the recovery if the log has reached the floor. */
  void checkFloor() {
    if (status instanceof CatchingUp(LogPosition floor) && state.getLastPosition().reaches(floor)) {
      finish();
    }
  }

  /** Describes this replica to a peer that sent {@code peerProbe}. */
  ProbeReply createReply(Probe peerProbe) {
    boolean reportsDiscardedLog =
        !state.getLastPosition().reaches(state.getDiscardedPosition())
            && Feature.DISCARDED_LOG_POSITIONS.isEnabledAt(state.loop.getClusterVersion());
    return new ProbeReply(
        peerProbe.nonce(),
        state.getTerm(),
        state.getLastPosition(),
        state.getCommitIndex(),
        state.getVotersToProbe(),
        isRecovered() ? List.of() : answers.findNewestVoters(),
        state.isEmpty(),
        state.listVoterSets(),
        reportsDiscardedLog ? state.getDiscardedPosition() : null,
        isRecovering() && conditions.areEpochsEnabled() ? describeProgress() : null);
  }

  private Progress describeProgress() {
    if (status instanceof CatchingUp(LogPosition floor)) {
      return new Progress(floor);
    }
    return new Progress(conditions.isNewGroup() ? LogPosition.ORIGIN : null);
  }

  @Nullable String getStallReason() {
    if (isRecovering() && answers.isGroupLost()) {
      return "the shard is lost: the replicas on nodes %s are empty"
          .formatted(answers.findEmptyVoters());
    }
    return switch (status) {
      case Probing _ -> describeProbing();
      case AwaitingEpoch _, CommittingEpoch _ ->
          "waiting for the metadata shard to begin a restart epoch";
      case CatchingUp(LogPosition floor) ->
          "catching up from %s to %s before it can lead".formatted(state.getLastPosition(), floor);
      case Stopped stopped -> stopped.cause();
      case Active _, Closed _ -> null;
    };
  }

  private String describeProbing() {
    if (hasNoSource()) {
      return "unable to start: the checkpoint is lost and the shard has no other replica";
    }
    if (!answers.findSilentVoters().isEmpty()) {
      return "waiting for nodes %s to confirm that this disk has lost nothing"
          .formatted(answers.findSilentVoters());
    }
    String reason = conditions.findWaitReason(conditions.lacksProof(status));
    return reason != null ? reason : "waiting for a majority of the shard to recover";
  }

  /**
   * Proposes a number above all known ones. The random step keeps two starts from proposing the
   * same. The clock only makes it likely that the first proposal of an old disk is accepted.
   */
  private void proposeIncarnation() {
    long lowerBound =
        Math.max(
            state.getIncarnations().get(state.nodeId),
            state.loop.wallClockMs() << INCARNATIONS_PER_MS_LOG2);
    RandomGenerator random = state.loop.random();
    nonce = random.nextLong();
    long proposal = lowerBound + random.nextLong(1, MAX_INCARNATION_STEP);
    state.acceptIncarnations(Incarnations.EMPTY.raise(state.nodeId, proposal));
  }

  private void resumeProbing() {
    setStatus(new Probing());
    proposeIncarnation();

    resetRole.run();
  }

  private void sendProbes(boolean repeatAnswered) {
    if (!isRecovering()) {
      return;
    }
    Set<Integer> targets = answers.findOtherVoters();
    targets.addAll(contactNodeIds);
    for (int nodeId : targets) {
      if (repeatAnswered || !answers.hasAnswerFrom(nodeId)) {
        state.send(nodeId, new Probe(nonce));
      }
    }
  }

  private void evaluateAnswers() {
    isAwaitingRollbackCheck = false;
    if (status instanceof CommittingEpoch
        || hasNoSource()
        || !answers.areSufficient()
        || answers.isGroupLost()) {
      return;
    }
    if (status instanceof CatchingUp(LogPosition floor)) {
      reviseFloor(floor);
    } else if (tryResolveTermGaps()) {
      endProbeIfPermitted();
    }
  }

  /** A lower floor gives up entries, which needs proof or an epoch like any other loss. */
  private void reviseFloor(LogPosition floor) {
    if (!conditions.areEpochsEnabled() || !conditions.lacksProof(status)) {
      setFloor(answers.findFloor());
    } else if (!answers.findNewestPosition().reaches(floor) && !conditions.isStartNamed()) {
      resumeProbing();
    }
  }

  /** Returns false if the replica has stopped, because release 0.7.0 resumed without a commit. */
  private boolean tryResolveTermGaps() {
    TermGaps gaps = state.getTermGaps();
    List<LogPosition> positions =
        gaps.isEmpty() || gaps.lostPosition() != null
            ? null
            : rollbackCheck.listAllRecordedPositions();
    if (positions != null) {
      state.saveTermGaps(gaps.resolveGaps(positions));
    }
    LogPosition lost = state.getTermGaps().lostPosition();
    if (lost != null) {
      stop(
          "stopped: the shard resumed on older copies of its replicas, which lack the committed "
              + lost);
    }
    return lost == null;
  }

  private void endProbeIfPermitted() {
    boolean lacksProof = conditions.lacksProof(status);
    if (lacksProof) {
      rollbackCheck.onLogsCompared(answers.listLogEnds());
    }
    if (conditions.findWaitReason(lacksProof) != null) {
      keepProbing();
    } else if (conditions.isStartNamed()) {
      isFirstCandidate = answers.isFirstCandidate();
      resumeInEpoch(answers.findFloor());
    } else if (lacksProof && conditions.areEpochsEnabled()) {
      requestEpoch();
    } else {
      state.saveVote(answers.findHighestTerm(), HardState.VOTE_FORFEITED);
      setFloor(answers.findFloor());
    }
  }

  private void keepProbing() {
    isAwaitingRollbackCheck = true;
    if (status instanceof AwaitingEpoch) {
      setStatus(new Probing());
    }
  }

  /** The cut bounds the group's commits only if no voter can add one (R302). */
  private void requestEpoch() {
    List<Integer> voters = answers.listAnsweredVoters();
    List<Integer> unfrozenIds = answers.findUnfrozenVoters();
    if (!voters.contains(state.nodeId)) {
      keepProbing();
      return;
    }
    if (!unfrozenIds.isEmpty()) {
      unfrozenIds.forEach(nodeId -> state.send(nodeId, new Freeze()));
      keepProbing();
      return;
    }
    EpochCut cut =
        new EpochCut(
            state.getIncarnations().computeDigest(),
            answers.findNewestPosition(),
            answers.findHighestTerm());
    if (rollbackCheck.storesEpochs()) {
      isFirstCandidate = answers.isFirstCandidate();
      state.saveVote(cut.term(), HardState.VOTE_FORFEITED);
      setStatus(new CommittingEpoch(cut, answers.findFloor()));
    } else {
      isAwaitingRollbackCheck = true;
      setStatus(new AwaitingEpoch(cut, voters.size()));
    }
  }

  /** A term above the cut's shows that the replica has not missed the epoch. */
  private void resumeInEpoch(LogPosition floor) {
    long term = Math.max(requireNonNull(rollbackCheck.findLatestCut()).term() + 1, state.getTerm());
    if (isProbing()) {
      state.saveVote(Math.max(term, answers.findHighestTerm()), HardState.VOTE_FORFEITED);
    } else if (term > state.getTerm()) {
      state.saveVote(term, HardState.NO_VOTE);
      resetRole.run();
    }
    setFloor(floor);
  }

  private void setFloor(LogPosition floor) {
    setStatus(new CatchingUp(floor));
    checkFloor();
  }

  private void finish() {
    setStatus(new Active(false));
    answers.clear();
    contactNodeIds.clear();

    state.markRecovered();
  }

  private boolean hasNoSource() {
    return state.expulsion.isSalvage()
        || (state.isCheckpointLost() && answers.findOtherVoters().isEmpty());
  }
}
