package io.twofold.raft;

import io.twofold.raft.RaftMessage.Probe;
import io.twofold.raft.RaftMessage.ProbeReply;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/** Answers the probes of recovering peers (R18), once their incarnations are durable (R22). */
final class ProbeResponder {
  private final ReplicaState state;
  private final DiskRecovery recovery;
  private final Executor afterLeadershipConfirmation;
  private final Map<Integer, Long> lastNonces = new HashMap<>();
  private Incarnations syncedIncarnations = Incarnations.EMPTY;

  ProbeResponder(ReplicaState state, DiskRecovery recovery, Executor afterLeadershipConfirmation) {
    this.state = state;
    this.recovery = recovery;
    this.afterLeadershipConfirmation = afterLeadershipConfirmation;
  }

  /** Returns whether the probe differs from its sender's last one, which shows a restart. */
  boolean recordProbe(int senderNodeId, Probe probe) {
    state.acceptIncarnation(senderNodeId, probe.incarnation());
    Long lastNonce = lastNonces.put(senderNodeId, probe.nonce());
    return lastNonce == null || lastNonce != probe.nonce();
  }

  void answerProbe(int senderNodeId, Probe probe) {
    Incarnations incarnations = state.getIncarnations();
    if (syncedIncarnations.get(senderNodeId) < incarnations.get(senderNodeId)) {
      state.whenSynced(
          () -> {
            syncedIncarnations = incarnations;
            answerProbe(senderNodeId, probe);
          });
      return;
    }
    ProbeReply reply = recovery.createReply(probe, false);
    state.send(senderNodeId, reply);
    if (!reply.voters().contains(senderNodeId)) {
      afterLeadershipConfirmation.execute(() -> admitLearner(senderNodeId, probe));
    }
  }

  /**
   * A current leader's committed configuration holds all committed entries and decides all later
   * elections, so nothing that a node outside it once promised still matters.
   */
  private void admitLearner(int nodeId, Probe probe) {
    ProbeReply admission = recovery.createReply(probe, true);
    if (!admission.voters().contains(nodeId)) {
      state.send(nodeId, admission);
    }
  }
}
