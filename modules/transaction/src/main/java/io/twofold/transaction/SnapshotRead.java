package io.twofold.transaction;

import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.index.IndexState;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A command that only reads, as a query of a snapshot and a pure function of the answer.
 *
 * @param continuation is called after {@code evaluator}. Unless it returns null, the command's
 *     result is that of the returned read.
 * @param retainedBytes the memory that the command keeps from its earlier reads during this one
 */
public record SnapshotRead(
    ShardView.Query query,
    Evaluator evaluator,
    Supplier<@Nullable SnapshotRead> continuation,
    long retainedBytes) {
  public SnapshotRead(ShardView.Query query, Evaluator evaluator) {
    this(query, evaluator, () -> null, 0);
  }

  public SnapshotRead withContinuation(Supplier<@Nullable SnapshotRead> next) {
    return new SnapshotRead(query, evaluator, next, retainedBytes);
  }

  public SnapshotRead withRetainedBytes(long byteCount) {
    return new SnapshotRead(query, evaluator, continuation, byteCount);
  }

  /** Computes a command's result on any thread. */
  public interface Evaluator {
    /**
     * Returns what a participant would, or throws an ABORTED {@link TwofoldException}.
     *
     * @param entries committed rows in their stored encoding, or documents as JSON text
     * @param resumeKey where the query's next page starts, or null if its range is exhausted
     */
    byte[] evaluate(List<ReplicatedStore.Entry> entries, byte @Nullable [] resumeKey);
  }

  /**
   * Creates a read that fails unless an index is built (R113). {@code subject} names that index.
   */
  public static SnapshotRead ofBuiltIndex(byte[] stateKey, String subject) {
    return ofKey(
        stateKey,
        state -> {
          if (state == null || !IndexState.decode(state).isBuilt()) {
            throw new TwofoldException(
                Status.RETRY,
                new TransactionError(
                    ErrorCode.SNAPSHOT_LOST, "in this snapshot, " + subject + " is not built"));
          }
          return CommandResults.EMPTY;
        });
  }

  /** Creates the read of one value, which is null if it is absent. */
  public static SnapshotRead ofKey(byte[] key, Function<byte @Nullable [], byte[]> evaluator) {
    return new SnapshotRead(
        ShardView.Query.ofKey(key),
        (entries, _) -> evaluator.apply(entries.isEmpty() ? null : entries.getFirst().value()));
  }
}
