package io.twofold.simulator;

import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.coordinator.gateway.CallService;
import io.twofold.coordinator.gateway.ClientCall;
import io.twofold.coordinator.trace.Tracer;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.runtime.Invariants;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks that a sampled request's span ends once, and that its context reaches each stage. */
final class SimulatedTracer implements Tracer {
  private static final String CLIENT_PARENT = "00-" + "1".repeat(32) + "-" + "2".repeat(16) + "-01";
  private static final String REQUEST_PARENT =
      "00-" + "1".repeat(32) + "-" + "3".repeat(16) + "-01";

  static CompletableFuture<Reply> submitSampled(CallService service, Request request) {
    CompletableFuture<Reply> future = new CompletableFuture<>();
    service.start(
        new ClientCall(RequestWire.addTraceParent(RequestWire.encode(request), CLIENT_PARENT)) {
          @Override
          protected void onReply(Reply reply) {
            future.complete(reply);
          }
        });
    return future;
  }

  @Override
  public RequestSpan startRequest(String traceParent, RequestView.Kind kind) {
    Invariants.check(traceParent.equals(CLIENT_PARENT), "a request has its client's parent");
    return new RequestSpan() {
      private boolean hasEnded;

      @Override
      public String getTraceParent() {
        return REQUEST_PARENT;
      }

      @Override
      public void end(@Nullable String id, Status status, @Nullable ErrorCode errorCode) {
        Invariants.check(!hasEnded, "a span ends once");
        hasEnded = true;
      }
    };
  }

  @Override
  public void recordStage(String traceParent, String name, ShardId shard, long durationMs) {
    Invariants.check(traceParent.equals(REQUEST_PARENT), "a stage has its request's parent");
  }
}
