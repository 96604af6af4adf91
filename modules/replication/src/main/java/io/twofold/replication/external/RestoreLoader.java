package io.twofold.replication.external;

import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ReplicatedStore.Entry;
import java.util.Arrays;
import java.util.List;

/**
 * Passes the records that a restore has put in a shard's own storage, from {@code firstKey} on and
 * below {@code endKey}, to its write buffer, at the rate at which the database takes them.
 */
public record RestoreLoader(ReplicatedStore log, byte[] firstKey, byte[] endKey, Target target) {
  private static final int PAGE_RECORD_COUNT = 1_000;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int POLL_INTERVAL_MS = 10;

  /** The store that receives the records. A new leader may pass it a page again. */
  public interface Target {
    boolean isCongested();

    /** {@code nextKey} is the first key of the following page. */
    void writePage(List<Entry> page, byte[] nextKey, Runnable onWritten);

    /**
     * Deletes the records, if there were any, and runs {@code onLoaded} when the shard may serve.
     */
    void finishLoad(Runnable onLoaded);
  }

  void start(Runnable onRecordsFound, Runnable onLoaded) {
    loadPage(firstKey, onRecordsFound, onLoaded);
  }

  private void loadPage(byte[] fromKey, Runnable onRecordsFound, Runnable onLoaded) {
    log.scan(
        fromKey,
        endKey,
        PAGE_RECORD_COUNT,
        PAGE_BYTES,
        page -> {
          if (page.isEmpty()) {
            target.finishLoad(onLoaded);
            return;
          }
          onRecordsFound.run();
          byte[] lastKey = page.getLast().key();
          byte[] nextKey = Arrays.copyOf(lastKey, lastKey.length + 1);
          target.writePage(
              page,
              nextKey,
              () -> runWhenUncongested(() -> loadPage(nextKey, onRecordsFound, onLoaded)));
        });
  }

  private void runWhenUncongested(Runnable task) {
    if (target.isCongested()) {
      log.loop().schedule(POLL_INTERVAL_MS, () -> runWhenUncongested(task));
    } else {
      task.run();
    }
  }
}
