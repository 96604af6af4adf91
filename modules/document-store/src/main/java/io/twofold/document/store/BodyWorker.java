package io.twofold.document.store;

import io.twofold.runtime.EventLoop;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the parsing of large bodies on a worker, so that it does not delay the other shards of the
 * loop. Called on that loop.
 *
 * @param maxInlineBytes the size of the largest input that is parsed on the loop
 */
public record BodyWorker(EventLoop loop, Executor executor, long maxInlineBytes) {
  public boolean isInline(long byteCount) {
    return byteCount <= maxInlineBytes;
  }

  /**
   * Passes the result of {@code task} to {@code callback} on the loop, at once if it is inline.
   *
   * @param task must use nothing that the loop may change
   */
  public <T extends @Nullable Object> void run(
      long byteCount, Supplier<T> task, Consumer<T> callback) {
    if (isInline(byteCount)) {
      callback.accept(task.get());
      return;
    }
    executor.execute(
        () -> {
          T result = task.get();
          loop.execute(() -> callback.accept(result));
        });
  }
}
