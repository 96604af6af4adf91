package io.twofold.raft;

import io.twofold.raft.RaftMessage.Probe;
import io.twofold.raft.RaftMessage.ProbeReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Delays the vote of a replica whose probe was waived, for a candidate that may be a learner
 * (R306).
 *
 * <p>A voter knows of every later start of this replica, because each probes the voters. A learner
 * that campaigns on an uncommitted configuration is not probed, so a majority of the voters must
 * first show that this start is not superseded.
 */
final class VoteConfirmation {
  private final ReplicaState state;
  private final Map<Integer, ProbeReply> answers = new HashMap<>();
  private long term;
  private long nonce;

  VoteConfirmation(ReplicaState state) {
    this.state = state;
  }

  /** Returns whether the vote may be granted, and otherwise asks the nodes that are missing. */
  boolean tryConfirmVote(int candidateNodeId) {
    if (state.configurations.getAt(state.getCommitIndex()).isVoter(candidateNodeId)) {
      return true;
    }
    if (term != state.getTerm()) {
      term = state.getTerm();
      nonce = state.loop.random().nextLong();
      answers.clear();
    }
    ProbeReply candidate = answers.get(candidateNodeId);
    if (candidate == null) {
      state.send(candidateNodeId, new Probe(nonce));
      return false;
    }
    // This replica's own configuration may name only voters that have been removed since.
    List<Integer> committedVoters = candidate.voterSets().getFirst();
    List<Integer> missingIds =
        committedVoters.stream()
            .filter(nodeId -> nodeId != state.nodeId && !answers.containsKey(nodeId))
            .toList();
    if (committedVoters.contains(candidateNodeId)
        || 2 * missingIds.size() < committedVoters.size()) {
      return true;
    }
    missingIds.forEach(nodeId -> state.send(nodeId, new Probe(nonce)));
    return false;
  }

  /** Returns whether the reply counts. A sender that still probes may have forgotten a start. */
  boolean tryAddReply(int senderNodeId, ProbeReply reply) {
    boolean isValid =
        term == state.getTerm()
            && reply.nonce() == nonce
            && (reply.isRecovered() || (reply.progress() != null && !reply.isFrozen()));
    return isValid && answers.put(senderNodeId, reply) == null;
  }
}
