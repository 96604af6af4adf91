package io.twofold.runtime.system;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One thread whose tasks start at least an interval apart, so that each finds a larger batch. */
final class PacedWorker extends ThreadPoolExecutor {
  private final LongSupplier intervalNs;
  private long startNs;

  PacedWorker(ThreadFactory threads, LongSupplier intervalNs) {
    super(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), threads, new DiscardPolicy());
    this.intervalNs = intervalNs;
  }

  @Override
  protected void beforeExecute(Thread thread, Runnable task) {
    startNs = System.nanoTime();
  }

  @Override
  protected void afterExecute(Runnable task, @Nullable Throwable failure) {
    LockSupport.parkNanos(startNs + intervalNs.getAsLong() - System.nanoTime());
  }
}
