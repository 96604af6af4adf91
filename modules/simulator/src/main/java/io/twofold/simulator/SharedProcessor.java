package io.twofold.simulator;

import io.twofold.model.TwofoldException;
import io.twofold.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A server's processor, which its calls share equally. The work of a call that times out is lost.
 */
final class SharedProcessor {
  private static final int TICK_MS = 5;
  private static final int TIMEOUT_MS = 5_000;

  private static final class Call {
    final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    long deadlineMs;
    double remainingRecordCount;
  }

  private final SimulatedWorld world;
  private final List<Call> calls = new ArrayList<>();

  /** Is 0 while the capacity is unlimited. */
  private int recordsPerSecond;

  SharedProcessor(SimulatedWorld world) {
    this.world = world;
  }

  void setCapacity(int newRecordsPerSecond) {
    if (recordsPerSecond == 0) {
      world.schedule(TICK_MS, this::runTick);
    }
    recordsPerSecond = newRecordsPerSecond;
  }

  /** Starts {@code operation} once the work for {@code recordCount} records is done. */
  <T> CompletableFuture<T> runCall(int recordCount, Supplier<CompletableFuture<T>> operation) {
    if (recordsPerSecond == 0) {
      return operation.get();
    }
    Call call = new Call();
    call.deadlineMs = world.nowMs() + TIMEOUT_MS;
    call.remainingRecordCount = recordCount;
    calls.add(call);
    return call.completion.thenCompose(_ -> operation.get());
  }

  <T> CompletableFuture<T> timeOutCall() {
    CompletableFuture<T> future = new CompletableFuture<>();
    world.schedule(
        TIMEOUT_MS,
        () -> future.completeExceptionally(TwofoldException.unavailable("the call timed out")));
    return future;
  }

  private void runTick() {
    double share = recordsPerSecond * TICK_MS / 1_000.0 / Math.max(1, calls.size());
    for (Call call : List.copyOf(calls)) {
      call.remainingRecordCount -= share;
      if (call.remainingRecordCount <= 0) {
        call.completion.complete(true);
      } else if (world.nowMs() >= call.deadlineMs) {
        call.completion.completeExceptionally(TwofoldException.unavailable("the call timed out"));
      }
    }
    calls.removeIf(call -> call.completion.isDone());
    world.schedule(TICK_MS, this::runTick);
  }
}
