package io.twofold.raft;

import io.twofold.raft.RaftMessage.ProbeReply;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest answer of each peer to a replica's probe, and what follows from them (R36). All were
 * given under the incarnations that the replica now knows (R37).
 */
final class ProbeAnswers {
  private final ReplicaState state;
  private final TreeMap<Integer, ProbeReply> answers = new TreeMap<>();

  ProbeAnswers(ReplicaState state) {
    this.state = state;
  }

  void put(int nodeId, ProbeReply answer) {
    answers.put(nodeId, answer);
  }

  boolean hasAnswerFrom(int nodeId) {
    return answers.containsKey(nodeId);
  }

  void clear() {
    answers.clear();
  }

  /**
   * Returns whether the probe may end: every other voter has answered, or each majority of each
   * voter set includes a node that has answered as recovered.
   */
  boolean areSufficient() {
    return findSilentVoters().isEmpty() || hasRecoveredQuorum();
  }

  /**
   * Returns whether the answers show every commit (R302). The floor stands in for expelled voters,
   * and the newest log for those whose floor it reaches.
   *
   * @param ownFloor null unless this replica is catching up
   */
  boolean hasProof(@Nullable LogPosition ownFloor) {
    LogPosition newest = findNewestPosition();
    return intersectsEveryQuorum(
        nodeId -> {
          LogPosition floor = nodeId == state.nodeId ? ownFloor : findReportedFloor(nodeId);
          return isKnownToBeRecovered(nodeId)
              || state.expulsion.nodeIds().contains(nodeId)
              || (floor != null && newest.reaches(floor));
        });
  }

  private @Nullable LogPosition findReportedFloor(int nodeId) {
    ProbeReply answer = answers.get(nodeId);
    return answer == null || answer.progress() == null ? null : answer.progress().floor();
  }

  /** Returns the probed nodes whose answers do not exclude that they commit. */
  List<Integer> findUnfrozenVoters() {
    return findOtherVoters().stream()
        .filter(nodeId -> answers.containsKey(nodeId) && !answers.get(nodeId).isFrozen())
        .toList();
  }

  /** Returns the voters of the newest log that have answered, with this one if it is among them. */
  List<Integer> listAnsweredVoters() {
    return listNewestVoterSets().stream()
        .flatMap(List::stream)
        .distinct()
        .filter(nodeId -> nodeId == state.nodeId || hasAnswerFrom(nodeId))
        .toList();
  }

  boolean isMajorityDamaged() {
    List<Integer> voters = listAnsweredVoters();
    return 2 * voters.stream().filter(this::isDamaged).count() > voters.size();
  }

  private boolean isDamaged(int nodeId) {
    ProbeReply answer = answers.get(nodeId);
    return answer == null
        ? state.isEmpty() || state.isCheckpointLost()
        : answer.isEmpty() || answer.discarded() != null;
  }

  List<LogPosition> listLogEnds() {
    return listAnsweredVoters().stream()
        .map(answers::get)
        .map(answer -> answer == null ? state.getLastPosition() : answer.last())
        .toList();
  }

  /** Returns the end of the newest log, which may be this one. */
  LogPosition findNewestPosition() {
    ProbeReply newest = findNewestAnswer();
    return newest == null ? state.getLastPosition() : newest.last();
  }

  /** Returns whether this replica has the newest log, and no preferred voter has it too. */
  boolean isFirstCandidate() {
    LogPosition newest = findNewestPosition();
    return state.getLastPosition().reaches(newest)
        && state.listSuccessors(ReplicaState.NO_NODE).stream()
            .takeWhile(nodeId -> nodeId != state.nodeId)
            .map(answers::get)
            .noneMatch(answer -> answer != null && answer.last().reaches(newest));
  }

  private List<List<Integer>> listNewestVoterSets() {
    ProbeReply newest = findNewestAnswer();
    return newest == null ? state.listVoterSets() : newest.voterSets();
  }

  private boolean hasRecoveredQuorum() {
    return intersectsEveryQuorum(this::isKnownToBeRecovered);
  }

  private boolean intersectsEveryQuorum(IntPredicate isProven) {
    return listNewestVoterSets().stream()
        .allMatch(
            voters ->
                2 * voters.stream().filter(nodeId -> !isProven.test(nodeId)).count()
                    <= voters.size());
  }

  private boolean isKnownToBeRecovered(int nodeId) {
    ProbeReply answer = answers.get(nodeId);
    return answer != null && answer.isRecovered();
  }

  /** Returns the position that the replica's log must reach before it has recovered. */
  LogPosition findFloor() {
    List<ProbeReply> voterAnswers =
        findOtherVoters().stream().map(answers::get).filter(Objects::nonNull).toList();
    boolean hasExpelledVoter =
        findOtherVoters().stream().anyMatch(state.expulsion.nodeIds()::contains);
    LogPosition highest =
        voterAnswers.stream()
            .map(ProbeReply::last)
            .reduce(
                hasExpelledVoter ? state.expulsion.floor() : LogPosition.ORIGIN, LogPosition::max);
    // If peers are damaged too, only the discarded log shows what the shard once held. Otherwise it
    // must not count: it may end in uncommitted entries, which one remaining voter never passes.
    boolean arePeersIntact =
        highest.index() > 0 && voterAnswers.stream().allMatch(ProbeReply::isRecovered);
    LogPosition floor =
        LogPosition.max(
            highest, arePeersIntact ? state.getLostCommitPosition() : state.getDiscardedPosition());
    // To a damaged replica, a peer's discarded log is the second one that may have had a commit.
    boolean isDamaged = state.isEmpty() || state.isCheckpointLost();
    return isDamaged && !hasRecoveredQuorum()
        ? voterAnswers.stream()
            .map(ProbeReply::discarded)
            .filter(Objects::nonNull)
            .reduce(floor, LogPosition::max)
        : floor;
  }

  long findHighestTerm() {
    return answers.values().stream().mapToLong(ProbeReply::term).reduce(state.getTerm(), Math::max);
  }

  /** Returns whether this replica is one of a majority of empty ones in an existing group (R21). */
  boolean isGroupLost() {
    return state.isEmpty()
        && !state.mayGroupBeNew()
        && 2 * findEmptyVoters().size() > findNewestVoters().size();
  }

  List<Integer> findEmptyVoters() {
    return findNewestVoters().stream().filter(this::isKnownToBeEmpty).toList();
  }

  private boolean isKnownToBeEmpty(int nodeId) {
    ProbeReply answer = answers.get(nodeId);
    return nodeId == state.nodeId ? state.isEmpty() : answer != null && answer.isEmpty();
  }

  /** An old disk may name only expelled voters, so those are skipped once another has answered. */
  List<Integer> findSilentVoters() {
    Set<Integer> nodeIds = findOtherVoters();
    if (nodeIds.removeIf(this::hasAnswerFrom)) {
      nodeIds.removeAll(state.expulsion.nodeIds());
    }
    return List.copyOf(nodeIds);
  }

  /**
   * Returns the nodes to probe. A voter of an old configuration may have been removed and be
   * rejoining with an empty log; the voters that it is probing lead to the current ones.
   */
  Set<Integer> findOtherVoters() {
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
  List<Integer> findNewestVoters() {
    ProbeReply newest = findNewestAnswer();
    Set<Integer> voters =
        new TreeSet<>(newest == null ? state.getVotersToProbe() : newest.voters());
    if (newest == null || !newest.isRecovered()) {
      voters.addAll(state.getVotersToJoin());
    }
    return List.copyOf(voters);
  }

  /** Returns the answer with the most up-to-date log, or null if none exceeds the local log. */
  private @Nullable ProbeReply findNewestAnswer() {
    ProbeReply newest = null;
    LogPosition last = state.getLastPosition();
    long commitIndex = state.getCommitIndex();
    for (ProbeReply answer : answers.values()) {
      int order = answer.last().compareTo(last);
      if (order > 0 || (order == 0 && answer.commitIndex() > commitIndex)) {
        newest = answer;
        last = answer.last();
        commitIndex = answer.commitIndex();
      }
    }
    return newest;
  }
}
