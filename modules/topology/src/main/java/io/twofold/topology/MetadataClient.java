package io.twofold.topology;

import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.RpcClient;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads and changes the metadata shard's register, linearizably. */
final class MetadataClient {
  private static final int CALL_TIMEOUT_MS = 300;
  private static final int LEADER_POLL_INTERVAL_MS = 20;
  private static final int TOTAL_TIMEOUT_MS = 5_000;

  private final EventLoop loop;
  private final ShardRouter router;
  private final RpcClient rpcClient;
  private final Consumer<ClusterMetadata> observer;

  /** {@code observer} sees every version that a response shows. */
  MetadataClient(
      EventLoop loop, ShardRouter router, int responseAddress, Consumer<ClusterMetadata> observer) {
    this.loop = loop;
    this.router = router;
    this.rpcClient = new RpcClient(loop, responseAddress);
    this.observer = observer;
  }

  /** Applies {@code change} to the newest version, again if another change comes first. */
  CompletableFuture<ClusterMetadata> update(UnaryOperator<ClusterMetadata> change) {
    CompletableFuture<ClusterMetadata> result = new CompletableFuture<>();
    loop.execute(() -> new Update(change, result, loop.nowMs() + TOTAL_TIMEOUT_MS).send(null));
    return result;
  }

  private final class Update {
    private final UnaryOperator<ClusterMetadata> change;
    private final CompletableFuture<ClusterMetadata> result;
    private final long deadlineMs;

    Update(
        UnaryOperator<ClusterMetadata> change,
        CompletableFuture<ClusterMetadata> result,
        long deadlineMs) {
      this.change = change;
      this.result = result;
      this.deadlineMs = deadlineMs;
    }

    void send(@Nullable ClusterMetadata proposal) {
      int leaderNodeId = router.getLeaderNodeId(Endpoint.METADATA, ShardId.METADATA);
      if (loop.nowMs() >= deadlineMs) {
        result.completeExceptionally(
            new TwofoldException(
                proposal == null ? Status.RETRY : Status.UNKNOWN,
                new TransactionError(
                    ErrorCode.UNAVAILABLE, "no leader of the metadata shard answered")));
      } else if (leaderNodeId == ShardRouter.NO_LEADER) {
        loop.schedule(LEADER_POLL_INTERVAL_MS, () -> send(proposal));
      } else {
        rpcClient.call(
            leaderNodeId,
            Endpoint.METADATA.getAddress(ShardId.METADATA),
            writer -> writer.writeOptional(proposal, ClusterMetadata::encode),
            CALL_TIMEOUT_MS,
            TOTAL_TIMEOUT_MS,
            response -> {
              if (response == null) {
                send(proposal);
              } else {
                onResponse(proposal, ClusterMetadata.decode(response));
              }
            });
      }
    }

    private void onResponse(@Nullable ClusterMetadata proposal, ClusterMetadata current) {
      observer.accept(current);
      ClusterMetadata changed;
      try {
        changed = current.equals(proposal) ? current : change.apply(current);
      } catch (TwofoldException e) {
        result.completeExceptionally(e);
        return;
      }
      if (changed.equals(current)) {
        result.complete(current);
      } else {
        send(changed.withNextVersion());
      }
    }
  }
}
