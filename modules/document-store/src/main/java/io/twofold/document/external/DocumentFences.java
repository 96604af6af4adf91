package io.twofold.document.external;

import io.twofold.model.Catalog;
import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.external.FenceAccess;
import io.twofold.runtime.ByteWriter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The fences of the document databases and of the shards' logs. */
public record DocumentFences(DocumentDatabases databases, Supplier<Catalog> catalog)
    implements FenceAccess {
  @Override
  public byte[] getLogKey() {
    return DocumentFenceFormat.KEY;
  }

  @Override
  public long decodeMaxFence(byte[] logged) {
    return logged.length == 0 ? 0 : DocumentFenceFormat.Range.decode(logged).max();
  }

  @Override
  public CompletableFuture<Long> readFence(ShardId shard) {
    return databases.getDatabase(shard).readFence(catalog.get());
  }

  /** A flush skips the changes that a document's version shows to be applied, so they can stay. */
  @Override
  public void adoptFence(ReplicatedStore store, long fence) {
    store.put(DocumentFenceFormat.KEY, new DocumentFenceFormat.Range(fence, fence).toBytes());
    store.put(RetainedChanges.ADOPTED_FENCE_KEY, new ByteWriter().writeLong(fence).toByteArray());
  }

  @Override
  public long decodeMinFence(byte[] logged) {
    return DocumentFenceFormat.Range.decode(logged).min();
  }
}
