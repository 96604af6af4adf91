package io.twofold.raft;

import io.twofold.raft.RaftMessage.VoteGrant;
import io.twofold.raft.RaftMessage.VoteRequest;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Collects the votes of one election, or of the pre-vote before it. A pre-vote changes no state, so
 * a replica that cannot win does not disturb a leader.
 */
final class Candidate implements RaftRole {
  private final ReplicaState state;
  private final boolean preVote;
  private final Runnable onElected;
  private final ElectionTimer electionTimer;
  private final TreeMap<Integer, Long> sessions = new TreeMap<>();
  private final TreeSet<Integer> grantingNodeIds = new TreeSet<>();
  private boolean stopped;

  Candidate(
      ReplicaState state,
      boolean preVote,
      int timeoutMultiplier,
      Runnable onElected,
      Runnable onTimeout) {
    this.state = state;
    this.preVote = preVote;
    this.onElected = onElected;
    this.electionTimer = new ElectionTimer(state, timeoutMultiplier, onTimeout);
  }

  @Override
  public void start() {
    for (int nodeId : state.getConfiguration().getAllVoters()) {
      if (nodeId != state.nodeId) {
        sessions.put(nodeId, state.loop.random().nextLong());
      }
    }
    requestMissingVotes();
    if (preVote) {
      countVote(state.nodeId);
    } else {
      state.whenSynced(() -> countVote(state.nodeId));
    }
  }

  @Override
  public void onTick() {
    electionTimer.onTick();
    requestMissingVotes();
  }

  @Override
  public void onPeerRestart(int nodeId) {
    grantingNodeIds.remove(nodeId);
    sessions.replace(nodeId, state.loop.random().nextLong());
  }

  @Override
  public int getLeaderNodeId() {
    return ReplicaState.NO_NODE;
  }

  @Override
  public boolean hasLiveLeader() {
    return false;
  }

  @Override
  public void stop() {
    stopped = true;
    electionTimer.reset();
  }

  void onVoteGrant(int senderNodeId, VoteGrant grant) {
    Long session = sessions.get(senderNodeId);
    if (session != null && session == grant.session()) {
      countVote(senderNodeId);
    } else {
      state.counters.discardedReplies().increment();
    }
  }

  void requestMissingVotes() {
    LogPosition last = state.getLastPosition();
    sessions.forEach(
        (nodeId, session) -> {
          if (!grantingNodeIds.contains(nodeId)) {
            state.send(nodeId, new VoteRequest(state.getTerm(), session, preVote, last));
          }
        });
  }

  /** The own vote is required: unless it is synced, a restart could win this term a second time. */
  private void countVote(int nodeId) {
    grantingNodeIds.add(nodeId);
    if (!stopped
        && grantingNodeIds.contains(state.nodeId)
        && state.getConfiguration().hasQuorum(grantingNodeIds::contains)) {
      onElected.run();
    }
  }
}
