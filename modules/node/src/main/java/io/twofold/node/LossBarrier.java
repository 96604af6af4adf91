package io.twofold.node;

import io.twofold.coordinator.Coordinator;
import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.raft.RaftGroup;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.topology.Topology;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Suspends a coordinator after a vouch for an empty disk, until the metadata's epoch has started.
 *
 * <p>The shard may have lost its catalog fence, and the metadata shard the drop that raised it.
 * Until the epoch starts, a returning node restores that drop, which would delete later commits.
 *
 * @param coordinatorFactory creates a service that passes its coordinator to the given initializer
 *     before any call
 */
record LossBarrier(
    Topology topology, Function<Consumer<Coordinator>, LeaderService> coordinatorFactory)
    implements LeaderService {
  private static final byte[] KEY = {CoordinatorKeys.SERVED_TERM};
  private static final int POLL_INTERVAL_MS = 50;

  @Override
  public void start(ReplicatedStore store) {
    store.get(
        KEY,
        value -> {
          long termStep = store.term() - (value == null ? 0 : new ByteReader(value).readVarint());
          coordinatorFactory
              .apply(coordinator -> initializeCoordinator(store, coordinator, termStep))
              .start(store);
        });
  }

  private void initializeCoordinator(
      ReplicatedStore store, Coordinator coordinator, long termStep) {
    if (termStep >= RaftGroup.MIN_LOSS_TERM_STEP) {
      coordinator.setSuspended(true);
      pollEpoch(store, coordinator);
    } else if (termStep >= RaftGroup.MIN_VOUCH_TERM_STEP) {
      recordTerm(store);
    }
  }

  private void pollEpoch(ReplicatedStore store, Coordinator coordinator) {
    topology
        .fetchMetadata()
        .handle((metadata, failure) -> failure == null && topology.hasStartedEpoch(metadata))
        .thenAccept(
            hasStarted ->
                // Outside the future, which would swallow an exception.
                store.loop().execute(() -> onEpochPolled(store, coordinator, hasStarted)));
  }

  private void onEpochPolled(ReplicatedStore store, Coordinator coordinator, boolean hasStarted) {
    if (hasStarted) {
      recordTerm(store);
      coordinator.setSuspended(false);
    } else {
      store.loop().schedule(POLL_INTERVAL_MS, () -> pollEpoch(store, coordinator));
    }
  }

  private static void recordTerm(ReplicatedStore store) {
    store.put(KEY, new ByteWriter().writeVarint(store.term()).toByteArray());
  }
}
