package io.twofold.replication.external;

import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import java.util.concurrent.CompletableFuture;

/**
 * The fences of an external store, as a recovery compares them with the logs (R40). Thread-safe.
 */
public interface FenceAccess {
  /** Returns the key under which a shard logs the range of its fence. */
  byte[] getLogKey();

  /** Returns the upper end of a logged range. {@code logged} is empty if the key is absent. */
  long decodeMaxFence(byte[] logged);

  /** Returns the fence that the database had confirmed, given a value that is not empty. */
  long decodeMinFence(byte[] logged);

  /** Reads a shard's fence from its database. Needs no leadership. */
  CompletableFuture<Long> readFence(ShardId shard);

  /**
   * Makes the log of a salvaged shard accept a database that is ahead of it, at {@code fence}, and
   * overwrite nothing there with older data. Called before the shard's services start.
   */
  void adoptFence(ReplicatedStore store, long fence);
}
