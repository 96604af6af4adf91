package io.twofold.document.store;

import io.twofold.replication.ReplicatedStore;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reports written versions once they are durable, with one callback for each Raft entry. */
final class DurableVersions {
  private final ReplicatedStore records;
  private final Runnable batchCloser = this::closeBatch;
  private @Nullable Batch openBatch;
  private int lastBatchSize;

  private static final class Batch implements Runnable {
    LongConsumer[] callbacks;
    long[] versions;
    int size;

    Batch(int capacity) {
      callbacks = new LongConsumer[capacity];
      versions = new long[capacity];
    }

    void add(LongConsumer callback, long version) {
      if (size == versions.length) {
        callbacks = Arrays.copyOf(callbacks, 2 * size);
        versions = Arrays.copyOf(versions, 2 * size);
      }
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
    if (openBatch != null) {
      openBatch.add(callback, version);
      return;
    }
    Batch batch = new Batch(lastBatchSize + 4);
    batch.add(callback, version);
    openBatch = batch;
    records.writeAtBatchEnd(batchCloser);
    records.whenDurable(batch);
  }

  private void closeBatch() {
    lastBatchSize = openBatch == null ? 0 : openBatch.size;
    openBatch = null;
  }
}
