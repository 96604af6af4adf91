package io.twofold.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One thread that runs messages, timers and tasks in iterations.
 *
 * <p>Only {@link #execute}, {@link #register}, {@link #readClockMs} and {@link #getLimit} may be
 * called from other threads. A callback that throws stops the node.
 */
public interface EventLoop extends Executor {
  /** Returns the id of the node that this loop belongs to. */
  int nodeId();

  /** Returns monotonic time, sampled at least once in each iteration. */
  long nowMs();

  /** Samples the clock of {@link #nowMs} now. */
  long readClockMs();

  /** Returns Unix time. It can be wrong and can jump, so no safety property may depend on it. */
  long wallClockMs();

  RandomGenerator random();

  /** Queues a task. Tasks from one thread run in order. */
  @Override
  void execute(Runnable task);

  /** Runs a task once after {@code delayMs}. Scheduling and cancelling take constant time. */
  Cancellable schedule(long delayMs, Runnable task);

  /**
   * Runs a task once at the end of this iteration, before the iteration's messages are flushed.
   * Such a task may register further ones, which also run in this iteration.
   */
  void runAtIterationEnd(Runnable task);

  /**
   * Encodes a message now and sends it at the end of the iteration. It may be lost, delayed,
   * reordered or duplicated, but is never corrupted. {@code nodeId} may be this node.
   */
  void send(int nodeId, int address, Message message);

  /**
   * Delivers this node's messages for {@code address} to {@code handler} on this loop, replacing
   * any earlier handler. A message for an address without a handler is dropped.
   *
   * @param address at least 0 and below 2^20
   */
  Cancellable register(int address, MessageHandler handler);

  /** Returns the value of a limit, which never changes. Only the simulator lowers it. */
  default int getLimit(InternalLimit limit) {
    return limit.defaultValue();
  }

  /** Runs a task every {@code intervalMs} until it is cancelled. */
  default Cancellable scheduleRepeating(long intervalMs, Runnable task) {
    return new RepeatingTimer(this, intervalMs, task);
  }
}
