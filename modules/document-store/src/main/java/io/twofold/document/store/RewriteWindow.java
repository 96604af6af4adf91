package io.twofold.document.store;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayDeque;

/**
 * Limits the bytes of the bodies that a shard is rewriting. A small patch can rewrite a whole body,
 * and a committed patch cannot be refused (R30), so those past the limit wait in arrival order.
 */
final class RewriteWindow {
  private static final InternalLimit WINDOW_BYTES =
      new InternalLimit("rewrite_window_bytes", 4 << 20, 1);

  private record Waiter(long byteCount, Runnable onReserved) {}

  private final EventLoop loop;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long reservedBytes;

  RewriteWindow(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Runs {@code onReserved}, possibly at once, when {@code byteCount} is reserved. The last
   * reservation may exceed the limit, so a body of any size is admitted.
   */
  void reserveBytes(long byteCount, Runnable onReserved) {
    if (hasCapacity()) {
      reservedBytes += byteCount;
      onReserved.run();
    } else {
      waiters.add(new Waiter(byteCount, onReserved));
    }
  }

  void releaseBytes(long byteCount) {
    reservedBytes -= byteCount;
    while (!waiters.isEmpty() && hasCapacity()) {
      Waiter waiter = waiters.removeFirst();
      reservedBytes += waiter.byteCount;
      loop.execute(waiter.onReserved);
    }
  }

  private boolean hasCapacity() {
    return reservedBytes < loop.getLimit(WINDOW_BYTES);
  }
}
