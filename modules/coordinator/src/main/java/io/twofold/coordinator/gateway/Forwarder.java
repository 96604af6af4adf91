package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.Coordinator;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.RpcClient;
import java.util.function.Consumer;

/**
 * Delivers requests from one loop to coordinator leaders on any node, and resends them when the
 * leader changes or stays silent, which every request allows.
 */
final class Forwarder {
  private static final int POLL_INTERVAL_MS = 25;

  /** The time that a coordinator gets to answer beyond the request's own timeout. */
  private static final int GRACE_MS = 1_000;

  /** The silence after which a request or its reply counts as lost. It doubles with each resend. */
  private static final int FIRST_RESEND_DELAY_MS = 500;

  private final EventLoop loop;
  private final ShardRouter router;
  private final RpcClient rpcClient;
  private final int serverAddress;

  Forwarder(EventLoop loop, ShardRouter router, int responseAddress, int serverAddress) {
    this.loop = loop;
    this.router = router;
    this.rpcClient = new RpcClient(loop, responseAddress);
    this.serverAddress = serverAddress;
  }

  /**
   * Forwards a request. Callable from any thread.
   *
   * @param wasSent whether a leader has already received the request
   */
  void forward(
      ShardId shard,
      CoordinatorRequest request,
      boolean wasSent,
      Consumer<CoordinatorReply> responder) {
    loop.execute(() -> new Delivery(shard, request, wasSent, responder).poll());
  }

  private final class Delivery {
    private static final long NOT_SENT = -1;

    private final ShardId shard;
    private final CoordinatorRequest request;
    private final Consumer<CoordinatorReply> responder;
    private final long deadlineMs;
    private int sendCount;
    private long sentInTerm = NOT_SENT;
    private long resendAtMs;
    private long resendDelayMs = FIRST_RESEND_DELAY_MS;
    private boolean isAnswered;
    private Cancellable timer = () -> {};

    Delivery(
        ShardId shard,
        CoordinatorRequest request,
        boolean wasSent,
        Consumer<CoordinatorReply> responder) {
      this.shard = shard;
      this.request = request;
      this.sendCount = wasSent ? 1 : 0;
      this.responder = responder;
      int timeoutMs =
          request.kind() == CoordinatorRequest.Kind.BEGIN
              ? RequestBinder.DEFAULT_TIMEOUT_MS
              : request.timeoutMs();
      this.deadlineMs = loop.nowMs() + timeoutMs + GRACE_MS;
    }

    void poll() {
      ShardRouter.Availability availability = router.getAvailability(shard);
      if (availability == ShardRouter.Availability.UNAVAILABLE || loop.nowMs() >= deadlineMs) {
        Status status = sendCount > 0 && request.canDecide() ? Status.UNKNOWN : Status.RETRY;
        answer(
            CoordinatorReply.ofError(
                status, ErrorCode.UNAVAILABLE, "no leader of shard " + shard + " answered"));
        return;
      }
      long term = router.getLeaderTerm(Endpoint.COORDINATOR, shard);
      if (availability == ShardRouter.Availability.AVAILABLE
          && (term != sentInTerm || loop.nowMs() >= resendAtMs)) {
        send(term);
      }
      timer = loop.schedule(POLL_INTERVAL_MS, this::poll);
    }

    private void send(long term) {
      int sendNumber = ++sendCount;
      resendDelayMs = term == sentInTerm ? 2 * resendDelayMs : FIRST_RESEND_DELAY_MS;
      resendAtMs = loop.nowMs() + resendDelayMs;
      sentInTerm = term;
      rpcClient.call(
          router.getLeaderNodeId(Endpoint.COORDINATOR, shard),
          serverAddress,
          writer -> request.encode(writer.writeVarint(shard.index())),
          deadlineMs - loop.nowMs(),
          response -> {
            // The reply to a superseded send says nothing about the later one.
            if (response == null || isAnswered || sendNumber != sendCount) {
              return;
            }
            CoordinatorReply reply = CoordinatorReply.decode(response);
            if (reply.equals(Coordinator.NOT_LEADER)) {
              sentInTerm = NOT_SENT;
            } else if (sendCount > 1 && request.canDecide() && isRefusal(reply)) {
              // Nor does a refusal of the later send say anything about the earlier one.
              answer(
                  CoordinatorReply.ofError(
                      Status.UNKNOWN,
                      ErrorCode.UNAVAILABLE,
                      "an earlier send to shard "
                          + shard
                          + " got no reply, and the latest was refused: "
                          + requireNonNull(reply.error()).message()));
            } else {
              answer(reply);
            }
          });
    }

    /** Returns whether a reply refuses work that another copy of the request may still commit. */
    private boolean isRefusal(CoordinatorReply reply) {
      return reply.status() == Status.RETRY
          ? !reply.equals(Coordinator.STALE_CATALOG)
          : reply.status() == Status.INVALID && request.isBatched();
    }

    private void answer(CoordinatorReply reply) {
      isAnswered = true;
      timer.cancel();
      responder.accept(reply);
    }
  }
}
