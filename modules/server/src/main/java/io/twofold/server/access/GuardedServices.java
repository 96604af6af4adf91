package io.twofold.server.access;

import io.twofold.model.ClusterService;
import io.twofold.model.TransactionService;
import io.twofold.runtime.BufferBudgets;
import org.jspecify.annotations.Nullable;

/** The node's services, and the authenticator that guards them. */
public record GuardedServices(
    Authenticator authenticator,
    TransactionService transactions,
    ClusterService cluster,
    BufferBudgets budgets) {
  /**
   * Returns the services as one caller may use them, or throws {@link TwofoldException}.
   *
   * @param replyBuffer is charged with the results of the session's replies
   */
  public Session openSession(@Nullable String authorization, ClientBuffer replyBuffer) {
    return new Session(this, new Grant(authenticator, authorization), transactions, replyBuffer);
  }
}
