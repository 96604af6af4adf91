package io.twofold.api;

import io.grpc.netty.shaded.io.netty.channel.SingleThreadEventLoop;
import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import io.twofold.model.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Hands items from any thread to one I/O thread in batches.
 *
 * <p>At a low rate an item wakes the I/O thread at once. At a high rate that thread instead sleeps
 * for a {@link BatchInterval} after each pass over its sockets and this queue. Neither a producer
 * nor an arriving packet then wakes it, and each read and write carries many requests.
 *
 * <p>Urgent items precede all others. An I/O thread has at most one batcher, whose owner bounds the
 * number of items.
 */
public final class Batcher<T> {
  /** The largest gRPC message of either side: a request or result at its limit, and framing. */
  public static final int MAX_MESSAGE_BYTES = 2 * Limits.MAX_REQUEST_BYTES;

  /**
   * A fixed HTTP/2 window. Tuning it automatically costs a ping and its answer for each message.
   */
  public static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;

  /** The size at which a sender starts another message. */
  public static final int TARGET_MESSAGE_BYTES = 128 << 10;

  private static final int MAX_ITEMS_PER_DRAIN = 4096;

  /** Runs on the I/O thread. */
  public interface Sink<T> {
    /** Handles a batch, which may be empty, and returns the number of streams that it wrote to. */
    int accept(List<T> items);

    /** Returns whether the sink has left work for the next batch, which then follows at once. */
    default boolean isBehind() {
      return false;
    }
  }

  /** Both queues are guarded by {@code this}. */
  private final Queue<T> items = new ArrayDeque<>();

  private final Queue<T> urgentItems = new ArrayDeque<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();

  private final List<T> batch = new ArrayList<>();
  private final SingleThreadEventLoop ioThread;
  private final Sink<T> sink;
  private final BatchInterval interval = new BatchInterval(System.nanoTime());
  private long passStartNanos = System.nanoTime();

  public Batcher(EventExecutor ioThread, Sink<T> sink) {
    this.ioThread = (SingleThreadEventLoop) ioThread;
    this.sink = sink;
  }

  /** Records the latency of a request that has ended. Runs on the I/O thread. */
  public void recordLatency(long latencyNanos) {
    interval.recordLatency(latencyNanos);
  }

  /** Adds an item. Once the I/O thread has stopped, the item stays queued. Thread-safe. */
  public void add(T item) {
    synchronized (this) {
      items.add(item);
    }
    requestDrain();
  }

  /** Like {@link #add}, for an item that must not wait for a backlog. */
  public void addUrgent(T item) {
    synchronized (this) {
      urgentItems.add(item);
    }
    requestDrain();
  }

  /** Has the sink called soon, even without an item. Thread-safe. */
  public void requestDrain() {
    if (!isDrainScheduled.get() && isDrainScheduled.compareAndSet(false, true)) {
      try {
        ioThread.execute(this::drain);
      } catch (RejectedExecutionException stopped) {
        isDrainScheduled.set(false);
      }
    }
  }

  /** Removes the items that have not reached the sink, so that a closed owner can fail them. */
  public List<T> removeAll() {
    List<T> removedItems = new ArrayList<>();
    moveItems(removedItems, Integer.MAX_VALUE);
    return removedItems;
  }

  private synchronized void moveItems(List<T> target, int maxCount) {
    for (T item; target.size() < maxCount && (item = urgentItems.poll()) != null; ) {
      target.add(item);
    }
    for (T item; target.size() < maxCount && (item = items.poll()) != null; ) {
      target.add(item);
    }
  }

  private synchronized boolean hasItems() {
    return !items.isEmpty() || !urgentItems.isEmpty();
  }

  private void drain() {
    moveItems(batch, MAX_ITEMS_PER_DRAIN);
    boolean isFull = batch.size() == MAX_ITEMS_PER_DRAIN;
    try {
      interval.recordBatch(sink.accept(batch));
    } finally {
      batch.clear();
      // gRPC writes in a task of its own, which must run before the sleep.
      ioThread.executeAfterEventLoopIteration(() -> endPass(isFull || sink.isBehind()));
    }
  }

  private void endPass(boolean isBehind) {
    long nowNanos = System.nanoTime();
    long intervalNanos = interval.getNanos(nowNanos);
    if (ioThread.isShuttingDown() || (intervalNanos == 0 && !isBehind)) {
      isDrainScheduled.set(false);
      if (hasItems()) {
        requestDrain();
      }
      return;
    }
    if (!isBehind) {
      LockSupport.parkNanos(passStartNanos + intervalNanos - nowNanos);
    }
    passStartNanos = System.nanoTime();
    ioThread.execute(this::drain);
  }
}
