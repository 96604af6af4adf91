package io.twofold.raft;

import io.twofold.raft.ReplicaStatus.AwaitingEpoch;
import io.twofold.runtime.Invariants;
import io.twofold.simulation.SimulatedWorld;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Stands in for the metadata shard, and checks that no commit passes a cut (R302). */
final class EpochGranter {
  private static final int MAX_COMMIT_DELAY_MS = 500;

  private final SimulatedWorld world;
  private final Supplier<LogPosition> committedPosition;
  private final Map<Integer, ReplicaStatus> statuses = new TreeMap<>();
  private EpochCut latestCut;
  private boolean isCommitting;

  EpochGranter(SimulatedWorld world, Supplier<LogPosition> committedPosition) {
    this.world = world;
    this.committedPosition = committedPosition;
  }

  EpochCut findLatestCut() {
    return latestCut;
  }

  void onStatusChanged(int nodeId, ReplicaStatus status) {
    statuses.put(nodeId, status);
    if (!isCommitting
        && status instanceof AwaitingEpoch(EpochCut cut, int voterCount)
        && 2 * Collections.frequency(statuses.values(), status) > voterCount
        && (latestCut == null || latestCut.startId() != cut.startId())) {
      isCommitting = true;
      world.schedule(world.random().nextInt(MAX_COMMIT_DELAY_MS), () -> commitEpoch(cut));
    }
  }

  private void commitEpoch(EpochCut cut) {
    Invariants.check(cut.last().reaches(committedPosition.get()), "no commit passes a cut");
    latestCut = cut;
    isCommitting = false;
  }
}
