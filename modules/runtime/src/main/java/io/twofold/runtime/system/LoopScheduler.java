package io.twofold.runtime.system;

import io.micrometer.core.instrument.Gauge;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;

/**
 * The threads of a node's event loops. It measures the loops' load and moves them between threads
 * as its {@link LoopBalancer} decides. Runs on the network thread, except where noted.
 */
final class LoopScheduler {
  private static final long WINDOW_NS = 100_000_000;

  private final List<SystemEventLoop> loops;
  private final List<LoopThread> threads = new ArrayList<>();
  private final LoopBalancer balancer;
  private final LoopHeadroom headroom;
  private final long[] loopBusyNsAtWindowStart;
  private long socketBusyNsAtWindowStart;
  private long stepCountAtWindowStart;
  private long interactiveStepCountAtWindowStart;
  private long windowStartNs = LoopThread.readClockNs();
  private volatile int threadCount;

  LoopScheduler(
      List<SystemEventLoop> loops,
      PeerTransport transport,
      SystemRuntime.Options options,
      ThreadFactory threadFactory) {
    this.loops = loops;
    this.balancer = new LoopBalancer(options.loopCount(), loops.size());
    this.headroom = new LoopHeadroom(options.loopCount(), loops.size());
    this.loopBusyNsAtWindowStart = new long[loops.size()];
    this.threadCount = balancer.getThreadCount();
    threads.add(new NetworkThread(loops, this, transport, options, threadFactory));
    for (int index = 0; index < loops.size(); index++) {
      threads.add(
          new LoopThread(
              loops,
              new Pacer(0.15, 0.7, windowStartNs),
              options.getIntervalNs(RuntimeSettings.BATCH_INTERVAL_US),
              threadFactory));
    }
    assignLoops();
    Gauge.builder("twofold.loop.threads", () -> threadCount).register(options.meters());
  }

  /** Returns all threads, whether they are in use or not. Thread-safe. */
  List<LoopThread> getThreads() {
    return threads;
  }

  /** Returns whether any loop runs on another thread than the network thread. Thread-safe. */
  boolean hasLoopThreads() {
    return threadCount > 1;
  }

  /**
   * Returns the mean {@linkplain Pacer#getPace pace} of the threads that run loops. Thread-safe.
   */
  double getPace() {
    int count = threadCount;
    int firstIndex = count > 1 ? 1 : 0;
    double sum = 0;
    for (int index = firstIndex; index < count; index++) {
      sum += threads.get(index).pacer.getPace();
    }
    return sum / (count - firstIndex);
  }

  LoopHeadroom getHeadroom() {
    return headroom;
  }

  /** Returns when an idle network thread must wake to measure the other threads. */
  long findNextRebalanceNs() {
    return hasLoopThreads() ? windowStartNs + WINDOW_NS : Long.MAX_VALUE;
  }

  void rebalanceIfDue(long socketBusyNs, long nowNs) {
    double elapsedNs = (double) (nowNs - windowStartNs);
    if (elapsedNs < WINDOW_NS) {
      return;
    }
    double[] loopLoads = new double[loops.size()];
    for (int index = 0; index < loopLoads.length; index++) {
      // Without its running iteration, an overloaded loop would look idle.
      long busyNs =
          loops.get(index).getBusyNs() + loops.get(index).measureRunningIterationNs(nowNs);
      loopLoads[index] = Math.clamp((busyNs - loopBusyNsAtWindowStart[index]) / elapsedNs, 0, 1);
      loopBusyNsAtWindowStart[index] = busyNs;
    }
    double socketLoad = (socketBusyNs - socketBusyNsAtWindowStart) / elapsedNs;
    balancer.rebalance(socketLoad, loopLoads);
    headroom.addMeasurement(loopLoads);
    socketBusyNsAtWindowStart = socketBusyNs;
    windowStartNs = nowNs;
    threadCount = balancer.getThreadCount();
    assignLoops();
    updateInteractiveFraction();
  }

  private void updateInteractiveFraction() {
    long stepCount = loops.stream().mapToLong(SystemEventLoop::getStepCount).sum();
    long interactiveStepCount =
        loops.stream().mapToLong(SystemEventLoop::getInteractiveStepCount).sum();
    double fraction =
        (double) (interactiveStepCount - interactiveStepCountAtWindowStart)
            / Math.max(1, stepCount - stepCountAtWindowStart);
    stepCountAtWindowStart = stepCount;
    interactiveStepCountAtWindowStart = interactiveStepCount;
    threads.forEach(thread -> thread.pacer.setInteractiveFraction(fraction));
  }

  private void assignLoops() {
    for (int index = 0; index < loops.size(); index++) {
      loops.get(index).assignTo(threads.get(balancer.getThreadIndex(index)));
    }
  }
}
