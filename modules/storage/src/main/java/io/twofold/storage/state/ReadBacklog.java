package io.twofold.storage.state;

import java.util.ArrayList;
import java.util.List;

/** Keeps a node's readers from producing results faster than its loops take them. Thread-safe. */
final class ReadBacklog {
  private final long capacityBytes;

  private List<Runnable> retries = new ArrayList<>();
  private long byteCount;

  ReadBacklog(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns whether the backlog is full. If so, {@code retry} runs once it has shrunk. */
  synchronized boolean deferIfFull(Runnable retry) {
    boolean isFull = byteCount >= capacityBytes;
    if (isFull) {
      retries.add(retry);
    }
    return isFull;
  }

  void addBytes(long deltaBytes) {
    List<Runnable> dueRetries;
    synchronized (this) {
      byteCount += deltaBytes;
      if (byteCount >= capacityBytes / 2 || retries.isEmpty()) {
        return;
      }
      dueRetries = retries;
      retries = new ArrayList<>();
    }
    dueRetries.forEach(Runnable::run);
  }
}
