package io.twofold.coordinator.trace;

import io.twofold.api.wire.RequestView;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import org.jspecify.annotations.Nullable;

/** Exports spans. Its methods and those of its spans run on any thread, and never block. */
public interface Tracer {
  /** Starts the span of a client's request, as a child of the sampled {@code traceParent}. */
  RequestSpan startRequest(String traceParent, RequestView.Kind kind);

  /** Exports a stage that has just ended, as a child of {@code traceParent}. */
  void recordStage(String traceParent, String name, ShardId shard, long durationMs);

  /** A request from its binding to its reply. */
  interface RequestSpan {
    /** Returns the parent of the request's stages, or null if the node's sampler has dropped it. */
    @Nullable String getTraceParent();

    void end(@Nullable String id, Status status, @Nullable ErrorCode errorCode);
  }
}
