package io.twofold.document.external;

import io.twofold.replication.external.DatabaseHealth;
import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The running calls of a {@link DatabaseSession}. The failure of one abandons the others. */
final class SessionCalls {
  /** A start time that never makes a call slow. */
  private static final long UNMONITORED = Long.MAX_VALUE;

  private final EventLoop loop;
  private final DatabaseHealth health;
  private final Runnable onFailed;
  private final List<Long> startTimesMs = new ArrayList<>();
  private @Nullable Runnable onIdle;
  private int generation;

  SessionCalls(EventLoop loop, DatabaseHealth health, Runnable onFailed) {
    this.loop = loop;
    this.health = health;
    this.onFailed = onFailed;
  }

  /** Changes with each {@link #abandonAll}. */
  int getGeneration() {
    return generation;
  }

  /** Discards the results of the running calls, and runs {@code task} once they have ended. */
  void abandonAll(Runnable task) {
    generation++;
    onIdle = task;
    runIfIdle();
  }

  <T> void await(CompletableFuture<T> call, Consumer<T> onResult) {
    await(call, onResult, _ -> {});
  }

  <T> void await(CompletableFuture<T> call, Consumer<T> onResult, Consumer<String> onFailure) {
    await(call, true, onResult, onFailure);
  }

  /** Unless {@code isMonitored}, the call may be slow without making the database unavailable. */
  <T> void await(
      CompletableFuture<T> call,
      boolean isMonitored,
      Consumer<T> onResult,
      Consumer<String> onFailure) {
    int startGeneration = generation;
    long startMs = isMonitored ? loop.nowMs() : UNMONITORED;
    startTimesMs.add(startMs);
    reportOldestCall();
    Consumer<Runnable> finisher =
        completion -> {
          startTimesMs.remove(Long.valueOf(startMs));
          reportOldestCall();
          if (generation == startGeneration) {
            completion.run();
          } else {
            runIfIdle();
          }
        };
    DatabaseCalls.await(
        loop,
        call,
        result -> finisher.accept(() -> onResult.accept(result)),
        problem ->
            finisher.accept(
                () -> {
                  health.recordFailure(problem);
                  onFailure.accept(problem);
                  onFailed.run();
                }));
  }

  private void reportOldestCall() {
    if (startTimesMs.isEmpty()) {
      health.recordCallEnd();
    } else {
      health.recordCallStart(Collections.min(startTimesMs));
    }
  }

  private void runIfIdle() {
    Runnable task = onIdle;
    if (task != null && startTimesMs.isEmpty()) {
      onIdle = null;
      task.run();
    }
  }
}
