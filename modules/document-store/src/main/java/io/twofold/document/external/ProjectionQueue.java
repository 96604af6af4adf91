package io.twofold.document.external;

import io.twofold.document.store.BodyWorker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Passes a shard's reads of large bodies to the worker a few at a time, so that the others can be
 * dropped once their requests have ended (R31).
 */
final class ProjectionQueue {
  private static final int MAX_RUNNING_COUNT = 4;

  private record Projection(
      long byteCount, int bodyBytes, BooleanSupplier isNeeded, Supplier<Runnable> task) {}

  private final BodyWorker worker;
  private final DatabaseSession session;
  private final Deque<Projection> waiting = new ArrayDeque<>();
  private int runningCount;

  ProjectionQueue(BodyWorker worker, DatabaseSession session) {
    this.worker = worker;
    this.session = session;
  }

  /** Runs {@code task}, and then its result on the loop, unless it is not needed at its turn. */
  void submitTask(
      long editBytes, int bodyBytes, BooleanSupplier isNeeded, Supplier<Runnable> task) {
    if (worker.isInline(editBytes + bodyBytes)) {
      task.get().run();
    } else {
      session.retainBody(bodyBytes);
      waiting.add(new Projection(editBytes + bodyBytes, bodyBytes, isNeeded, task));
      startWaiting();
    }
  }

  private void startWaiting() {
    while (runningCount < MAX_RUNNING_COUNT && !waiting.isEmpty()) {
      Projection next = waiting.remove();
      if (!next.isNeeded().getAsBoolean()) {
        session.releaseBody(next.bodyBytes());
        continue;
      }
      runningCount++;
      worker.run(
          next.byteCount(),
          next.task(),
          completion -> {
            runningCount--;
            session.releaseBody(next.bodyBytes());
            completion.run();
            startWaiting();
          });
    }
  }
}
