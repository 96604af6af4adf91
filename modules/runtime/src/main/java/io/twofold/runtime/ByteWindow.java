package io.twofold.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Limits the bytes of a node's work in progress. Unlike a {@link ByteBudget} it refuses nothing:
 * work past the limit waits. The last reservation may exceed a limit, so one of any size is
 * admitted once the window is empty. Any other must also fit the {@link SharedHeap}. Thread-safe.
 */
public final class ByteWindow {
  private final ByteBudget budget;
  private final long limitBytes;

  /** The shares with a waiter that only the node's limit holds back. They take turns. */
  private final SequencedSet<Share> readyShares = new LinkedHashSet<>();

  private long reservedBytes;

  /** The work of {@link #runBlocking}. */
  public interface Task<E extends Exception> {
    void run() throws E;
  }

  private record Waiter(long byteCount, Runnable onReserved) {}

  /** Creates a window whose bytes count toward {@code budget}. */
  public ByteWindow(ByteBudget budget, long limitBytes) {
    this.budget = budget;
    this.limitBytes = limitBytes;
  }

  /** Opens a part of half the window, so that one stalled shard does not stop the others. */
  public Share openShare(Executor executor) {
    return openShare(executor, limitBytes / 2);
  }

  /**
   * Blocks the calling worker until {@code byteCount} is reserved, and runs {@code task} with it.
   */
  public <E extends Exception> void runBlocking(long byteCount, Task<E> task) throws E {
    Share share = openShare(Runnable::run);
    CompletableFuture<Boolean> admission = new CompletableFuture<>();
    share.reserveBytes(byteCount, () -> admission.complete(true));
    admission.join();
    try {
      task.run();
    } finally {
      share.close();
    }
  }

  private boolean hasCapacity(long byteCount) {
    return reservedBytes == 0
        || (reservedBytes < limitBytes && byteCount <= budget.getFreeHeapBytes());
  }

  /** Opens one shard's part of the window. Its waiters continue on {@code executor}. */
  public Share openShare(Executor executor, long shareLimitBytes) {
    return new Share(executor, shareLimitBytes);
  }

  /** Returns the tasks that resume the admitted waiters, to be run without the lock. */
  private synchronized List<Runnable> admitWaiters() {
    List<Runnable> tasks = new ArrayList<>();
    while (!readyShares.isEmpty()
        && hasCapacity(readyShares.getFirst().waiters.getFirst().byteCount)) {
      Share share = readyShares.removeFirst();
      Waiter waiter = share.waiters.removeFirst();
      share.addBytes(waiter.byteCount);
      tasks.add(() -> share.executor.execute(waiter.onReserved));
    }
    return tasks;
  }

  /** One shard's reservations, which are granted in arrival order. */
  public final class Share {
    private final Executor executor;
    private final long shareLimitBytes;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long shareBytes;
    private boolean isClosed;

    private Share(Executor executor, long shareLimitBytes) {
      this.executor = executor;
      this.shareLimitBytes = shareLimitBytes;
    }

    /** Reserves {@code byteCount} and returns true, unless that needs a wait. */
    public boolean tryReserve(long byteCount) {
      synchronized (ByteWindow.this) {
        boolean hasCapacity =
            !isClosed
                && readyShares.isEmpty()
                && shareBytes < shareLimitBytes
                && hasCapacity(byteCount);
        if (hasCapacity) {
          addBytes(byteCount);
        }
        return hasCapacity;
      }
    }

    /** Runs {@code onReserved}, possibly at once, when {@code byteCount} is reserved. */
    public void reserveBytes(long byteCount, Runnable onReserved) {
      synchronized (ByteWindow.this) {
        if (isClosed) {
          return;
        }
        if (!tryReserve(byteCount)) {
          waiters.add(new Waiter(byteCount, onReserved));
          addBytes(0);
          return;
        }
      }
      onReserved.run();
    }

    /** Counts bytes that admitted work turns out to need. */
    public void forceReserve(long byteCount) {
      synchronized (ByteWindow.this) {
        addBytes(isClosed ? 0 : byteCount);
      }
    }

    /** Also admits the waiters for which other pools have freed the heap meanwhile. */
    public void releaseBytes(long byteCount) {
      synchronized (ByteWindow.this) {
        addBytes(isClosed ? 0 : -byteCount);
      }
      admitWaiters().forEach(Runnable::run);
    }

    /** Releases all bytes and drops the waiters. Later calls do nothing. */
    public void close() {
      synchronized (ByteWindow.this) {
        isClosed = true;
        waiters.clear();
        readyShares.remove(this);
        addBytes(-shareBytes);
      }
      admitWaiters().forEach(Runnable::run);
    }

    private void addBytes(long deltaBytes) {
      shareBytes += deltaBytes;
      reservedBytes += deltaBytes;
      budget.addBytes(deltaBytes);
      if (!waiters.isEmpty() && shareBytes < shareLimitBytes) {
        readyShares.add(this);
      }
    }
  }
}
