package io.twofold.runtime.system;

import java.util.List;
import java.util.concurrent.ThreadFactory;

/**
 * The thread that owns the peer sockets. An iteration reads them, runs the loops that the {@link
 * LoopScheduler} leaves to this thread, and writes one frame to each peer.
 */
final class NetworkThread extends LoopThread {
  private final LoopScheduler scheduler;
  private final PeerTransport transport;
  private final long maxIntervalWithoutLoopsNs;
  private long socketBusyNs;

  /** Whether {@link #block} has just read the sockets. */
  private boolean hasPolled;

  NetworkThread(
      List<SystemEventLoop> loops,
      LoopScheduler scheduler,
      PeerTransport transport,
      SystemRuntime.Options options,
      ThreadFactory threads) {
    // A node that needs only this thread has cores to spare, and spends them on latency.
    super(
        loops,
        new Pacer(0.35, 1, readClockNs()),
        options.getIntervalNs(RuntimeSettings.BATCH_INTERVAL_US),
        threads);
    this.scheduler = scheduler;
    this.transport = transport;
    this.maxIntervalWithoutLoopsNs = options.getIntervalNs(RuntimeSettings.NETWORK_INTERVAL_US);
    transport.setOwner(this);
  }

  @Override
  void run() {
    try {
      super.run();
    } finally {
      transport.close();
    }
  }

  @Override
  void runIteration() {
    long startNs = readClockNs();
    if (!hasPolled) {
      transport.poll();
    }
    hasPolled = false;
    long loopStartNs = readClockNs();
    super.runIteration();
    long loopEndNs = readClockNs();
    transport.flush(loopEndNs);
    long endNs = readClockNs();
    socketBusyNs += (loopStartNs - startNs) + (endNs - loopEndNs);
    scheduler.rebalanceIfDue(socketBusyNs, endNs);
  }

  @Override
  long computeNextStartNs(long startNs) {
    long nextStartNs =
        scheduler.hasLoopThreads()
            ? startNs + (long) (scheduler.getPace() * maxIntervalWithoutLoopsNs)
            : super.computeNextStartNs(startNs);
    if (transport.hasDelayedFrame()) {
      // The selector's timeout has a resolution of a millisecond, which is too coarse here.
      return Math.max(
          nextStartNs, Math.min(transport.findNextFlushNs(), startNs + maxIntervalWithoutLoopsNs));
    }
    return nextStartNs;
  }

  @Override
  long findNextWorkNs() {
    return Math.min(
        super.findNextWorkNs(),
        Math.min(transport.findNextFlushNs(), scheduler.findNextRebalanceNs()));
  }

  @Override
  void block(long timeoutNs) {
    transport.awaitAndPoll(timeoutNs);
    hasPolled = true;
  }

  @Override
  void unblock() {
    transport.interruptPoll();
  }
}
