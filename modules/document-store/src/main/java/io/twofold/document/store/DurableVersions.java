package io.twofold.document.store;

import io.twofold.replication.ReplicatedStore;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports written versions once they are durable, with one callback for several of a Raft entry.
 */
final class DurableVersions {
  private static final int BATCH_CAPACITY = 16;

  private final ReplicatedStore records;
  private @Nullable Batch openBatch;
  private final Runnable batchCloser = this::closeBatch;

  private static final class Batch implements Runnable {
    final LongConsumer[] callbacks = new LongConsumer[BATCH_CAPACITY];
    final long[] versions = new long[BATCH_CAPACITY];
    int size;

    void add(LongConsumer callback, long version) {
      callbacks[size] = callback;
      versions[size++] = version;
    }

    @Override
    public void run() {
      for (int index = 0; index < size; index++) {
        callbacks[index].accept(versions[index]);
      }
    }
  }

  DurableVersions(ReplicatedStore records) {
    this.records = records;
  }

  /** Adds a version whose records the caller has just written. */
  void add(LongConsumer callback, long version) {
    if (callback instanceof LoggedWriteCallback logged) {
      logged.acceptLogged(version);
      return;
    }
    Batch batch = openBatch;
    if (batch != null && batch.size < BATCH_CAPACITY) {
      batch.add(callback, version);
    } else {
      batch = new Batch();
      batch.add(callback, version);
      openBatch = batch;
      records.writeAtBatchEnd(batchCloser);
      records.whenDurable(batch);
    }
  }

  private void closeBatch() {
    openBatch = null;
  }
}
