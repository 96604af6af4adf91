package io.twofold.rowstore.external;

import io.twofold.model.TwofoldException;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.RpcClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends requests to the {@link SequenceServer}. A repeated one only skips values. Thread-safe. */
final class SequenceClient {
  private static final int CALL_TIMEOUT_MS = 2_000;
  private static final int RETRY_DELAY_MS = 50;
  private static final int TIMEOUT_MS = 4_000;

  private final EventLoop loop;
  private final ClusterContext context;
  private @Nullable RpcClient rpc;

  SequenceClient(EventLoop loop, ClusterContext context) {
    this.loop = loop;
    this.context = context;
  }

  CompletableFuture<List<Long>> fetchNextValues(SequenceRequest request) {
    CompletableFuture<SequenceRequest.Answer> answer = new CompletableFuture<>();
    loop.execute(() -> sendRequest(request, loop.nowMs() + TIMEOUT_MS, answer));
    return answer.thenApply(SequenceRequest.Answer::requireValues);
  }

  private void sendRequest(
      SequenceRequest request, long deadlineMs, CompletableFuture<SequenceRequest.Answer> answer) {
    Consumer<@Nullable ByteReader> onResponse =
        response -> {
          if (response != null) {
            answer.complete(SequenceRequest.Answer.decode(response));
          } else if (loop.nowMs() < deadlineMs) {
            loop.schedule(RETRY_DELAY_MS, () -> sendRequest(request, deadlineMs, answer));
          } else {
            answer.completeExceptionally(
                TwofoldException.unavailable(
                    "shard %s, which logs the values of sequences, does not answer"
                        .formatted(SequenceServer.SHARD)));
          }
        };
    int nodeId = context.router().getLeaderNodeId(Endpoint.SEQUENCES, SequenceServer.SHARD);
    if (nodeId == ShardRouter.NO_LEADER) {
      onResponse.accept(null);
      return;
    }
    if (rpc == null) {
      rpc = new RpcClient(loop, Endpoint.SEQUENCE_NODE_ADDRESS);
    }
    rpc.call(
        nodeId,
        Endpoint.SEQUENCES.getAddress(SequenceServer.SHARD),
        request,
        CALL_TIMEOUT_MS,
        onResponse);
  }
}
