package io.twofold.server.access;

import io.twofold.model.ClusterService;
import io.twofold.model.TransactionService;
import org.jspecify.annotations.Nullable;

/** The node's services, and the authenticator that guards them. */
public record GuardedServices(
    Authenticator authenticator, TransactionService transactions, ClusterService cluster) {
  /** Returns the services as one caller may use them, or throws {@link TwofoldException}. */
  public Session openSession(@Nullable String authorization) {
    return new Session(this, authenticator.authenticate(authorization));
  }

  GuardedServices withTransactions(TransactionService newTransactions) {
    return new GuardedServices(authenticator, newTransactions, cluster);
  }
}
