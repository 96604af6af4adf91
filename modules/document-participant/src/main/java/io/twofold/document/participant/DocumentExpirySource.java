package io.twofold.document.participant;

import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.WriteTimeStore;
import io.twofold.model.Operation;
import io.twofold.model.ShardId;
import io.twofold.replication.ExpirySource;
import io.twofold.runtime.ByteKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Finds the documents whose last write has reached the cutoff. It reads no body. */
record DocumentExpirySource(ShardId shard, WriteTimeStore store, Predicate<byte[]> isLocked)
    implements ExpirySource {
  @Override
  public void scanExpired(ExpirySource.Query query, Consumer<ExpirySource.Page> callback) {
    ByteKey fromKey =
        query.fromKey().bytes().length == 0
            ? DocumentKeys.encode(query.policy().storeId(), "")
            : query.fromKey();
    store.scanWriteTimes(
        fromKey, query.maxCount(), stamps -> callback.accept(selectExpired(query, stamps)));
  }

  private ExpirySource.Page selectExpired(
      ExpirySource.Query query, List<WriteTimeStore.Stamp> stamps) {
    String collection = query.store().name();
    List<ExpirySource.Candidate> candidates = new ArrayList<>();
    int lockedCount = 0;
    for (WriteTimeStore.Stamp stamp : stamps) {
      if (query.policy().resolveWriteTimeMs(stamp.writeTimeMs()) <= query.cutoffMs()
          && DocumentKeys.locate(stamp.key(), query.shardMap()).equals(shard)) {
        if (isLocked.test(stamp.key().bytes())) {
          lockedCount++;
          continue;
        }
        String name = DocumentKeys.getName(stamp.key());
        candidates.add(
            new ExpirySource.Candidate(
                new Operation.DocumentCheck(collection, name, "", true, null, null),
                stamp.version(),
                new Operation.DocumentDelete(collection, name)));
      }
    }
    return new ExpirySource.Page(
        stamps.size(),
        lockedCount,
        candidates,
        stamps.isEmpty() ? null : DocumentKeys.getSuccessor(stamps.getLast().key()));
  }
}
