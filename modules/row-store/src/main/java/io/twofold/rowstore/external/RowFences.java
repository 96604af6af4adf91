package io.twofold.rowstore.external;

import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.external.FenceAccess;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The batch numbers of the row databases and of {@link FlushState}. */
record RowFences(Function<ShardId, CompletableFuture<Long>> fenceReader) implements FenceAccess {
  @Override
  public byte[] getLogKey() {
    return FlushState.KEY;
  }

  @Override
  public long decodeMaxFence(byte[] logged) {
    return logged.length == 0 ? 0 : FlushState.decode(logged).issuedNumber();
  }

  @Override
  public CompletableFuture<Long> readFence(ShardId shard) {
    return fenceReader.apply(shard);
  }

  /** A row has no version, so a dirty one may be older than the database's. */
  @Override
  public void adoptFence(ReplicatedStore store, long fence) {
    store.deleteRange(DirtySet.FIRST_KEY, DirtySet.END_KEY);
    store.put(FlushState.KEY, new FlushState(fence, fence, 0).toBytes());
  }

  @Override
  public long decodeMinFence(byte[] logged) {
    return FlushState.decode(logged).clearedNumber();
  }
}
