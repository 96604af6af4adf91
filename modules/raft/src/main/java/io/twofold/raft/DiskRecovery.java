package io.twofold.raft;

import io.twofold.raft.RaftMessage.Probe;
import io.twofold.raft.RaftMessage.ProbeReply;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica whose disk may be old or empty from undoing what it promised earlier (R18).
 *
 * <p>While <em>probing</em>, the replica neither votes, campaigns nor acknowledges. Once every
 * other voter has answered, it forfeits its vote in the highest term heard and takes the highest
 * log position heard as its <em>floor</em>: it then acknowledges, but votes only for logs that
 * reach the floor. It has recovered once its own log does.
 *
 * <p>A learner needs only its leader's answer. Otherwise a dead voter could never be replaced.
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
 * <p>A vouch ends the probe without the terms of the silent or emptied voters, so the replica skips
 * terms. Otherwise different entries could get the same term and index, and pass as equal.
 */
final class DiskRecovery {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long STALL_WARNING_DELAY_MS = 5_000;
  private static final int INCARNATIONS_PER_MS_LOG2 = 20;
  private static final long MAX_INCARNATION_STEP = 1L << 32;

  /** A MongoDB fence has 25 bits for a term. Half of that range is left to elections. */
  private static final long MAX_VOUCH_TERM = 1L << 24;

  private enum Phase {
    PROBING,
    BELOW_FLOOR,
    RECOVERED
  }

  private final ReplicaState state;
  private final Runnable resetRole;

  /** The latest answer of each peer. All were given after this start, so any mix is valid. */
  private final TreeMap<Integer, ProbeReply> answers = new TreeMap<>();

  private final Set<Integer> contactNodeIds = new TreeSet<>();
  private Phase phase;
  private Probe probe;
  private LogPosition floor = LogPosition.ORIGIN;
  private long tickCount;
  private boolean isAwaitingRollbackCheck;

  /** The tick from which an operator has accepted whatever the answering peers lack. */
  private long lossAcceptedTick = NEVER;

  /** The highest term that a vouch has reported. The answering peers may all be below it. */
  private long vouchedTerm;

  DiskRecovery(ReplicaState state, Runnable resetRole) {
    this.state = state;
    this.resetRole = resetRole;
    this.probe = createProbe();
    state.reportOpened(findOtherVoters().isEmpty());
    this.phase = isProbeWaived() ? Phase.RECOVERED : Phase.PROBING;
  }

  /** Only a voter's incarnation is known to all voters, who can refuse it if it is superseded. */
  private boolean isProbeWaived() {
    return state.log.isProvenIntact()
        && !state.isCheckpointLost()
        && state.getIncarnation() != Incarnations.NONE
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

  /**
   * Returns whether a log of {@code generation} lacks a configuration that this replica, or a peer
   * that answered its probe, has committed. The terms show that too, unless a vouch discarded the
   * log.
   */
  boolean isGenerationObsolete(long generation) {
    return generation < state.getCommittedGeneration()
        || (!answers.isEmpty()
            && answers.values().stream()
                .anyMatch(answer -> generation < answer.committedGeneration()));
  }

  /** Notes the sender of a message, which may know voters that an old disk does not name. */
  void onContact(int nodeId) {
    if (phase != Phase.RECOVERED) {
      contactNodeIds.add(nodeId);
    }
  }

  /** Probes a peer that has just shown itself to be up, without waiting for the next tick. */
  void onPeerProbe(int nodeId) {
    if (isProbing() && !answers.containsKey(nodeId)) {
      state.send(nodeId, probe);
    }
  }

  void onTick() {
    if (phase == Phase.RECOVERED) {
      return;
    }
    tickCount++;
    if (tickCount == lossAcceptedTick || isAwaitingRollbackCheck) {
      evaluateAnswers();
    }
    checkFloor();
    sendProbes(tickCount % state.timing.electionTicks() == 0);
    String stallReason = getStallReason();
    if (stallReason != null && tickCount == state.timing.toTicks(STALL_WARNING_DELAY_MS)) {
      state.logWarning(stallReason);
    }
  }

  void onProbeReply(int senderNodeId, ProbeReply reply) {
    if (phase == Phase.RECOVERED || reply.nonce() != probe.nonce()) {
      return;
    }
    state.acceptIncarnations(reply.incarnations());
    if (reply.incarnations().get(state.nodeId) != probe.incarnation()) {
      resumeProbing();
      return;
    }
    answers.put(senderNodeId, reply);
    if (reply.admitsLearner() && findJoinWaitReason() == null) {
      setFloor(reply.last());
    } else {
      evaluateAnswers();
    }
  }

  /** Probes again if a peer knows a later incarnation of this replica than the running one. */
  void onSuperseded(long incarnation) {
    if (!isProbing() && incarnation > state.getIncarnation()) {
      state.logWarning("this node has run on another copy of its data; recovering from peers");
      state.counters.supersededStarts().increment();
      state.acceptIncarnation(state.nodeId, incarnation);
      resumeProbing();
    }
  }

  /** Ends the recovery if the log has reached the floor. */
  void checkFloor() {
    if (phase == Phase.BELOW_FLOOR && state.getLastPosition().reaches(floor)) {
      finish();
    }
  }

  /**
   * See {@link RaftGroup#vouchForDisk}. An empty replica must not outvote a survivor, so it takes a
   * floor from those that answer.
   */
  VouchResult vouchForDisk(boolean isOriginalDestroyed, long knownTerm) {
    if (phase == Phase.RECOVERED) {
      return VouchResult.ACCEPTED;
    }
    // A silent voter does not know this incarnation, and would form a quorum with the original.
    if (isProbing() && state.hasSyncMarkerElsewhere() && !isOriginalDestroyed) {
      return VouchResult.DIRECTORY_MOVED;
    }
    if (Math.max(findHighestTerm(), knownTerm) >= MAX_VOUCH_TERM) {
      return VouchResult.TERMS_EXHAUSTED;
    }
    state.logWarning("an operator vouched for the disk; it was " + getStallReason());
    vouchedTerm = Math.max(vouchedTerm, knownTerm);
    if (state.isEmpty()) {
      answers.clear();
      scheduleLossAcceptance();
    } else {
      skipTerms(RaftGroup.MIN_VOUCH_TERM_STEP);
      finish();
    }
    return VouchResult.ACCEPTED;
  }

  /** Describes this replica to a peer that sent {@code peerProbe}. */
  ProbeReply createReply(Probe peerProbe, boolean admitsLearner) {
    return new ProbeReply(
        peerProbe.nonce(),
        state.getIncarnations(),
        state.getTerm(),
        state.getLastPosition(),
        state.getCommitIndex(),
        state.configurations.getLatestGeneration(),
        state.getCommittedGeneration(),
        state.getVotersToProbe(),
        phase == Phase.RECOVERED ? List.of() : findNewestVoters(),
        state.isEmpty(),
        admitsLearner);
  }

  @Nullable String getStallReason() {
    if (phase != Phase.RECOVERED && !isLossAccepted() && isGroupLost()) {
      return "the shard is lost: the replicas on nodes %s are empty".formatted(findEmptyVoters());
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
    String rollbackWaitReason = findSilentVoters().isEmpty() ? findRollbackWaitReason() : null;
    return rollbackWaitReason != null
        ? rollbackWaitReason
        : "waiting for nodes %s to confirm that this disk has lost nothing"
            .formatted(findSilentVoters());
  }

  private @Nullable String findRollbackWaitReason() {
    String reason = state.findRollbackWaitReason(findOtherVoters().isEmpty());
    return reason != null || state.isCommittedVoter() ? reason : findJoinWaitReason();
  }

  private @Nullable String findJoinWaitReason() {
    return isLossAccepted() ? null : state.findJoinWaitReason();
  }

  /**
   * Proposes a number above all known ones. The random step keeps two starts from proposing the
   * same. The clock only makes it likely that the first proposal of an old disk is accepted.
   */
  private Probe createProbe() {
    long lowerBound =
        Math.max(
            state.getIncarnations().get(state.nodeId),
            state.loop.wallClockMs() << INCARNATIONS_PER_MS_LOG2);
    RandomGenerator random = state.loop.random();
    return new Probe(random.nextLong(), lowerBound + random.nextLong(1, MAX_INCARNATION_STEP));
  }

  private void resumeProbing() {
    phase = Phase.PROBING;
    probe = createProbe();
    answers.clear();
    if (lossAcceptedTick != NEVER) {
      scheduleLossAcceptance();
    }
    resetRole.run();
    sendProbes(false);
  }

  private void sendProbes(boolean repeatAnswered) {
    if (phase == Phase.RECOVERED) {
      return;
    }
    Set<Integer> targets = findOtherVoters();
    targets.addAll(contactNodeIds);
    for (int nodeId : targets) {
      if (repeatAnswered || !answers.containsKey(nodeId)) {
        state.send(nodeId, probe);
      }
    }
  }

  private void evaluateAnswers() {
    isAwaitingRollbackCheck = false;
    if (!isLossAccepted() && (hasNoSource() || !findSilentVoters().isEmpty() || isGroupLost())) {
      return;
    }
    if (isProbing() && findRollbackWaitReason() != null) {
      isAwaitingRollbackCheck = true;
      return;
    }
    LogPosition highest = LogPosition.ORIGIN;
    boolean allRecovered = true;
    for (int nodeId : findOtherVoters()) {
      ProbeReply answer = answers.get(nodeId);
      if (answer != null) {
        if (!isGenerationObsolete(answer.generation())) {
          highest = LogPosition.max(highest, answer.last());
        }
        allRecovered &= answer.probedVoters().isEmpty();
      }
    }
    // If peers are damaged too, only the discarded log shows what the shard once held. Otherwise it
    // must not count: it may end in uncommitted entries, which one remaining voter never passes.
    boolean peersIntact = allRecovered && highest.index() > 0;
    setFloor(peersIntact ? highest : LogPosition.max(highest, state.getDiscardedPosition()));
  }

  private void setFloor(LogPosition position) {
    if (isLossAccepted() && (isProbing() || !position.reaches(floor))) {
      skipTerms(RaftGroup.MIN_LOSS_TERM_STEP);
    } else if (isProbing()) {
      endProbing(0);
    }
    floor = position;
    checkFloor();
  }

  /** Forfeits the vote in all terms up to {@code termStep} above the highest one heard. */
  private void endProbing(long termStep) {
    state.saveVote(findHighestTerm() + termStep, HardState.VOTE_FORFEITED);
    state.setIncarnation(probe.incarnation());
    phase = Phase.BELOW_FLOOR;
    isAwaitingRollbackCheck = false;
  }

  private long findHighestTerm() {
    return answers.values().stream()
        .mapToLong(ProbeReply::term)
        .reduce(Math.max(state.getTerm(), vouchedTerm), Math::max);
  }

  /** The step is random, so that two vouches from the same term continue in different terms. */
  private void skipTerms(long minStep) {
    endProbing(state.loop.random().nextLong(minStep, 2 * minStep));
    resetRole.run();
  }

  private void finish() {
    phase = Phase.RECOVERED;
    floor = LogPosition.ORIGIN;
    answers.clear();
    contactNodeIds.clear();
    lossAcceptedTick = NEVER;
    state.markRecovered();
  }

  /** Leaves the reachable peers time to answer. */
  private void scheduleLossAcceptance() {
    lossAcceptedTick = tickCount + state.timing.unreachableTicks();
  }

  private boolean isLossAccepted() {
    return tickCount >= lossAcceptedTick;
  }

  private boolean isGroupLost() {
    return state.isEmpty()
        && !state.mayGroupBeNew()
        && 2 * findEmptyVoters().size() > findNewestVoters().size();
  }

  private List<Integer> findEmptyVoters() {
    return findNewestVoters().stream().filter(this::isKnownToBeEmpty).toList();
  }

  private boolean isKnownToBeEmpty(int nodeId) {
    ProbeReply answer = answers.get(nodeId);
    return nodeId == state.nodeId ? state.isEmpty() : answer != null && answer.isEmpty();
  }

  private boolean hasNoSource() {
    return state.isCheckpointLost() && findOtherVoters().isEmpty();
  }

  private List<Integer> findSilentVoters() {
    return findOtherVoters().stream().filter(nodeId -> !answers.containsKey(nodeId)).toList();
  }

  /**
   * Returns the nodes that must answer. A voter of an old configuration may have been removed and
   * be rejoining with an empty log; the voters that it is probing lead to the current ones.
   */
  private Set<Integer> findOtherVoters() {
    List<Integer> newestVoters = findNewestVoters();
    Set<Integer> nodeIds = new TreeSet<>(newestVoters);
    answers.forEach(
        (nodeId, answer) -> {
          if (newestVoters.contains(nodeId)) {
            nodeIds.addAll(answer.probedVoters());
          }
        });
    nodeIds.remove(state.nodeId);
    return nodeIds;
  }

  /**
   * Returns the voters according to the most up-to-date log known, which may be this one. A learner
   * adds the voters that it was created for, unless that log belongs to a recovered replica.
   */
  private List<Integer> findNewestVoters() {
    LogPosition last = state.getLastPosition();
    long commitIndex = state.getCommitIndex();
    Set<Integer> voters = new TreeSet<>(state.getVotersToProbe());
    boolean recovered = false;
    for (ProbeReply answer : answers.values()) {
      int order = answer.last().compareTo(last);
      if ((order > 0 || (order == 0 && answer.commitIndex() > commitIndex))
          && !isGenerationObsolete(answer.generation())) {
        last = answer.last();
        commitIndex = answer.commitIndex();
        voters = new TreeSet<>(answer.voters());
        recovered = answer.probedVoters().isEmpty();
      }
    }
    if (!recovered) {
      voters.addAll(state.getVotersToJoin());
    }
    return List.copyOf(voters);
  }
}
