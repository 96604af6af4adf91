package io.twofold.replication.external;

import io.twofold.model.ClusterStatus;
import io.twofold.model.ShardId;
import org.jspecify.annotations.Nullable;

/** Publishes what shard leaders know of their external databases. Thread-safe. */
public interface DatabaseMonitor {
  /** The problems of a shard that does not serve yet although its database has not failed. */
  String LOADING_ROWS = "restored rows are being loaded";

  String LOADING_DOCUMENTS = "restored documents are being loaded";

  String REPLAYING_ROWS = "it lacks flushed rows, which are being written again";
  String REPLAYING_DOCUMENTS = "it lacks flushed documents, which are being written again";
  String LOST_WRITES = "it has lost acknowledged writes";
  String STARTING = "a new shard leader is starting";

  long SLOW_CALL_MS = 2_000;

  /** The problem of a shard that still waits for a call. */
  String SLOW_CALL = "no answer within " + SLOW_CALL_MS + " ms";

  /**
   * Returns the part of a problem that says that a collection has a document which awaits a repair.
   */
  static String describeUnstorableIn(String collection) {
    return " of collection "
        + collection
        + ", which the shard keeps until it is replaced or deleted";
  }

  /** Replaces the report of {@code shard}. Null withdraws it, at the end of a leadership. */
  void report(ShardId shard, ClusterStatus.@Nullable DatabaseState state);
}
