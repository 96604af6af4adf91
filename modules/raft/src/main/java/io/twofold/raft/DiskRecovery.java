package io.twofold.raft;

import io.twofold.raft.RaftMessage.Probe;
import io.twofold.raft.RaftMessage.ProbeReply;
import io.twofold.raft.log.LogEntry;
import io.twofold.runtime.Feature;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
 * <p>Voters that are all outdated confirm each other, so a probe also awaits the {@link
 * RollbackCheck}.
 *
 * <p>A majority of empty replicas sets no floor unless the group is new: it is lost (R21).
 *
 * <p>A probe awaits no voter that an {@link Expulsion} names (R40).
 */
final class DiskRecovery {

  private static final long STALL_WARNING_DELAY_MS = 5_000;
  private static final int INCARNATIONS_PER_MS_LOG2 = 20;
  private static final long MAX_INCARNATION_STEP = 1L << 32;

  private enum Phase {
    PROBING,
    BELOW_FLOOR,
    RECOVERED
  }

  private final ReplicaState state;
  private final Runnable resetRole;
  private final ProbeAnswers answers;
  private final Map<Integer, Long> answerTicksByNodeId = new TreeMap<>();
  private final Set<Integer> contactNodeIds = new TreeSet<>();
  private Phase phase;
  private long nonce;
  private LogPosition floor = LogPosition.ORIGIN;
  private long tickCount;
  private boolean isAwaitingRollbackCheck;

  DiskRecovery(ReplicaState state, Runnable resetRole) {
    this.state = state;
    this.resetRole = resetRole;
    this.answers = new ProbeAnswers(state);
    state.recordIfOutdated();
    state.reportOpened(answers.findOtherVoters().isEmpty());
    this.phase = trySalvage() || isProbeWaived() ? Phase.RECOVERED : Phase.PROBING;
    if (isProbing()) {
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
        && findRollbackWaitReason() == null;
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

  boolean isProbing() {
    return phase == Phase.PROBING;
  }

  /** Returns whether the replica may vote for a log that ends at {@code last}, its own included. */
  boolean permitsVoteFor(LogPosition last) {
    return !isProbing() && last.reaches(floor);
  }

  /** Notes the sender of a message, which may know voters that an old disk does not name. */
  void onContact(int nodeId) {
    if (phase != Phase.RECOVERED) {
      contactNodeIds.add(nodeId);
    }
  }

  void onTick() {
    if (phase == Phase.RECOVERED) {
      return;
    }
    tickCount++;
    // An only voter gets no reply, and learns that its group is new from the metadata (R21).
    if (isAwaitingRollbackCheck || (state.isEmpty() && answers.findOtherVoters().isEmpty())) {
      evaluateAnswers();
    }
    checkFloor();
    sendProbes(tickCount % state.timing.electionTicks() == 0);
    String stallReason = getStallReason();
    if (stallReason != null && tickCount == state.timing.toTicks(STALL_WARNING_DELAY_MS)) {
      state.logWarning(stallReason);
    }
  }

  /** Counts an answer only if its sender's incarnations, {@code reported}, equal the known ones. */
  void onProbeReply(int senderNodeId, ProbeReply reply, Incarnations reported) {
    if (phase != Phase.RECOVERED
        && reply.nonce() == nonce
        && reported.equals(state.getIncarnations())) {
      answers.put(senderNodeId, reply);
      answerTicksByNodeId.put(senderNodeId, tickCount);
      evaluateAnswers();
    }
  }

  /** Discards all answers (R37), and probes again if this node has had a later incarnation. */
  void onIncarnationsRaised(List<Integer> nodeIds) {
    answers.clear();
    if (nodeIds.contains(state.nodeId)) {
      resumeProbing();
    }
    sendProbes(false);
  }

  /** Ends the recovery if the log has reached the floor. */
  void checkFloor() {
    if (phase == Phase.BELOW_FLOOR && state.getLastPosition().reaches(floor)) {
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
        phase == Phase.RECOVERED ? List.of() : answers.findNewestVoters(),
        state.isEmpty(),
        state.listVoterSets(),
        reportsDiscardedLog ? state.getDiscardedPosition() : null);
  }

  @Nullable String getStallReason() {
    if (phase != Phase.RECOVERED && answers.isGroupLost()) {
      return "the shard is lost: the replicas on nodes %s are empty"
          .formatted(answers.findEmptyVoters());
    }
    return switch (phase) {
      case PROBING -> describeProbing();
      case BELOW_FLOOR ->
          "catching up from %s to %s before it can lead".formatted(state.getLastPosition(), floor);
      case RECOVERED -> null;
    };
  }

  private String describeProbing() {
    if (hasNoSource()) {
      return "unable to start: the checkpoint is lost and the shard has no other replica";
    }
    String rollbackWaitReason =
        answers.findSilentVoters().isEmpty() ? findRollbackWaitReason() : null;
    return rollbackWaitReason != null
        ? rollbackWaitReason
        : "waiting for nodes %s to confirm that this disk has lost nothing"
            .formatted(answers.findSilentVoters());
  }

  private @Nullable String findRollbackWaitReason() {
    String reason = state.findRollbackWaitReason(answers.findOtherVoters().isEmpty());
    if (reason == null && isProbing() && lacksProof()) {
      LogPosition newest = LogPosition.max(answers.findFloor(), state.getLastPosition());
      reason = state.findFloorWaitReason(newest, hasRecentMajority());
    }
    return reason != null || state.isCommittedVoter() ? reason : state.findJoinWaitReason();
  }

  /** Returns whether this replica and the voters that still answer its probes are a majority. */
  private boolean hasRecentMajority() {
    Set<Integer> otherVoters = answers.findOtherVoters();
    long recentCount =
        otherVoters.stream()
            .map(answerTicksByNodeId::get)
            .filter(tick -> tick != null && tickCount - tick <= state.timing.unreachableTicks())
            .count();
    return 2 * (recentCount + 1) > otherVoters.size() + 1;
  }

  /** Returns whether the voters that have answered may all lack a commit of this group. */
  private boolean lacksProof() {
    return !(state.isEmpty() && state.mayGroupBeNew())
        && !answers.findOtherVoters().isEmpty()
        && !answers.hasRecoveredQuorum();
  }

  /** Skips terms if the group resumes while members that could contradict it are silent. */
  private long chooseTerm(LogPosition newest) {
    long term = answers.findHighestTerm();
    long minTerm = newest.term() + TermGaps.MIN_SKIPPED_TERM_COUNT;
    boolean skipsTerms =
        term < minTerm
            && lacksProof()
            && !state.getRollbackCheck().collectEvidence().coversAllMembers();
    // The lost entries may follow skipped terms too, so the count is random.
    return skipsTerms
        ? minTerm + state.loop.random().nextInt(TermGaps.MIN_SKIPPED_TERM_COUNT)
        : term;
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
    if (!isProbing()) {
      state.logWarning(
          "a peer knows a later start of this replica, as on a copy of its data; recovering from peers");
      state.counters.supersededStarts().increment();
    }
    phase = Phase.PROBING;
    proposeIncarnation();

    resetRole.run();
  }

  private void sendProbes(boolean repeatAnswered) {
    if (phase == Phase.RECOVERED) {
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
    if (hasNoSource() || !answers.areSufficient() || answers.isGroupLost()) {
      return;
    }
    if (isProbing() && findRollbackWaitReason() != null) {
      isAwaitingRollbackCheck = true;
      return;
    }
    setFloor(answers.findFloor());
  }

  private void setFloor(LogPosition position) {
    if (isProbing()) {
      state.saveVote(
          chooseTerm(LogPosition.max(position, state.getLastPosition())), HardState.VOTE_FORFEITED);
      phase = Phase.BELOW_FLOOR;
    }
    floor = position;
    checkFloor();
  }

  private void finish() {
    phase = Phase.RECOVERED;
    floor = LogPosition.ORIGIN;
    answers.clear();
    contactNodeIds.clear();

    state.markRecovered();
  }

  private boolean hasNoSource() {
    return state.expulsion.isSalvage()
        || (state.isCheckpointLost() && answers.findOtherVoters().isEmpty());
  }
}
