package io.twofold.node.split;

import io.twofold.document.store.DocumentFormat;
import io.twofold.model.Role;
import io.twofold.replication.Drainable;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.storage.KeyRange;
import java.util.function.BooleanSupplier;

/**
 * Waits until a leader's shard has no attempt, no record of one from any term (R62), and nothing to
 * flush (R92).
 */
final class Drain {
  /**
   * Most prepared attempts end sooner by themselves. The others wait for a lock on another shard.
   */
  private static final int PREEMPTION_INTERVAL_MS = 20;

  private final ReplicatedStore store;
  private final Drainable participant;
  private final BooleanSupplier flusher;
  private final Runnable onDrained;
  private long preemptionTimeMs;
  private int minAttemptCount;
  private long progressTimeMs;
  private boolean isCancelled;

  private Drain(
      ReplicatedStore store, Drainable participant, BooleanSupplier flusher, Runnable onDrained) {
    this.store = store;
    this.participant = participant;
    this.flusher = flusher;
    this.onDrained = onDrained;
    this.preemptionTimeMs = store.loop().nowMs() + PREEMPTION_INTERVAL_MS;
  }

  /** Has {@code participant} refuse new work until the drain is cancelled. */
  static Drain start(
      ReplicatedStore store, Drainable participant, BooleanSupplier flusher, Runnable onDrained) {
    Drain drain = new Drain(store, participant, flusher, onDrained);
    participant.setDraining(true);
    drain.minAttemptCount = participant.getAttemptCount();
    drain.progressTimeMs = store.loop().nowMs();
    drain.pollAttempts();
    return drain;
  }

  /** Returns the time since the start, or since the number of attempts last fell. */
  long getStallDurationMs() {
    return store.loop().nowMs() - progressTimeMs;
  }

  void cancel() {
    isCancelled = true;
    participant.setDraining(false);
  }

  private void pollAttempts() {
    if (isCancelled) {
      return;
    }
    if (participant.getAttemptCount() < minAttemptCount) {
      minAttemptCount = participant.getAttemptCount();
      progressTimeMs = store.loop().nowMs();
    }
    if (!isIdle()) {
      if (store.loop().nowMs() >= preemptionTimeMs) {
        preemptionTimeMs = store.loop().nowMs() + PREEMPTION_INTERVAL_MS;
        participant.preemptAttempts();
      }
      store.loop().schedule(1, this::pollAttempts);
      return;
    }
    KeyRange records =
        KeyRange.ofKeyspace(
            store.shard().role() == Role.ROW
                ? RowKeys.PREPARE_KEYSPACE
                : DocumentFormat.ATTACHMENT_KEYSPACE);
    store.scan(
        records.from(),
        records.to(),
        1,
        1,
        entries -> store.loop().execute(() -> onScanned(entries.isEmpty())));
  }

  private void onScanned(boolean isEmpty) {
    if (isEmpty && !isCancelled && isIdle()) {
      onDrained.run();
    } else {
      store.loop().schedule(ShardSplitter.POLL_INTERVAL_MS, this::pollAttempts);
    }
  }

  private boolean isIdle() {
    return flusher.getAsBoolean() && participant.getAttemptCount() == 0;
  }
}
