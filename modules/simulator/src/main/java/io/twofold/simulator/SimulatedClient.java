package io.twofold.simulator;

import io.twofold.api.wire.TemplateEncoder;
import io.twofold.checker.workload.Scheduler;
import io.twofold.coordinator.gateway.CallService;
import io.twofold.coordinator.gateway.ClientCall;
import io.twofold.model.ErrorCode;
import io.twofold.model.Priority;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionService;
import io.twofold.simulation.SimulatedWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes each request to a random coordinator node, which may be paused, isolated or stale. */
final class SimulatedClient implements TransactionService, Scheduler {
  private static final int TRACE_INTERVAL = 8;
  private static final int BACKGROUND_INTERVAL = 5;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Timeline timeline;
  private long requestCount;

  SimulatedClient(SimulatedCluster cluster, Timeline timeline) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.timeline = timeline;
  }

  @Override
  public CompletableFuture<Reply> submit(Request request) {
    return send(
        requestCount % BACKGROUND_INTERVAL == 0 && request instanceof Request.OneShot oneShot
            ? new Request.OneShot(
                oneShot.id(), oneShot.operations(), oneShot.timeoutMs(), Priority.BACKGROUND)
            : request);
  }

  private CompletableFuture<Reply> send(Request request) {
    List<Host> gateways = cluster.listGateways();
    if (gateways.isEmpty()) {
      TransactionError error = new TransactionError(ErrorCode.UNAVAILABLE, "connection refused");
      return CompletableFuture.completedFuture(Reply.ofError(null, Status.RETRY, error));
    }
    Host gateway = gateways.get(world.random().nextInt(gateways.size()));
    long requestNumber = requestCount++;
    timeline.log("request %d to %s: %s", requestNumber, gateway, request);
    CallService service = gateway.node().transactions();
    boolean isSampled = requestNumber % TRACE_INTERVAL == 0 && !(request instanceof Request.Begin);
    return (isSampled
            ? SimulatedTracer.submitSampled(service, request)
            : submitUnsampled(service, request, requestNumber))
        .thenApply(
            reply -> {
              timeline.log("reply %d: %s", requestNumber, reply);
              return reply;
            });
  }

  /** Sends every second one-shot transaction with a template. */
  private static CompletableFuture<Reply> submitUnsampled(
      CallService service, Request request, long requestNumber) {
    TemplateEncoder.Encoding encoding =
        requestNumber % 2 == 1 && request instanceof Request.OneShot oneShot
            ? TemplateEncoder.tryEncode(oneShot, /* skipsRareShapes= */ false)
            : null;
    if (encoding == null) {
      return service.submit(request);
    }
    CompletableFuture<Reply> future = new CompletableFuture<>();
    service.start(
        new ClientCall(encoding.request(), encoding.template(), null) {
          @Override
          protected void onReply(Reply reply) {
            future.complete(reply);
          }
        });
    return future;
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    world.schedule(delayMs, task);
  }

  @Override
  public long wallClockMs() {
    return SimulatedWorld.START_WALL_CLOCK_MS + world.nowMs();
  }
}
