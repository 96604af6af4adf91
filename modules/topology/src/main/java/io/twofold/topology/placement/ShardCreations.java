package io.twofold.topology.placement;

import io.twofold.model.ShardId;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.topology.Topology;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;

/** Records a shard's creation in the metadata before its first leader serves (R21). */
public final class ShardCreations {
  private static final int POLL_INTERVAL_MS = 10;

  private final Topology topology;
  private final Set<ShardId> pendingShards = new ConcurrentSkipListSet<>();
  private final AtomicBoolean isRecording = new AtomicBoolean();

  public ShardCreations(Topology topology) {
    this.topology = topology;
  }

  /** Starts {@code service} once its shard is recorded, unless the leadership ends first. */
  public void startOnceRecorded(ReplicatedStore store, LeaderService service) {
    if (topology.getBootstrap().mayServe(store.shard())) {
      pendingShards.remove(store.shard());
      service.start(store);
      return;
    }
    pendingShards.add(store.shard());
    if (isRecording.compareAndSet(false, true)) {
      topology
          .updateMetadata(
              metadata -> metadata.withState(metadata.state().withCreatedShards(pendingShards)))
          .whenComplete((_, _) -> isRecording.set(false));
    }
    store.loop().schedule(POLL_INTERVAL_MS, () -> startOnceRecorded(store, service));
  }
}
