package io.twofold.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Gives each location with unfinished tasks threads of its own. A call of a file system has no
 * timeout, so a location that hangs must not delay another one. Thread-safe.
 */
public final class LocationWorkers {
  private static final class Lane {
    final Executor worker;
    final AtomicInteger taskCount = new AtomicInteger();
    String url = "";

    Lane(Executor worker) {
      this.worker = worker;
    }
  }

  private final Supplier<Executor> workerFactory;
  private final List<Lane> lanes = new ArrayList<>();

  public LocationWorkers(Supplier<Executor> workerFactory) {
    this.workerFactory = workerFactory;
    lanes.add(new Lane(workerFactory.get()));
  }

  public Executor getWorker(String url) {
    return task -> {
      Lane lane = acquireLane(url);
      lane.worker.execute(
          () -> {
            try {
              task.run();
            } finally {
              lane.taskCount.decrementAndGet();
            }
          });
    };
  }

  private synchronized Lane acquireLane(String url) {
    Lane chosen =
        lanes.stream()
            .filter(lane -> lane.url.equals(url))
            .findFirst()
            .or(() -> lanes.stream().filter(lane -> lane.taskCount.get() == 0).findFirst())
            .orElse(null);
    if (chosen == null) {
      chosen = new Lane(workerFactory.get());
      lanes.add(chosen);
    }
    chosen.url = url;
    chosen.taskCount.incrementAndGet();
    return chosen;
  }
}
