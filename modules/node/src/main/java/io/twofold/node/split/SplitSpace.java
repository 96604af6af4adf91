package io.twofold.node.split;

import io.twofold.raft.LogPosition;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether a node's disk can take one more split (R28). Confined to the parent's loop. */
final class SplitSpace {
  private final Supplier<CompletableFuture<Long>> sharedBytesReader;
  private final long diskReserveBytes;
  private CompletableFuture<Long> sharedBytes = new CompletableFuture<>();
  private long measuredAttemptId;

  SplitSpace(Supplier<CompletableFuture<Long>> sharedBytesReader, long diskReserveBytes) {
    this.sharedBytesReader = sharedBytesReader;
    this.diskReserveBytes = diskReserveBytes;
  }

  /** Returns the report of a node that must not start the mirror of this attempt now, or null. */
  @Nullable ForkReport findObstacle(long attemptId, long shardBytes, long headroomBytes) {
    if (measuredAttemptId != attemptId || sharedBytes.isCompletedExceptionally()) {
      measuredAttemptId = attemptId;
      sharedBytes = sharedBytesReader.get();
    }
    if (sharedBytes.state() != CompletableFuture.State.SUCCESS) {
      return ForkReport.PREPARING;
    }
    // Compactions replace the shared files before the foreign keys are deleted. Those of several
    // splits run at once, and the originals stay until the last has ended.
    long earlierBytes = sharedBytes.join();
    long requiredBytes =
        shardBytes + earlierBytes + Math.min(2 * earlierBytes, shardBytes + diskReserveBytes);
    if (requiredBytes <= headroomBytes) {
      return null;
    }
    String reason =
        "the disk can spare %d bytes, and the shard has %d".formatted(headroomBytes, shardBytes);
    return new ForkReport(
        ForkReport.State.REFUSED,
        LogPosition.ORIGIN,
        earlierBytes == 0
            ? reason
            : reason
                + "; it needs %d until compactions have separated the shards of earlier splits, so repeat it later"
                    .formatted(requiredBytes));
  }
}
