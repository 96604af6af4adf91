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
import java.util.ArrayDeque;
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
  private final ArrayDeque<Fetch> fetches = new ArrayDeque<>();
  private boolean isFetching;

  private record Fetch(CompletableFuture<ClusterMetadata> result, long deadlineMs) {}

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

  /** Reads the newest version. The callers that arrive during one request share the next. */
  CompletableFuture<ClusterMetadata> fetchMetadata() {
    CompletableFuture<ClusterMetadata> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          fetches.add(new Fetch(result, loop.nowMs() + TOTAL_TIMEOUT_MS));
          if (!isFetching) {
            sendFetch();
          }
        });
    return result;
  }

  private void sendFetch() {
    while (!fetches.isEmpty() && loop.nowMs() >= fetches.getFirst().deadlineMs) {
      fetches.removeFirst().result.completeExceptionally(createTimeoutError(Status.RETRY));
    }
    // The response may miss a change that precedes a later caller.
    int callerCount = fetches.size();
    isFetching = callerCount > 0;
    if (isFetching) {
      callLeader(
          null,
          this::sendFetch,
          current -> {
            for (int index = 0; index < callerCount; index++) {
              fetches.removeFirst().result.complete(current);
            }
            sendFetch();
          });
    }
  }

  private void callLeader(
      @Nullable ClusterMetadata proposal,
      Runnable onUnanswered,
      Consumer<ClusterMetadata> onResponse) {
    int leaderNodeId = router.getLeaderNodeId(Endpoint.METADATA, ShardId.METADATA);
    if (leaderNodeId == ShardRouter.NO_LEADER) {
      loop.schedule(LEADER_POLL_INTERVAL_MS, onUnanswered);
      return;
    }
    rpcClient.call(
        leaderNodeId,
        Endpoint.METADATA.getAddress(ShardId.METADATA),
        writer -> writer.writeOptional(proposal, ClusterMetadata::encode),
        CALL_TIMEOUT_MS,
        TOTAL_TIMEOUT_MS,
        response -> {
          if (response == null) {
            onUnanswered.run();
          } else {
            ClusterMetadata current = ClusterMetadata.decode(response);
            observer.accept(current);
            onResponse.accept(current);
          }
        });
  }

  private static TwofoldException createTimeoutError(Status status) {
    return new TwofoldException(
        status,
        new TransactionError(ErrorCode.UNAVAILABLE, "no leader of the metadata shard answered"));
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
      if (loop.nowMs() >= deadlineMs) {
        result.completeExceptionally(
            createTimeoutError(proposal == null ? Status.RETRY : Status.UNKNOWN));
      } else {
        callLeader(proposal, () -> send(proposal), current -> onResponse(proposal, current));
      }
    }

    private void onResponse(@Nullable ClusterMetadata proposal, ClusterMetadata current) {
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
