package io.twofold.document.external;

import io.twofold.document.json.ValueMapping;
import io.twofold.model.KeyType;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.external.ExternalStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The external databases of all document shards. Thread-safe. */
public interface DocumentDatabases extends ExternalStore {
  /** Returns a shard's part of its database, without contacting it. */
  DocumentDatabase getDatabase(ShardId shard);

  /** Returns the mapping of every shard's database. */
  default ValueMapping getValueMapping() {
    return ValueMapping.VERBATIM;
  }

  /**
   * Checks an existing collection, and lets the next creation of {@code name} keep its documents.
   *
   * @param keyType null for that of its documents
   * @param mayAlter whether its unique indexes may be suspended
   */
  CompletableFuture<CollectionAttachment> attachCollection(
      String name, @Nullable KeyType keyType, boolean mayAlter);

  @Override
  default CompletableFuture<SchemaChange> attach(String name) {
    return attachCollection(name, null, false)
        .thenApply(attachment -> new SchemaChange.CreateCollection(name, attachment.keyType()));
  }

  /**
   * Sets the function that is called, at least once, with the id of a collection in which an
   * operator has accepted another program's write. The collection resumes only after a call has
   * succeeded. The default suits databases that have no other writers.
   */
  default void setAcceptancePublisher(IntFunction<CompletableFuture<?>> publisher) {}

  /**
   * Names the source of the node's newest shard map. Each {@link #getDatabase} keeps the map of its
   * call.
   */
  default void setShardMapSource(Supplier<ShardMap> source) {}

  /** Returns the last known advice on the servers' settings, without contacting them. */
  default List<String> listWarnings() {
    return List.of();
  }
}
