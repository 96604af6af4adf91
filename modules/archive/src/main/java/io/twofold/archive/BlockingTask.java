package io.twofold.archive;

import static java.util.Objects.requireNonNull;

import io.twofold.model.TwofoldException;
import io.twofold.objectstore.ObjectStore;
import io.twofold.snapshot.cut.ShardResponse;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Work that blocks on a disk or on the object store. */
public interface BlockingTask<T> {
  T run() throws IOException;

  /**
   * Runs {@code task} on {@code worker}, and completes on {@code loop}. An {@link IOException}
   * becomes UNAVAILABLE, since no fault of the archive may stop a node (B6).
   */
  static <T> CompletableFuture<T> submit(Executor worker, Executor loop, BlockingTask<T> task) {
    return CompletableFuture.supplyAsync(
            () -> {
              try {
                return task.run();
              } catch (IOException e) {
                throw TwofoldException.unavailable(ObjectStore.describeException(e));
              }
            },
            worker)
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  /** Returns the message for operators of a future's failure. An unexpected one is logged. */
  static String describeFailure(Throwable failure) {
    return requireNonNull(ShardResponse.ofFailure(failure).error()).message();
  }
}
