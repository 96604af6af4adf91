package io.twofold.simulation;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Bounds what one loop callback allocates, without the callbacks and worker tasks inside it. */
final class AllocationLimit {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private final long maxBytes;

  /** What the finished calls of {@link #run} inside the current one have allocated. */
  private long nestedBytes;

  AllocationLimit(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Runs {@code task}, and throws if it is a loop callback and has exceeded the limit. */
  void run(Runnable task, boolean isOnLoop) {
    long outerNestedBytes = nestedBytes;
    nestedBytes = 0;
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    task.run();
    long totalBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    long ownBytes = totalBytes - nestedBytes;
    nestedBytes = outerNestedBytes + totalBytes;
    if (isOnLoop && ownBytes > maxBytes) {
      throw new AssertionError(
          "%s allocated %d bytes on a loop; the limit is %d".formatted(task, ownBytes, maxBytes));
    }
  }
}
