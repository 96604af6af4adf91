package io.twofold.node;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.replication.external.FlushCheck;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.RpcClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends a {@link FlushCheck} to every shard of a role. Thread-safe. */
final class FlushChecker {
  private static final int CALL_TIMEOUT_MS = 500;
  private static final int RETRY_DELAY_MS = 50;
  private static final int TIMEOUT_MS = 10_000;

  private final EventLoop loop;
  private final ClusterContext context;
  private @Nullable RpcClient rpc;

  FlushChecker(EventLoop loop, ClusterContext context) {
    this.loop = loop;
    this.context = context;
  }

  /**
   * Completes with the fences by shard index once each shard has passed {@code check}, or fails
   * with RETRY and the cause, in a message that starts with {@code outlook}.
   */
  CompletableFuture<List<Long>> waitUntilFlushed(Role role, FlushCheck check, String outlook) {
    List<CompletableFuture<Long>> results = new ArrayList<>();
    for (ShardId shard : context.getShardMap().listShards(role)) {
      CompletableFuture<Long> result = new CompletableFuture<>();
      results.add(result);
      loop.execute(() -> checkShard(shard, check, outlook, loop.nowMs() + TIMEOUT_MS, result));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }

  private void checkShard(
      ShardId shard,
      FlushCheck check,
      String outlook,
      long deadlineMs,
      CompletableFuture<Long> result) {
    Consumer<@Nullable ByteReader> onResponse =
        response -> {
          FlushCheck.Answer answer =
              response == null
                  ? new FlushCheck.Answer("no leader answers", 0)
                  : FlushCheck.Answer.decode(response);
          String problem = answer.problem();
          if (problem == null) {
            result.complete(answer.minFence());
          } else if (loop.nowMs() < deadlineMs) {
            loop.schedule(
                RETRY_DELAY_MS, () -> checkShard(shard, check, outlook, deadlineMs, result));
          } else {
            result.completeExceptionally(
                TwofoldException.unavailable(
                    "%s once shard %s has flushed: %s".formatted(outlook, shard, problem)));
          }
        };
    int nodeId = context.router().getLeaderNodeId(Endpoint.FLUSH_CHECK, shard);
    if (nodeId == ShardRouter.NO_LEADER) {
      onResponse.accept(null);
      return;
    }
    if (rpc == null) {
      rpc = new RpcClient(loop, Endpoint.FLUSH_CHECK_NODE_ADDRESS);
    }
    rpc.call(nodeId, Endpoint.FLUSH_CHECK.getAddress(shard), check, CALL_TIMEOUT_MS, onResponse);
  }
}
