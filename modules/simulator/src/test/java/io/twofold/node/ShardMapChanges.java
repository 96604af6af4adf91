package io.twofold.node;

import io.twofold.model.Catalog;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import java.util.concurrent.CompletableFuture;

/** Changes the shard map of a simulated cluster, which no command does. */
public final class ShardMapChanges {
  private ShardMapChanges() {}

  /** Halves the slot range of {@code parent} in the catalog. It creates no replica of the child. */
  public static CompletableFuture<?> recordSplit(Node node, ShardMap foundingMap, ShardId parent) {
    return node.getTopology()
        .updateMetadata(
            metadata -> {
              Catalog next = metadata.catalog().withVersion(metadata.catalog().version() + 1);
              return metadata.withCatalog(
                  next.withShardMap(
                      next.getShardMap(foundingMap).withSplit(parent, next.version())));
            });
  }
}
