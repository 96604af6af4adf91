package io.twofold.replication;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The logic of a shard. A new instance runs for each term in which the local replica leads. */
public interface LeaderService {
  /** Starts serving. {@code store} reflects every write that any earlier leader made durable. */
  void start(ReplicatedStore store);

  /**
   * Returns a service that runs {@code task} {@code delayMs} after its start and after each run.
   */
  static LeaderService createPeriodic(long delayMs, Supplier<CompletableFuture<?>> task) {
    return new LeaderService() {
      @Override
      public void start(ReplicatedStore store) {
        store
            .loop()
            .schedule(
                delayMs, () -> task.get().whenCompleteAsync((_, _) -> start(store), store.loop()));
      }
    };
  }
}
