package io.twofold.coordinator.trace;

import io.twofold.model.ShardId;

/** Receives the stages of one sampled request. */
public record StageTrace(Tracer tracer, String traceParent) {
  public void recordStage(String name, ShardId shard, long durationMs) {
    tracer.recordStage(traceParent, name, shard, durationMs);
  }
}
