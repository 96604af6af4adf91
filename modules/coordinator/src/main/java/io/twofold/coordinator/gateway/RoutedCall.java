package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.Coordinator;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request on its way to a coordinator leader, and the receiver of its reply. */
abstract class RoutedCall implements Consumer<CoordinatorReply> {
  /** When the request joined the queue of a {@link LocalLeader}, on the clock of its loop. */
  long arrivalTimeMs;

  private @Nullable CoordinatorRequest request;
  private ShardId shard = ShardId.METADATA;

  /** Set while a leader on this node has the request, in case that leader loses its term. */
  private @Nullable Forwarder fallback;

  static RoutedCall of(CoordinatorRequest request, Consumer<CoordinatorReply> responder) {
    RoutedCall call =
        new RoutedCall() {
          @Override
          void onCoordinatorReply(CoordinatorReply reply) {
            responder.accept(reply);
          }
        };
    call.setCoordinatorRequest(request);
    return call;
  }

  abstract void onCoordinatorReply(CoordinatorReply reply);

  final CoordinatorRequest getCoordinatorRequest() {
    return requireNonNull(request);
  }

  final void setCoordinatorRequest(CoordinatorRequest newRequest) {
    request = newRequest;
  }

  final void setFallback(Forwarder forwarder, ShardId coordinatorShard) {
    fallback = forwarder;
    shard = coordinatorShard;
  }

  /** Receives the reply of a leader on this node. */
  @Override
  public final void accept(CoordinatorReply reply) {
    if (reply.status() == Status.UNKNOWN
        && fallback != null
        && reply.equals(Coordinator.NOT_LEADER)) {
      fallback.resend(shard, getCoordinatorRequest(), arrivalTimeMs, this::onCoordinatorReply);
    } else {
      onCoordinatorReply(reply);
    }
  }
}
