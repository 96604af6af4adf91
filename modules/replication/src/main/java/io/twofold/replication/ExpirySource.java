package io.twofold.replication;

import io.twofold.model.Catalog;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.Operation;
import io.twofold.model.ShardMap;
import io.twofold.model.StoreName;
import io.twofold.runtime.ByteKey;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the expired records of one shard. Its results may be stale. */
public interface ExpirySource {
  /**
   * A request for one page of a table or collection.
   *
   * @param cutoffMs a record whose time is at most this Unix time has expired
   * @param fromKey empty for the first page
   */
  record Query(
      Catalog catalog,
      ShardMap shardMap,
      StoreName store,
      ExpiryPolicy policy,
      long cutoffMs,
      ByteKey fromKey,
      int maxCount) {}

  /**
   * An expired record that the shard owns and that no transaction has locked.
   *
   * @param check passes only while the record is expired (R80)
   * @param version that {@code check} must find, if the record is a document
   */
  record Candidate(Operation check, long version, Operation deletion) {}

  /**
   * The candidates among {@code scannedCount} records. {@code nextKey} is null after the last page.
   *
   * @param lockedCount the expired records that are no candidates because they are locked
   */
  record Page(
      int scannedCount, int lockedCount, List<Candidate> candidates, @Nullable ByteKey nextKey) {}

  /** If a read of an external database fails, {@code callback} never runs. */
  void scanExpired(Query query, Consumer<Page> callback);
}
