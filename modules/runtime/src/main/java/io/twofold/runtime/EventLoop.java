package io.twofold.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.slf4j.LoggerFactory;

/**
 * One thread that runs messages, timers and tasks in iterations.
 *
 * <p>Only {@link #execute}, {@link #register}, {@link #readClockMs}, {@link #getClusterVersion} and
 * {@link #getLimit} may be called from other threads. A callback that throws stops the node.
 */
public interface EventLoop extends Executor {
  /** Extends half a second to the time that the largest request takes at 10 Mbit/s. */
  int SATURATED_TIMEOUT_FACTOR = 64;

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
   * Returns whether a peer has no connection, and its host has refused the latest one. Unlike
   * silence, no pause or overload causes that: the process has ended.
   */
  boolean isPeerDown(int peerNodeId);

  /** Returns whether a transfer to or from a peer is advancing, but limited by the link. */
  boolean isLinkSaturated(int peerNodeId);

  /** Returns whether a peer's bulk data is arriving, behind which its other messages may wait. */
  boolean isReceivingFragments(int peerNodeId);

  /**
   * Returns for how long a backlog of ordinary messages has awaited a peer, or 0. Bulk transfers do
   * not count. Messages for other addresses overtake that backlog, and so cannot measure it.
   */
  long getLinkOverloadMs(int peerNodeId);

  /** Returns whether a series of bulk transfers to a peer keeps the link saturated. */
  boolean hasBulkBacklog(int peerNodeId);

  /**
   * Returns how long to wait now, in the unit of {@code timeout}, before a message to or from a
   * peer counts as lost. On a saturated link it is probably queued, and a copy would lengthen the
   * queue.
   */
  default long scaleTimeout(int peerNodeId, long timeout) {
    return isLinkSaturated(peerNodeId) ? SATURATED_TIMEOUT_FACTOR * timeout : timeout;
  }

  /**
   * Delivers this node's messages for {@code address} to {@code handler} on this loop, replacing
   * any earlier handler. A message for an address without a handler is dropped.
   *
   * @param address at least 0 and below 2^20
   */
  Cancellable register(int address, MessageHandler handler);

  /**
   * Returns the node's cluster version, for {@link Feature#isEnabledAt}, with one volatile read. It
   * may lag the metadata's, and never leads it.
   */
  int getClusterVersion();

  /**
   * Logs the unexpected failure of a pure computation on a request's data, which the caller then
   * rejects (R27). It fails a simulated run. Thread-safe.
   */
  default void reportDefect(RuntimeException failure) {
    LoggerFactory.getLogger(EventLoop.class)
        .error("A computation on a request's data failed unexpectedly", failure);
  }

  /** Returns the value of a limit, which never changes. Only the simulator lowers it. */
  default int getLimit(InternalLimit limit) {
    return limit.defaultValue();
  }

  /** Runs a task every {@code intervalMs} until it is cancelled. */
  default Cancellable scheduleRepeating(long intervalMs, Runnable task) {
    return new RepeatingTimer(this, intervalMs, task);
  }

  /**
   * Counts a step of a transaction. One that is not its only step holds locks through twice as many
   * messages, so a node with many such steps collects shorter batches.
   */
  default void recordStep(boolean isOnlyStep) {}
}
