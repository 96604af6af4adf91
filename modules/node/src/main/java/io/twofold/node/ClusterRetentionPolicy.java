package io.twofold.node;

import io.twofold.coordinator.outcome.Retention;
import io.twofold.runtime.Setting;
import io.twofold.topology.Topology;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.UnusedIdTimes;
import java.util.Optional;

/** Takes a retention period from the cluster, never from this node's file or clock (R23). */
record ClusterRetentionPolicy(Topology topology, Setting<Long> setting)
    implements Retention.Policy {
  @Override
  public long getTimeMs() {
    boolean isRecorded = topology.getMetadata().state().hasSetting(setting);
    return isRecorded ? topology.getClusterTimeMs() : 0;
  }

  @Override
  public long getRetentionMs() {
    return topology.getMetadata().state().settings().get(setting);
  }

  @Override
  public Optional<Retention.UnusedTimes> findUnusedTimesAfter(long order) {
    ClusterMetadata metadata = topology.getMetadata();
    return Optional.of(UnusedIdTimes.getOrder(metadata))
        .filter(latest -> UnusedIdTimes.isLater(latest, order))
        .map(latest -> new Retention.UnusedTimes(latest, UnusedIdTimes.getRange(metadata)));
  }
}
