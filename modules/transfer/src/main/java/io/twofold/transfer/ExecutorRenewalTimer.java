package io.twofold.transfer;

import io.twofold.backup.RenewalTimer;
import io.twofold.runtime.Cancellable;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs the renewals of a snapshot's leases on {@code scheduler}. */
public record ExecutorRenewalTimer(ScheduledExecutorService scheduler) implements RenewalTimer {
  @Override
  public Cancellable scheduleRepeating(long intervalMs, Runnable task) {
    Future<?> renewals =
        scheduler.scheduleAtFixedRate(task, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    return () -> renewals.cancel(false);
  }
}
