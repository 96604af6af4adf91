package io.twofold.simulation;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * A thread pool. A task takes effect atomically after one delay, and its results reach the loops
 * after a second delay, so a result can be stale or lost to a crash.
 */
final class SimulatedWorker implements Executor {
  private static final long BLOCKED_POLL_INTERVAL_US = 10_000;

  private final SimulatedProcess process;
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private final BooleanSupplier isBlocked;
  private int idleThreadCount;

  SimulatedWorker(SimulatedProcess process, int threadCount, BooleanSupplier isBlocked) {
    this.isBlocked = isBlocked;
    this.process = process;
    this.idleThreadCount = threadCount;
  }

  @Override
  public void execute(Runnable task) {
    queue.add(task);
    startNextTask();
  }

  private void startNextTask() {
    if (idleThreadCount > 0 && !queue.isEmpty()) {
      idleThreadCount--;
      Runnable task = queue.remove();
      process.scheduleUs(process.drawWorkerDelayUs(), () -> runTask(task));
    }
  }

  private void runTask(Runnable task) {
    if (isBlocked.getAsBoolean()) {
      process.scheduleUs(BLOCKED_POLL_INTERVAL_US, () -> runTask(task));
      return;
    }
    List<Runnable> results = process.runWorkerTask(task);
    process.scheduleUs(
        process.drawWorkerDelayUs(),
        () -> {
          results.forEach(Runnable::run);
          idleThreadCount++;
          startNextTask();
        });
  }
}
