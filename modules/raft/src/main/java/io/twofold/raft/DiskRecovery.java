package io.twofold.raft;

import static java.util.Objects.requireNonNull;

import io.twofold.raft.RaftMessage.Probe;
import io.twofold.raft.RaftMessage.ProbeReply;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
 */
final class DiskRecovery {
  private static final long STALL_WARNING_DELAY_MS = 5_000;

  private enum Phase {
    PROBING,
    BELOW_FLOOR,
    RECOVERED
  }

  private final ReplicaState state;
  private final Probe probe;

  /** The latest answer of each peer. All were given after this start, so any mix is valid. */
  private final TreeMap<Integer, ProbeReply> answers = new TreeMap<>();

  private final Set<Integer> contactNodeIds = new TreeSet<>();
  private Phase phase;
  private LogPosition floor = LogPosition.ORIGIN;

  private long tickCount;

  DiskRecovery(ReplicaState state) {
    this.state = state;
    this.probe = new Probe(state.loop.random().nextLong());
    boolean intact = state.log.isProvenIntact() && !state.isCheckpointLost();
    this.phase = intact ? Phase.RECOVERED : Phase.PROBING;
  }

  void start() {
    if (isProbing()) {
      state.counters.probedStarts().increment();
      evaluateAnswers();
      sendProbes(false);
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
    checkFloor();
    sendProbes(tickCount % state.timing.electionTicks() == 0);
    String stallReason = getStallReason();
    if (stallReason != null && tickCount == state.timing.toTicks(STALL_WARNING_DELAY_MS)) {
      state.logWarning(stallReason);
    }
  }

  void onProbeReply(int senderNodeId, ProbeReply reply) {
    if (phase == Phase.RECOVERED || reply.incarnation() != probe.incarnation()) {
      return;
    }
    answers.put(senderNodeId, reply);
    if (reply.admitsLearner()) {
      setFloor(reply.last());
    } else {
      evaluateAnswers();
    }
  }

  /** Ends the recovery if the log has reached the floor. */
  void checkFloor() {
    if (phase == Phase.BELOW_FLOOR && state.getLastPosition().reaches(floor)) {
      finish();
    }
  }

  void vouchForDisk() {
    if (phase != Phase.RECOVERED) {
      state.logWarning("an operator vouched for the disk; it was " + getStallReason());
      finish();
    }
  }

  /** Describes this replica to a peer that sent {@code peerProbe}. */
  ProbeReply createReply(Probe peerProbe, boolean admitsLearner) {
    return new ProbeReply(
        peerProbe.incarnation(),
        state.getTerm(),
        state.getLastPosition(),
        state.getCommitIndex(),
        state.getVotersToProbe(),
        phase == Phase.RECOVERED ? List.of() : findNewestVoters(),
        admitsLearner);
  }

  @Nullable String getStallReason() {
    return switch (phase) {
      case PROBING ->
          hasNoSource()
              ? "unable to start: the checkpoint is lost and the shard has no other replica"
              : "waiting for nodes %s to confirm that this disk has lost nothing"
                  .formatted(findSilentVoters());
      case BELOW_FLOOR ->
          "catching up from %s to %s before it can lead".formatted(state.getLastPosition(), floor);
      case RECOVERED -> null;
    };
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
    if (hasNoSource() || !findSilentVoters().isEmpty()) {
      return;
    }
    // If the peers have lost their checkpoints too, only this shows what the shard once held.
    LogPosition highest = state.getDiscardedPosition();
    for (int nodeId : findOtherVoters()) {
      highest = LogPosition.max(highest, requireNonNull(answers.get(nodeId)).last());
    }
    setFloor(highest);
  }

  private void setFloor(LogPosition position) {
    if (isProbing()) {
      long highestTerm = state.getTerm();
      for (ProbeReply answer : answers.values()) {
        highestTerm = Math.max(highestTerm, answer.term());
      }
      state.saveVote(highestTerm, HardState.VOTE_FORFEITED);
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
      if (order > 0 || (order == 0 && answer.commitIndex() > commitIndex)) {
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
