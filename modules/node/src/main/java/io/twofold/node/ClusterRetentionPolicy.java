package io.twofold.node;

import io.twofold.coordinator.CoordinatorSettings;
import io.twofold.coordinator.Retention;
import io.twofold.topology.Topology;

/** Takes the retention of outcomes from the cluster, never from this node's file or clock (R23). */
record ClusterRetentionPolicy(Topology topology) implements Retention.Policy {
  @Override
  public long getTimeMs() {
    boolean isRecorded =
        topology.getMetadata().state().hasSetting(CoordinatorSettings.OUTCOME_RETENTION);
    return isRecorded ? topology.getClusterTimeMs() : 0;
  }

  @Override
  public long getRetentionMs() {
    return topology.getMetadata().state().settings().get(CoordinatorSettings.OUTCOME_RETENTION);
  }
}
