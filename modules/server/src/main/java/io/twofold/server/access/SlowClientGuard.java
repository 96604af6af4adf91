package io.twofold.server.access;

import io.twofold.runtime.RequestMemory;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a client be as slow as it likes until others are refused the memory that it holds, and then
 * disconnects it. Runs on the connection's thread.
 */
public final class SlowClientGuard {
  private static final long CHECK_INTERVAL_MS = 3_000;

  private final RequestMemory.Stage memory;
  private final ScheduledExecutorService ioThread;
  private final Runnable disconnector;

  /** Not null while the memory waits for the client. */
  private @Nullable Future<?> check;

  public SlowClientGuard(
      RequestMemory.Stage memory, ScheduledExecutorService ioThread, Runnable disconnector) {
    this.memory = memory;
    this.ioThread = ioThread;
    this.disconnector = disconnector;
  }

  /** Notes that only the client can free the memory, until {@link #stopWaiting}. */
  public void awaitClient() {
    if (check == null && memory.getByteCount() > 0) {
      check =
          ioThread.scheduleWithFixedDelay(
              () -> {
                if (memory.hasBlockedOthers()) {
                  disconnector.run();
                }
              },
              CHECK_INTERVAL_MS,
              CHECK_INTERVAL_MS,
              TimeUnit.MILLISECONDS);
    }
  }

  public void stopWaiting() {
    if (check != null) {
      check.cancel(false);
      check = null;
    }
  }
}
