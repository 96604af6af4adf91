package io.twofold.topology.health;

import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardUsage;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Detects a leader that commits nothing: its writes do not become durable, its loop does not run,
 * or it refuses all new work. The probe itself writes and sends nothing.
 */
public final class CommitProbe {
  public static final int STALL_TIMEOUT_MS = 5_000;
  private static final int PROBE_INTERVAL_MS = 250;

  /** The write rate is a moving average over this time. */
  private static final int RATE_WINDOW_MS = 10_000;

  private final ReplicatedStore store;
  private final BooleanSupplier isDiskFull;

  /** Counted in heartbeat intervals, so that a pause of the whole process is no stall. */
  private final AtomicLong timeSinceProgressMs = new AtomicLong();

  private volatile boolean hasProgressed;
  private volatile ShardUsage usage;
  private volatile long writeBytesPerSecond;
  private long usageTimeMs;

  /** Congestion is no stall while {@code isDiskFull}, which the status reports separately. */
  public CommitProbe(ReplicatedStore store, BooleanSupplier isDiskFull) {
    this.store = store;
    this.isDiskFull = isDiskFull;
    this.usage = store.getUsage();
    this.usageTimeMs = store.loop().nowMs();
  }

  /** Probes until the leadership ends. Called on the shard's loop. */
  public void scheduleProbe() {
    store.loop().schedule(PROBE_INTERVAL_MS, this::probeStore);
  }

  private void measureUsage() {
    ShardUsage current = store.getUsage();
    long elapsedMs = store.loop().nowMs() - usageTimeMs;
    long previousRate = writeBytesPerSecond;
    writeBytesPerSecond =
        (previousRate * RATE_WINDOW_MS + 1_000 * (current.appliedBytes() - usage.appliedBytes()))
            / (RATE_WINDOW_MS + elapsedMs);
    usage = current;
    usageTimeMs += elapsedMs;
  }

  private void probeStore() {
    measureUsage();
    AtomicBoolean hadPendingWrites = new AtomicBoolean();
    store.whenDurable(
        () -> {
          if (hadPendingWrites.get() || !store.isCongested() || isDiskFull.getAsBoolean()) {
            timeSinceProgressMs.set(0);
            hasProgressed = true;
          }
          scheduleProbe();
        });
    // Without pending writes the callback has already run.
    hadPendingWrites.set(true);
  }

  /** Thread-safe. */
  public void onHeartbeatInterval() {
    timeSinceProgressMs.addAndGet(Heartbeat.INTERVAL_MS);
  }

  /** Thread-safe. */
  public Heartbeat.Leadership describeLeadership(Set<ShardId> shardsThatNeedFullNode) {
    return new Heartbeat.Leadership(
        store.shard(),
        store.term(),
        hasProgressed,
        timeSinceProgressMs.get(),
        shardsThatNeedFullNode.contains(store.shard()),
        usage.storedBytes(),
        writeBytesPerSecond);
  }
}
