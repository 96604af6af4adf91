package io.twofold.raft;

import io.twofold.raft.RaftMessage.Probe;

/** Answers the probes of recovering peers (R36), once all known incarnations are durable (R37). */
final class ProbeResponder {
  private final ReplicaState state;
  private final DiskRecovery recovery;
  private Incarnations syncedIncarnations = Incarnations.EMPTY;

  ProbeResponder(ReplicaState state, DiskRecovery recovery) {
    this.state = state;
    this.recovery = recovery;
  }

  void answerProbe(int senderNodeId, Probe probe) {
    Incarnations incarnations = state.getIncarnations();
    if (syncedIncarnations.equals(incarnations)) {
      state.send(senderNodeId, recovery.createReply(probe));
    } else {
      state.whenSynced(
          () -> {
            syncedIncarnations = incarnations;
            answerProbe(senderNodeId, probe);
          });
    }
  }
}
