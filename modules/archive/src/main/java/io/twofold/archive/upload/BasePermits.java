package io.twofold.archive.upload;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Limits a node's running bases, since each keeps files from being freed. Thread-safe. */
final class BasePermits {
  private static final int PERMIT_COUNT = 2;

  private final Queue<Runnable> waiters = new ArrayDeque<>();
  private int requestCount;

  /** Runs {@code onAcquired} on {@code loop} once a permit is free. */
  synchronized void acquirePermit(Executor loop, Runnable onAcquired) {
    if (++requestCount <= PERMIT_COUNT) {
      loop.execute(onAcquired);
    } else {
      waiters.add(() -> loop.execute(onAcquired));
    }
  }

  synchronized void releasePermit() {
    requestCount--;
    if (!waiters.isEmpty()) {
      waiters.remove().run();
    }
  }
}
