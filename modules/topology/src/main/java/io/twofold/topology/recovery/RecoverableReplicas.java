package io.twofold.topology.recovery;

import io.twofold.model.ShardId;
import io.twofold.replication.Dependencies;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node's replicas and external databases, as a recovery uses them. Called on the first loop. */
public interface RecoverableReplicas {
  /** Stops every replica, or restarts them under the node's current epoch. */
  void setSuspended(boolean isSuspended);

  /** Has each replica read its cut, before it handles a message of the new restart epoch. */
  void onRestartEpochAdopted();

  /** Describes every replica on the node's disk. Completes on any thread. */
  CompletableFuture<List<ReplicaReport>> describeReplicas();

  /** Reads a shard's fence from its external database, or is 0 for a built-in store. */
  CompletableFuture<Long> readDatabaseFence(ShardId shard);

  /** Reads the positions of the archive's latest point, which are none without an archive. */
  CompletableFuture<Dependencies> readArchivedPositions();
}
