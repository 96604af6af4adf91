package io.twofold.coordinator;

import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tasks that run at the owner's next {@link #runAll}, or once the first has waited too long. */
final class DeferredTasks {
  private final EventLoop loop;
  private final int maxDelayMs;
  private List<Runnable> tasks = new ArrayList<>();
  private @Nullable Cancellable timeout;

  DeferredTasks(EventLoop loop, int maxDelayMs) {
    this.loop = loop;
    this.maxDelayMs = maxDelayMs;
  }

  void add(Runnable task) {
    tasks.add(task);
    if (timeout == null) {
      timeout = loop.schedule(maxDelayMs, this::runAll);
    }
  }

  void runAll() {
    if (timeout != null) {
      timeout.cancel();
      timeout = null;
      List<Runnable> dueTasks = tasks;
      tasks = new ArrayList<>(dueTasks.size());
      dueTasks.forEach(Runnable::run);
    }
  }
}
