package io.twofold.coordinator.gateway;

import io.twofold.coordinator.Call;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.model.ShardId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request on its way to a coordinator leader, and the receiver of its reply. */
abstract class RoutedCall extends Call {
  /** The version of the shard map by which the shard was chosen (R60). */
  long shardMapVersion;

  ShardId shard = ShardId.METADATA;

  /** When the call was routed to a {@link Forwarder}. */
  long forwardTimeMs;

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
    call.setRequest(request);
    return call;
  }

  abstract void onCoordinatorReply(CoordinatorReply reply);

  final void setFallback(Forwarder forwarder) {
    fallback = forwarder;
  }

  @Override
  protected final void onLeaderReply(CoordinatorReply reply) {
    if (fallback != null && reply.redelivery() == CoordinatorReply.Redelivery.RESEND) {
      fallback.resend(this);
    } else {
      onCoordinatorReply(reply);
    }
  }
}
