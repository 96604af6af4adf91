package io.twofold.api;

import io.twofold.model.Limits;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Hands items from any thread to one I/O thread in batches.
 *
 * <p>An item wakes the I/O thread at once, unless the sink asks that thread to poll. A producer
 * then pays for one queue insertion and no wake-up, and each network write carries many items. The
 * owner bounds the number of items.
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

  /** The number of unanswered requests below which polling would save no network write. */
  public static final int POLLING_THRESHOLD = 16;

  private static final int MAX_POLL_INTERVAL_US = 10_000;
  private static final int POLL_INTERVAL_US_PER_STREAM = 330;
  private static final int MAX_ITEMS_PER_DRAIN = 4096;

  /** Runs on the I/O thread. */
  public interface Sink<T> {
    void accept(T item);

    /** Ends a batch. */
    void flush();

    /** Returns how long to collect items before the next batch, or 0 to be woken by the first. */
    int getPollIntervalUs();
  }

  private final Queue<T> queue = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private final Executor ioThread;
  private final Sink<T> sink;

  public Batcher(Executor ioThread, Sink<T> sink) {
    this.ioThread = ioThread;
    this.sink = sink;
  }

  /** Returns the interval that bounds the packet rate when each poll writes to every stream. */
  public static int computePollIntervalUs(int streamCount) {
    return Math.min(streamCount * POLL_INTERVAL_US_PER_STREAM, MAX_POLL_INTERVAL_US);
  }

  /** Adds an item. Once the I/O thread has stopped, the item stays queued. */
  public void add(T item) {
    queue.add(item);
    requestDrain();
  }

  private void requestDrain() {
    if (!isDrainScheduled.get() && isDrainScheduled.compareAndSet(false, true)) {
      try {
        ioThread.execute(this::drain);
      } catch (RejectedExecutionException stopped) {
        isDrainScheduled.set(false);
      }
    }
  }

  /** Removes one item without passing it to the sink, so that a closed owner can fail the rest. */
  public @Nullable T poll() {
    return queue.poll();
  }

  private void drain() {
    int itemCount = 0;
    try {
      for (T item; itemCount < MAX_ITEMS_PER_DRAIN && (item = queue.poll()) != null; itemCount++) {
        sink.accept(item);
      }
      sink.flush();
    } finally {
      scheduleNextDrain(itemCount);
    }
  }

  private void scheduleNextDrain(int itemCount) {
    int intervalUs =
        itemCount > 0 && itemCount < MAX_ITEMS_PER_DRAIN ? sink.getPollIntervalUs() : 0;
    if (intervalUs > 0) {
      // Netty's own timer spins through the last half millisecond before a deadline.
      CompletableFuture.delayedExecutor(intervalUs, TimeUnit.MICROSECONDS, ioThread)
          .execute(this::drain);
      return;
    }
    isDrainScheduled.set(false);
    if (!queue.isEmpty()) {
      requestDrain();
    }
  }
}
