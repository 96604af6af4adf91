package io.twofold.bench.workload;

import io.twofold.bench.NodeProcesses;
import io.twofold.bench.slowdown.Slowdown;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** Applies a {@link Slowdown} to nodes, each from a thread of its own. None stays paused. */
final class NodePauser implements AutoCloseable {
  private final NodeProcesses processes;
  private final Slowdown slowdown;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  NodePauser(NodeProcesses processes, Slowdown slowdown) {
    this.processes = processes;
    this.slowdown = slowdown;
  }

  void start(List<String> nodeNames, long seed) {
    SplittableRandom seeds = new SplittableRandom(seed);
    for (String name : nodeNames) {
      RandomGenerator random = seeds.split();
      threads.execute(() -> runCycles(name, nodeNames.indexOf(name), random));
    }
  }

  @Override
  public void close() {
    threads.close();
  }

  /** A signal takes milliseconds to send, so each step has a deadline and not a duration. */
  private void runCycles(String nodeName, int nodeIndex, RandomGenerator random) {
    long startNanos = System.nanoTime();
    while (!threads.isShutdown()) {
      long cycleNanos = System.nanoTime();
      int second = (int) TimeUnit.NANOSECONDS.toSeconds(cycleNanos - startNanos);
      Slowdown.Cycle cycle = slowdown.drawCycle(nodeIndex, second, random);
      if (cycle.pauseMs() > 0) {
        processes.pause(nodeName);
        parkUntil(cycleNanos, cycle.pauseMs());
        processes.resume(nodeName);
      }
      parkUntil(cycleNanos, cycle.pauseMs() + cycle.runMs());
    }
  }

  private static void parkUntil(long startNanos, double offsetMs) {
    LockSupport.parkNanos(startNanos + (long) (offsetMs * 1e6) - System.nanoTime());
  }
}
