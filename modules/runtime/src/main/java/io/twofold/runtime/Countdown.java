package io.twofold.runtime;

import java.util.List;
import java.util.function.BiConsumer;

/** Joins parallel calls on one loop, whose callbacks may be synchronous. */
public final class Countdown implements Runnable {
  private final Runnable onCompleted;
  private int remainingCount;

  /** Creates a callback that runs {@code onCompleted} once it has run {@code count} times. */
  public Countdown(int count, Runnable onCompleted) {
    this.remainingCount = count;
    this.onCompleted = onCompleted;
  }

  /** Starts a task for each item, and runs {@code onCompleted} once each has run its callback. */
  public static <T> void runAll(List<T> items, BiConsumer<T, Runnable> task, Runnable onCompleted) {
    int count = items.size();
    if (count == 0) {
      onCompleted.run();
      return;
    }
    Runnable onItemCompleted = count == 1 ? onCompleted : new Countdown(count, onCompleted);
    for (int i = 0; i < count; i++) {
      task.accept(items.get(i), onItemCompleted);
    }
  }

  @Override
  public void run() {
    if (--remainingCount == 0) {
      onCompleted.run();
    }
  }
}
