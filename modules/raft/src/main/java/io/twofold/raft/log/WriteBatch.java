package io.twofold.raft.log;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records that become durable atomically.
 *
 * @param source the batcher to notify after the sync, if any
 */
record WriteBatch(List<LogWrite> writes, long estimatedSize, @Nullable LoopBatcher source) {
  /** Returns a batch for which nobody waits. */
  static WriteBatch of(LogRecord logRecord) {
    return new WriteBatch(
        List.of(new LogWrite(logRecord, null, 0)), logRecord.estimateSize(), null);
  }
}
