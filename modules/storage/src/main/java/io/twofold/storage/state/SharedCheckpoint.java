package io.twofold.storage.state;

import io.twofold.storage.Checkpoint;
import io.twofold.storage.Database;
import io.twofold.storage.KeyRange;
import io.twofold.storage.Page;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** A checkpoint that stays open until the store and all its readers have released it. */
final class SharedCheckpoint {
  private static final int PAGE_BYTES = 1 << 20;

  private final Checkpoint data;
  private final CheckpointHeader header;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  SharedCheckpoint(Checkpoint data, CheckpointHeader header) {
    this.data = data;
    this.header = header;
  }

  /** Opens a database's newest checkpoint. Blocks. */
  static SharedCheckpoint open(Database database) throws IOException {
    Checkpoint data = database.openCheckpoint();
    return new SharedCheckpoint(data, CheckpointHeader.read(data));
  }

  Checkpoint getData() {
    return data;
  }

  CheckpointHeader getHeader() {
    return header;
  }

  /** Returns the keys of this checkpoint's transient records. Blocks. */
  List<byte[]> loadTransientKeys() throws IOException {
    List<byte[]> keys = new ArrayList<>();
    for (int keyspace : header.transientKeyspaces().stream().toArray()) {
      KeyRange range = KeyRange.ofKeyspace(keyspace);
      while (true) {
        Page page = data.scan(range, Integer.MAX_VALUE, PAGE_BYTES);
        page.getEntries().forEach(entry -> keys.add(entry.key()));
        if (!page.isFull()) {
          break;
        }
        range = range.startAfter(page.getLastKey());
      }
    }
    return keys;
  }

  SharedCheckpoint retain() {
    referenceCount.incrementAndGet();
    return this;
  }

  /** Drops a reference. Closing can delete files, so the last one does that on {@code worker}. */
  void release(Executor worker) {
    if (referenceCount.decrementAndGet() == 0) {
      worker.execute(data::close);
    }
  }
}
