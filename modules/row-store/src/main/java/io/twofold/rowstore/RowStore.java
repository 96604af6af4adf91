package io.twofold.rowstore;

import io.twofold.replication.ClusterContext;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.TableLayouts;

/** The service of a row shard's leader. */
public final class RowStore implements LeaderService {
  private final ClusterContext context;

  /** Shared by a node's shards, because the layouts of a large catalog take tens of MiB. */
  private final TableLayouts layouts = new TableLayouts();

  public RowStore(ClusterContext context) {
    this.context = context;
  }

  @Override
  public void start(ReplicatedStore store) {
    start(store, StoreRestrictions.NONE);
  }

  /** Starts serving from a store whose rows lie in an external database. */
  public void start(ReplicatedStore store, StoreRestrictions restrictions) {
    new RowParticipant(store, restrictions, context, layouts).start();
  }
}
