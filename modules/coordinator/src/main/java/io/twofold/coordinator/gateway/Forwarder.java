package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.Coordinator;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.trace.StageTrace;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.RpcClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers requests from one loop to coordinator leaders on any node, and resends them when the
 * leader changes or stays silent, which every request allows.
 */
final class Forwarder implements CallBatch.Destination {
  private static final int POLL_INTERVAL_MS = 25;

  /** Polls become rarer as deliveries pile up, so that their timers cannot take over the loop. */
  private static final int MAX_POLLS_PER_INTERVAL = 1_000;

  /** The time that a coordinator gets to answer beyond the request's own timeout. */
  private static final int GRACE_MS = 1_000;

  /** The silence after which a request or its reply counts as lost. It doubles with each resend. */
  private static final int FIRST_RESEND_DELAY_MS = 500;

  private static final int MIN_TRANSFER_BYTES_PER_MS = 2_000;

  /** How long a reply without results waits for another send's reply, on an unsaturated link. */
  private static final int RESULTS_TIMEOUT_MS = 5_000;

  /** A reader of the feed sets no timeout, and cannot ask for less than one large entry. */
  private static final int FEED_TRANSFER_TIMEOUT_MS = 120_000;

  private final EventLoop loop;
  private final ShardRouter router;
  private final RpcClient rpcClient;
  private final int leaderAddress;
  private final long clockId;
  private final AtomicInteger forwardedCount;
  private int deliveryCount;

  /**
   * @param clockId tells the monotonic clock of this process from those of earlier ones
   * @param forwardedCount counts the node's calls from {@link #prepare} until their replies
   */
  Forwarder(
      EventLoop loop,
      ShardRouter router,
      int responseAddress,
      int leaderAddress,
      long clockId,
      AtomicInteger forwardedCount) {
    this.forwardedCount = forwardedCount;
    this.clockId = clockId;
    this.loop = loop;
    this.router = router;
    this.rpcClient = new RpcClient(loop, responseAddress);
    this.leaderAddress = leaderAddress;
  }

  /** Starts the timeout of a request that has just arrived. Callable from any thread. */
  void prepare(RoutedCall call) {
    forwardedCount.incrementAndGet();
    call.forwardTimeMs = loop.readClockMs();
  }

  /** Each call has been {@linkplain #prepare prepared}. */
  @Override
  public void submitAll(List<RoutedCall> calls) {
    loop.execute(() -> calls.forEach(this::forward));
  }

  private void forward(RoutedCall call) {
    new Delivery(
            call,
            call.forwardTimeMs,
            0,
            reply -> {
              forwardedCount.decrementAndGet();
              call.onCoordinatorReply(reply);
            })
        .poll();
  }

  /** Forwards a request that a leader on this node has not answered. Callable from any thread. */
  void resend(RoutedCall call) {
    loop.execute(
        () -> new Delivery(call, call.getArrivalTimeMs(), 1, call::onCoordinatorReply).poll());
  }

  private final class Delivery {
    private static final long NOT_SENT = -1;

    private final ShardId shard;
    private final long shardMapVersion;
    private final CoordinatorRequest request;
    private final @Nullable StageTrace trace;
    private final Consumer<CoordinatorReply> responder;
    private final long deadlineMs;

    /** Replaces {@link #deadlineMs} while the link to the leader is saturated. */
    private final long maxDeadlineMs;

    private final List<Cancellable> calls = new ArrayList<>(1);
    private int sendCount;
    private int refusalCount;
    private int unansweredSendCount;
    private long sentInTerm = NOT_SENT;
    private long sentAtMs;
    private long resendDelayMs = FIRST_RESEND_DELAY_MS;
    private Cancellable timer = () -> {};

    /** The answer unless the reply to another send brings the results, or null. */
    private @Nullable CoordinatorReply fallbackReply;

    private long fallbackArrivalTimeMs;

    Delivery(
        RoutedCall call, long arrivalTimeMs, int sendCount, Consumer<CoordinatorReply> responder) {
      this.shard = call.shard;
      this.shardMapVersion = call.shardMapVersion;
      this.request = call.getRequest();
      this.trace = Feature.TRACING.isEnabledAt(loop.getClusterVersion()) ? call.getTrace() : null;
      this.sendCount = sendCount;
      this.responder = responder;
      this.deadlineMs = arrivalTimeMs + request.timeoutMs() + GRACE_MS;
      this.maxDeadlineMs =
          deadlineMs + (request instanceof CoordinatorRequest.Feed ? FEED_TRANSFER_TIMEOUT_MS : 0);
      deliveryCount++;
    }

    void poll() {
      ShardRouter.Availability availability = router.getAvailability(shard);
      long term = router.getLeaderTerm(Endpoint.COORDINATOR, shard);
      int nodeId = router.getLeaderNodeId(Endpoint.COORDINATOR, shard);
      boolean isExpired =
          loop.nowMs() >= (loop.isLinkSaturated(nodeId) ? maxDeadlineMs : deadlineMs);
      if (fallbackReply != null) {
        long waitedMs = loop.nowMs() - fallbackArrivalTimeMs;
        if (isExpired || waitedMs >= loop.scaleTimeout(nodeId, RESULTS_TIMEOUT_MS)) {
          answer(fallbackReply);
          return;
        }
      } else if (availability == ShardRouter.Availability.UNAVAILABLE || isExpired) {
        // To a request with a handle, RETRY would say that no copy of it has applied (R14).
        boolean isInDoubt = request.canDecide() && (sendCount > 0 || request.attempt() != null);
        Status status = isInDoubt ? Status.UNKNOWN : Status.RETRY;
        answer(
            CoordinatorReply.ofError(
                status, ErrorCode.UNAVAILABLE, "no leader of shard " + shard + " answered"));
        return;
      } else if (availability == ShardRouter.Availability.AVAILABLE
          && (term != sentInTerm
              || loop.nowMs() - sentAtMs >= loop.scaleTimeout(nodeId, resendDelayMs))) {
        send(nodeId, term);
      }
      timer =
          loop.schedule(
              POLL_INTERVAL_MS * (1L + deliveryCount / MAX_POLLS_PER_INTERVAL), this::poll);
    }

    private void send(int nodeId, long term) {
      int sendNumber = ++sendCount;
      unansweredSendCount++;
      resendDelayMs =
          term == sentInTerm
              ? 2 * resendDelayMs
              : FIRST_RESEND_DELAY_MS + request.work().parts().length / MIN_TRANSFER_BYTES_PER_MS;
      sentAtMs = loop.nowMs();
      sentInTerm = term;
      // No send outlasts the request's timeout, also while it waits for an earlier one.
      CoordinatorRequest copy =
          request.withTimeoutMs(
              (int)
                  Math.max(1, Math.min(request.timeoutMs(), deadlineMs - GRACE_MS - loop.nowMs())));
      int sendTimeMs = (int) sentAtMs;
      calls.add(
          rpcClient.startCall(
              nodeId,
              leaderAddress,
              writer -> {
                copy.encode(
                    writer
                        .writeVarint(shard.index())
                        .writeVarint(shardMapVersion)
                        .writeVarint(loop.nodeId())
                        .writeLong(clockId)
                        .writeInt(sendTimeMs));
                if (trace != null) {
                  writer.writeString(trace.traceParent());
                }
              },
              maxDeadlineMs - loop.nowMs(),
              response -> {
                if (response != null) {
                  onReply(sendNumber == sendCount, CoordinatorReply.decode(response));
                }
              }));
    }

    private void onReply(boolean isToLatestSend, CoordinatorReply reply) {
      unansweredSendCount--;
      boolean isRefusal = isRefusalOfOneCopy(reply);
      refusalCount += isRefusal ? 1 : 0;
      if (!isToLatestSend || fallbackReply != null) {
        if (holdsForLaterSends(reply)) {
          answerOrAwaitResults(reply);
        } else if (fallbackReply != null && unansweredSendCount == 0) {
          answer(fallbackReply);
        }
      } else if (reply.redelivery() == CoordinatorReply.Redelivery.RESEND) {
        sentInTerm = NOT_SENT;
      } else if (isRefusal && refusalCount < sendCount) {
        answer(
            reply.redelivery() == CoordinatorReply.Redelivery.REBIND
                ? Coordinator.STALE_CATALOG_IN_DOUBT
                : CoordinatorReply.ofError(
                    Status.UNKNOWN, requireNonNull(reply.error()).toInDoubtError()));
      } else {
        answerOrAwaitResults(reply);
      }
    }

    /** A copy repeats an outcome or the results of a step, but a copy of a begin supersedes it. */
    private boolean holdsForLaterSends(CoordinatorReply reply) {
      return switch (reply.status()) {
        case COMMITTED, ABORTED -> true;
        case ACTIVE -> request instanceof CoordinatorRequest.Step && reply.results() != null;
        default -> false;
      };
    }

    /** Only the send that committed gets large results, and a copy's small reply overtakes them. */
    private void answerOrAwaitResults(CoordinatorReply reply) {
      if (unansweredSendCount > 0 && mayLackResultsOfAnotherSend(reply)) {
        fallbackReply = reply;
        fallbackArrivalTimeMs = loop.nowMs();
      } else {
        answer(reply);
      }
    }

    /**
     * A commit step without an id stores no outcome, so its copy is refused as an ended attempt.
     */
    private boolean mayLackResultsOfAnotherSend(CoordinatorReply reply) {
      return reply.status() == Status.COMMITTED
          ? reply.results() == null
          : reply.status() == Status.RETRY && request.id() == null && request.commitStep() != null;
    }

    /**
     * Returns whether a reply refuses work that another copy of the request may still commit. The
     * refusal of a request with a handle means that its attempt has ended for every copy (R14).
     */
    private boolean isRefusalOfOneCopy(CoordinatorReply reply) {
      if (!request.canDecide() || request.attempt() != null) {
        return false;
      }
      return reply.status() == Status.RETRY
          || (reply.status() == Status.INVALID && request.isBatched());
    }

    private void answer(CoordinatorReply reply) {
      deliveryCount--;
      timer.cancel();
      // An unanswered send would keep the request reachable after its reservation has ended.
      calls.forEach(Cancellable::cancel);
      responder.accept(reply);
    }
  }
}
