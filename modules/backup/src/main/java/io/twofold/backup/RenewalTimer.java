package io.twofold.backup;

import io.twofold.runtime.Cancellable;

/** Renews a backup's leases while its other threads wait for the network or the disk. */
public interface RenewalTimer {
  /** Runs {@code task}, which may block, every {@code intervalMs} until it is cancelled. */
  Cancellable scheduleRepeating(long intervalMs, Runnable task);
}
