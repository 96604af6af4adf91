package io.twofold.coordinator;

import io.twofold.coordinator.feed.FeedLog;
import io.twofold.replication.ReplicatedStore;

/** Turns a copy of a coordinator shard into the first state of the shard that was split from it. */
public final class CoordinatorInheritance {
  private CoordinatorInheritance() {}

  /**
   * Deletes the commit records and the feed's entries, which the parent delivers (R67). It may be
   * repeated.
   */
  public static void deleteParentRecords(ReplicatedStore child, Runnable onWritten) {
    child.scan(
        new byte[] {CoordinatorKeys.COMMIT_RECORD},
        new byte[] {CoordinatorKeys.COMMIT_RECORD + 1},
        Integer.MAX_VALUE,
        Integer.MAX_VALUE,
        records -> {
          records.forEach(record -> child.deleteTransient(record.key()));
          FeedLog.deleteInheritedEntries(child, onWritten);
        });
  }
}
