package io.twofold.snapshot.cut;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcClient;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Calls the views of cuts. Used on one loop, where its futures complete. */
public final class ViewClient {
  private static final long BROADCAST_TIMEOUT_MS = 1_000;
  private static final long FIRST_RESEND_DELAY_MS = 1_000;

  private final EventLoop loop;
  private final RpcClient rpc;

  /** By node id, the last arrival of a response whose call had ended. */
  private final Map<Integer, Long> lateResponseTimesMs = new HashMap<>();

  private final IntPredicate isMember;

  /** Creates a client that calls only members, since node ids come from a snapshot's name. */
  public ViewClient(EventLoop loop, IntPredicate isMember) {
    this.loop = loop;
    this.isMember = isMember;
    this.rpc =
        new RpcClient(
            loop,
            Endpoint.BACKUP_NODE_ADDRESS,
            nodeId -> lateResponseTimesMs.put(nodeId, loop.nowMs()));
  }

  /**
   * Returns the body of the response, resending at growing intervals.
   *
   * @param timeoutCode the code of the error if there is no response
   */
  public CompletableFuture<ByteReader> callView(
      ViewAddress view, ShardRequest request, long timeoutMs, ErrorCode timeoutCode) {
    return callView(view, request, timeoutMs, timeoutMs, timeoutCode);
  }

  /** Like the other overload, but waits up to {@code maxTimeoutMs} while the link is saturated. */
  CompletableFuture<ByteReader> callView(
      ViewAddress view,
      ShardRequest request,
      long timeoutMs,
      long maxTimeoutMs,
      ErrorCode timeoutCode) {
    String cause =
        view.nodeId() == ShardRouter.NO_LEADER
            ? "it has no leader"
            : "its replica did not answer within "
                + timeoutMs
                + " ms"
                + (request.kind() == ShardRequest.Kind.OPEN
                        || request.kind() == ShardRequest.Kind.MARK
                    ? " (backup_hold_timeout)"
                    : "");
    return callNode(
        view.nodeId(),
        Endpoint.BACKUP.getAddress(view.shard()),
        request,
        FIRST_RESEND_DELAY_MS,
        timeoutMs,
        maxTimeoutMs,
        () -> ShardResponse.createError(timeoutCode, view.shard(), cause));
  }

  /**
   * Tells a slow view from a lost one: renews the lease of {@code request} unless {@code response}
   * completes within {@code delayMs}. Completes with whether a renewal was sent and succeeded.
   */
  public CompletableFuture<Boolean> renewIfSlow(
      ViewAddress view,
      ShardRequest request,
      CompletableFuture<?> response,
      long delayMs,
      long timeoutMs) {
    CompletableFuture<Boolean> delayElapsed = response.handle((_, _) -> false);
    Cancellable timer = loop.schedule(delayMs, () -> delayElapsed.complete(true));
    ShardRequest renewal =
        new ShardRequest(ShardRequest.Kind.RENEW, request.cutId(), request.token());
    return delayElapsed.thenCompose(
        isSlow -> {
          timer.cancel();
          return isSlow
              ? callView(view, renewal, timeoutMs, ErrorCode.UNAVAILABLE)
                  .handle((_, failure) -> failure == null)
              : CompletableFuture.completedFuture(false);
        });
  }

  /** Returns whether a response of a node has arrived too late, at or after {@code timeMs}. */
  public boolean hasLateResponseSince(int nodeId, long timeMs) {
    return lateResponseTimesMs.getOrDefault(nodeId, Long.MIN_VALUE) >= timeMs;
  }

  /** Completes with whether all views succeeded, once each has answered or timed out. */
  public CompletableFuture<Boolean> broadcastRequest(
      Collection<ViewAddress> views, ShardRequest request) {
    return CompletableFuture.allOf(
            views.stream()
                .map(view -> callView(view, request, BROADCAST_TIMEOUT_MS, ErrorCode.UNAVAILABLE))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, failure) -> failure == null);
  }

  /**
   * Returns the body of the {@link ShardResponse} from any address, resending like {@link
   * #callView}.
   */
  public CompletableFuture<ByteReader> callNode(
      int nodeId,
      int address,
      Message request,
      long resendDelayMs,
      long timeoutMs,
      long maxTimeoutMs,
      Supplier<TwofoldException> timeoutError) {
    CompletableFuture<Optional<ByteReader>> response = new CompletableFuture<>();
    // The response's buffer is valid only during the callback, so the body is copied there.
    CompletableFuture<ByteReader> body =
        response.thenApply(reader -> ShardResponse.decodeBody(reader.orElseThrow(timeoutError)));
    sendUntilAnswered(nodeId, address, request, resendDelayMs, timeoutMs, maxTimeoutMs, response);
    return body;
  }

  /** The response to any send counts, since a read may wait for memory on its node. */
  private void sendUntilAnswered(
      int nodeId,
      int address,
      Message request,
      long resendDelayMs,
      long timeoutMs,
      long maxTimeoutMs,
      CompletableFuture<Optional<ByteReader>> response) {
    if (!isMember.test(nodeId)) {
      response.complete(Optional.empty());
      return;
    }
    long startMs = loop.nowMs();
    Cancellable call =
        rpc.callUntilCancelled(
            nodeId,
            address,
            request,
            Math.min(resendDelayMs, timeoutMs),
            maxTimeoutMs,
            reader -> {
              long elapsedMs = Math.max(resendDelayMs, loop.nowMs() - startMs);
              if (reader == null && timeoutMs > elapsedMs) {
                sendUntilAnswered(
                    nodeId,
                    address,
                    request instanceof ShardRequest read ? read.shortenTimeout(elapsedMs) : request,
                    2 * resendDelayMs,
                    timeoutMs - elapsedMs,
                    maxTimeoutMs - elapsedMs,
                    response);
              } else {
                response.complete(Optional.ofNullable(reader));
              }
            });
    var _ = response.thenRun(call::cancel);
  }
}
