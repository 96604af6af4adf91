package io.twofold.document.external;

import io.twofold.model.ShardId;
import io.twofold.replication.external.ExternalStore;

/** The external databases of all document shards. Thread-safe. */
public interface DocumentDatabases extends ExternalStore {
  /** Returns a shard's part of its database, without contacting it. */
  DocumentDatabase getDatabase(ShardId shard);
}
