package io.twofold.server.access;

import io.twofold.coordinator.gateway.CallService;
import io.twofold.model.ClusterService;
import io.twofold.runtime.BufferBudgets;
import org.jspecify.annotations.Nullable;

/** The node's services, and the authenticator that guards them. */
public record GuardedServices(
    Authenticator authenticator,
    CallService transactions,
    RequestTimer timer,
    ClusterService cluster,
    BufferBudgets budgets) {
  /**
   * Returns the services as one caller may use them, or throws {@link TwofoldException}.
   *
   * @param replyBuffer is charged with the results of the session's replies
   */
  public Session openSession(@Nullable String authorization, ClientBuffer replyBuffer) {
    return new Session(
        this, new Grant(authenticator, authorization), new ResultLimits(replyBuffer, null));
  }
}
