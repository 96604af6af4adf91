package io.twofold.raft;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The counters of rare paths, which all groups of a node share. */
record RaftCounters(
    Counter elections,
    Counter electionsWon,
    Counter quorumLosses,
    Counter transfers,
    Counter takeovers,
    Counter truncations,
    Counter discardedReplies,
    Counter probedStarts,
    Counter supersededStarts,
    Counter votesRefusedBelowFloor,
    Counter membershipChanges,
    Counter checkpoints,
    Counter snapshotsInstalled) {

  static RaftCounters register(MeterRegistry meters) {
    return new RaftCounters(
        meters.counter("twofold.raft.elections"),
        meters.counter("twofold.raft.elections.won"),
        meters.counter("twofold.raft.quorum.losses"),
        meters.counter("twofold.raft.transfers"),
        meters.counter("twofold.raft.takeovers"),
        meters.counter("twofold.raft.truncations"),
        meters.counter("twofold.raft.replies.discarded"),
        meters.counter("twofold.raft.starts.probed"),
        meters.counter("twofold.raft.starts.superseded"),
        meters.counter("twofold.raft.votes.refused.floor"),
        meters.counter("twofold.raft.membership.changes"),
        meters.counter("twofold.raft.checkpoints"),
        meters.counter("twofold.raft.snapshots.installed"));
  }
}
