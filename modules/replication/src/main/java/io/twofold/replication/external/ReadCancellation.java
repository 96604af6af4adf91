package io.twofold.replication.external;

import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import java.util.function.BooleanSupplier;

/** Tells a worker that its read is no longer needed, which only the loop can evaluate (R31). */
public final class ReadCancellation {
  /** The cause with which a view fails a cancelled read. The view stays usable. */
  public static final String CAUSE = "the read has outlasted its request";

  private static final int POLL_INTERVAL_MS = 50;

  private final Cancellable timer;
  private volatile boolean isCancelled;

  /** Polls {@code isNeeded} until {@link #stopPolling}. */
  public ReadCancellation(EventLoop loop, BooleanSupplier isNeeded) {
    isCancelled = !isNeeded.getAsBoolean();
    timer =
        loop.scheduleRepeating(
            POLL_INTERVAL_MS,
            () -> {
              if (!isNeeded.getAsBoolean()) {
                isCancelled = true;
              }
            });
  }

  /** Thread-safe. The result of a cancelled read may be incomplete. */
  public boolean isCancelled() {
    return isCancelled;
  }

  public void stopPolling() {
    timer.cancel();
  }
}
