package io.twofold.raft.log;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** Hands the writes of one loop's groups to the writer, once in each iteration. */
final class LoopBatcher {
  private final EventLoop loop;
  private final LogWriter writer;
  private List<LogWrite> writes = new ArrayList<>();
  private long estimatedSize;

  LoopBatcher(EventLoop loop, LogWriter writer) {
    this.loop = loop;
    this.writer = writer;
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Returns about the size of the writes of this iteration. */
  long getPendingBytes() {
    return estimatedSize;
  }

  void add(LogWrite write) {
    if (writes.isEmpty()) {
      loop.runAtIterationEnd(this::submitBatch);
    }
    writes.add(write);
    estimatedSize += write.logRecord.estimateSize();
  }

  private void submitBatch() {
    writer.submit(new WriteBatch(writes, estimatedSize, this));
    writes = new ArrayList<>(writes.size());
    estimatedSize = 0;
  }

  /** Tells each group of its durable writes. Called on the writer's thread. */
  void reportSynced(List<LogWrite> synced) {
    loop.execute(
        () -> {
          for (LogWrite write : synced) {
            requireNonNull(write.group).onSynced(write);
          }
        });
  }
}
