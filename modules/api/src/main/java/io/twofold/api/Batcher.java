package io.twofold.api;

import io.grpc.netty.shaded.io.netty.channel.SingleThreadEventLoop;
import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import io.twofold.model.Limits;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Hands items from any thread to one I/O thread in batches.
 *
 * <p>At a low rate an item wakes the I/O thread at once. At a high rate that thread instead sleeps
 * for a {@link BatchInterval} after each pass that has found items. Neither a producer nor an
 * arriving packet then wakes it, and each read and write carries many requests.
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

  /** A timer of an I/O thread fires up to this much late. */
  private static final long SELECTOR_RESOLUTION_NANOS = 1_000_000;

  /** Runs on the I/O thread. */
  public interface Sink<T> {
    /** Handles a batch, which may be empty, and returns the number of streams that it wrote to. */
    int accept(List<T> items);

    /** Returns whether the sink has left work for the next batch, which then follows at once. */
    default boolean isBehind() {
      return false;
    }
  }

  /** The three queues are guarded by {@code this}. */
  private final Queue<T> items = new ArrayDeque<>();

  private final Queue<T> urgentItems = new ArrayDeque<>();
  private final Queue<T> heldItems = new ArrayDeque<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();

  private final List<T> batch = new ArrayList<>();
  private final SingleThreadEventLoop ioThread;
  private final Sink<T> sink;
  private final BatchInterval interval = new BatchInterval(System.nanoTime());
  private long passStartNanos;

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

  /** Like {@link #add}, for an item that waits for the next tick of a {@link TickSchedule}. */
  public void addAtTick(T item, int periodMs) {
    boolean isFirst;
    synchronized (this) {
      isFirst = heldItems.isEmpty();
      heldItems.add(item);
    }
    if (isFirst) {
      scheduleTick(periodMs);
    }
  }

  private void scheduleTick(int periodMs) {
    long delayNanos =
        TickSchedule.computeDelay(
            ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()),
            TimeUnit.MILLISECONDS.toNanos(periodMs));
    long tickNanos = System.nanoTime() + delayNanos;
    try {
      Future<?> unused =
          ioThread.schedule(
              () -> onTick(tickNanos),
              delayNanos - SELECTOR_RESOLUTION_NANOS,
              TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException stopped) {
      // The items stay queued for removeAll.
    }
  }

  private void onTick(long tickNanos) {
    LockSupport.parkNanos(tickNanos - System.nanoTime());
    releaseHeldItems();
    requestDrain();
  }

  private synchronized void releaseHeldItems() {
    items.addAll(heldItems);
    heldItems.clear();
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
    releaseHeldItems();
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
    passStartNanos = System.nanoTime();
    moveItems(batch, MAX_ITEMS_PER_DRAIN);
    boolean isFull = batch.size() == MAX_ITEMS_PER_DRAIN;
    boolean isEmpty = batch.isEmpty();
    try {
      interval.recordBatch(sink.accept(batch));
    } finally {
      batch.clear();
      // gRPC writes in a task of its own, which must run before the sleep.
      ioThread.executeAfterEventLoopIteration(() -> endPass(isEmpty, isFull || sink.isBehind()));
    }
  }

  private void endPass(boolean isEmpty, boolean isBehind) {
    long nowNanos = System.nanoTime();
    long intervalNanos = interval.getNanos(nowNanos);
    if (ioThread.isShuttingDown() || ((isEmpty || intervalNanos == 0) && !isBehind)) {
      isDrainScheduled.set(false);
      if (hasItems()) {
        requestDrain();
      }
      return;
    }
    if (!isBehind) {
      LockSupport.parkNanos(passStartNanos + intervalNanos - nowNanos);
    }
    ioThread.execute(this::drain);
  }
}
