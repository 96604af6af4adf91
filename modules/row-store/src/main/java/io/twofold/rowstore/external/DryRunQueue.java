package io.twofold.rowstore.external;

import io.twofold.model.ErrorCode;
import io.twofold.rowstore.RowDryRun;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The dry runs of one shard. They wait here, and not in the workers' queue, so that those of ended
 * attempts are skipped after an outage of the database.
 */
final class DryRunQueue {
  private static final int MAX_RUNNING_COUNT = 3;

  private final DatabaseLink link;
  private final ArrayDeque<Task> waitingTasks = new ArrayDeque<>();
  private int runningCount;

  private record Task(
      RowDryRun dryRun,
      RowDatabase.Caller caller,
      BooleanSupplier isNeeded,
      Consumer<RowDryRun.Outcome> callback) {}

  DryRunQueue(DatabaseLink link) {
    this.link = link;
  }

  void addDryRun(RowDryRun dryRun, BooleanSupplier isNeeded, Consumer<RowDryRun.Outcome> callback) {
    while (!waitingTasks.isEmpty() && !waitingTasks.getFirst().isNeeded().getAsBoolean()) {
      waitingTasks.removeFirst();
    }
    waitingTasks.add(new Task(dryRun, link.createCaller(), isNeeded, callback));
    startTasks();
  }

  private void startTasks() {
    while (runningCount < MAX_RUNNING_COUNT && !waitingTasks.isEmpty()) {
      Task task = waitingTasks.removeFirst();
      if (task.isNeeded().getAsBoolean()) {
        runningCount++;
        link.submit(
            link.workers().dryRunners(),
            () -> link.getDatabase().tryWrite(task.caller(), task.dryRun()),
            outcome -> finishTask(task, outcome),
            failure ->
                finishTask(
                    task,
                    failure.isDefect()
                        ? new RowDryRun.Rejected(ErrorCode.TYPE_MISMATCH, failure.getMessage())
                        : new RowDryRun.Failed(
                            link.createError("a dry run failed: " + failure.getMessage()))));
      }
    }
  }

  private void finishTask(Task task, RowDryRun.Outcome outcome) {
    runningCount--;
    if (task.isNeeded().getAsBoolean()) {
      task.callback().accept(outcome);
    }
    startTasks();
  }
}
