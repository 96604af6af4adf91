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
 * <p>While little is in flight, an item wakes the I/O thread at once. Under load that thread polls
 * instead, up to a millisecond apart, so a producer pays for one queue insertion and no wake-up,
 * and each network write carries many items. With many streams it polls less often, so that this
 * stays true. The owner bounds the number of items.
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

  /** The number of unanswered requests from which the I/O thread polls. */
  public static final int POLLING_THRESHOLD = 16;

  private static final int MIN_POLL_INTERVAL_US = 400;
  private static final int MAX_POLL_INTERVAL_US = 1_000;
  private static final int POLL_INTERVAL_US_PER_REQUEST = 4;

  /** Each further group of this many streams lengthens the interval by its own length. */
  private static final int STREAMS_PER_GROUP = 3;

  private static final int MAX_GROUP_COUNT = 10;
  private static final int MAX_ITEMS_PER_DRAIN = 4096;

  /** Runs on the I/O thread. */
  public interface Sink<T> {
    void accept(T item);

    /** Ends a batch. */
    void flush();

    /** Returns the number of unanswered requests, which measures the load. */
    int getInFlightCount();

    /** Returns the number of streams that share the load. Each poll may cost a packet on each. */
    int getStreamCount();
  }

  private final Queue<T> queue = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private final Executor ioThread;
  private final Sink<T> sink;

  public Batcher(Executor ioThread, Sink<T> sink) {
    this.ioThread = ioThread;
    this.sink = sink;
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

  private long computePollIntervalUs() {
    long intervalUs = (long) sink.getInFlightCount() * POLL_INTERVAL_US_PER_REQUEST;
    int groupCount = sink.getStreamCount() / STREAMS_PER_GROUP;
    return Math.max(MIN_POLL_INTERVAL_US, Math.min(intervalUs, MAX_POLL_INTERVAL_US))
        * Math.max(1, Math.min(groupCount, MAX_GROUP_COUNT));
  }

  private void scheduleNextDrain(int itemCount) {
    if (itemCount > 0
        && itemCount < MAX_ITEMS_PER_DRAIN
        && sink.getInFlightCount() >= POLLING_THRESHOLD) {
      // Netty's own timer spins through the last half millisecond before a deadline.
      CompletableFuture.delayedExecutor(computePollIntervalUs(), TimeUnit.MICROSECONDS, ioThread)
          .execute(this::drain);
      return;
    }
    isDrainScheduled.set(false);
    if (!queue.isEmpty()) {
      requestDrain();
    }
  }
}
