package io.twofold.rowstore;

import io.twofold.replication.ClusterContext;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;

/** The service of a row shard's leader. */
public final class RowStore implements LeaderService {
  private final ClusterContext context;

  public RowStore(ClusterContext context) {
    this.context = context;
  }

  @Override
  public void start(ReplicatedStore store) {
    start(store, StoreRestrictions.NONE);
  }

  /** Starts serving from a store whose rows lie in an external database. */
  public void start(ReplicatedStore store, StoreRestrictions restrictions) {
    new RowParticipant(store, restrictions, context).start();
  }
}
