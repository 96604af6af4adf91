package io.twofold.server.http;

import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ServedHistory;
import io.twofold.server.json.RecordJson;
import io.twofold.server.json.StatusJson;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** {@code /health} and {@code /ready}. */
final class HealthRoutes {
  private static final long LOOP_TIMEOUT_MS = 2_000;

  private HealthRoutes() {}

  static CompletableFuture<Response> getHealth(HttpCall call) {
    return checkNode(
        call,
        (status, fault) ->
            Response.ofJson(
                status.isHealthy() && fault.isEmpty() ? 200 : 503,
                StatusJson.encodeHealth(status, fault)));
  }

  /** Unlike {@link #getHealth}, it is not affected by a shard that no node could serve either. */
  static CompletableFuture<Response> getReadiness(HttpCall call, ServedHistory history) {
    return checkNode(
        call,
        (status, fault) -> {
          boolean isReady =
              history.historyId() != null
                  && !history.isNodeRemoved()
                  && fault.isEmpty()
                  && !status.isFromRemovedNode()
                  && !status.refusesTransactions()
                  && status.shards().stream().anyMatch(shard -> shard.leader() != null);
          Map<String, Object> fields = new TreeMap<>(Map.of("ready", isReady));
          if (history.isNodeRemoved()) {
            fields.put("removed", true);
          }
          fault.ifPresent(text -> fields.put("node_fault", text));
          return Response.ofJson(isReady ? 200 : 503, RecordJson.encode(fields));
        });
  }

  /** The status is what the loops have published, so it says nothing once they are blocked. */
  private static CompletableFuture<Response> checkNode(
      HttpCall call, BiFunction<ClusterStatus, Optional<String>, Response> responder) {
    ClusterService cluster = call.services().cluster();
    return cluster
        .findNodeFault()
        .completeOnTimeout(
            Optional.of("an event loop has not run for %d ms".formatted(LOOP_TIMEOUT_MS)),
            LOOP_TIMEOUT_MS,
            TimeUnit.MILLISECONDS)
        .thenCompose(
            fault -> cluster.getStatus().thenApply(status -> responder.apply(status, fault)));
  }
}
