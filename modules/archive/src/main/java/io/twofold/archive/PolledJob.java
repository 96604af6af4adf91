package io.twofold.archive;

import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one job at a time for a remote caller, who polls for its result. So the caller can tell a
 * slow job from a failed node, and a repeated request starts nothing. Used on one loop.
 */
public final class PolledJob<T> {
  /** The longest wait of one poll. */
  public static final int POLL_TIMEOUT_MS = 400;

  private final EventLoop loop;
  private final List<CompletableFuture<Optional<T>>> polls = new ArrayList<>();
  private String jobUrl = "";
  private @Nullable Object jobKey;

  /** Null once the result has been passed to a poll. */
  private @Nullable CompletableFuture<T> job;

  public PolledJob(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Starts the job with {@code key} unless one is running at {@code url}. One at another location
   * may hang, and is abandoned. Completes with its result, or empty if that takes longer than
   * {@link #POLL_TIMEOUT_MS}.
   */
  public CompletableFuture<Optional<T>> pollResult(
      String url, Object key, Supplier<CompletableFuture<T>> starter) {
    if (!url.equals(jobUrl)) {
      jobUrl = url;
      job = null;
      polls.clear();
    }
    if (job == null || (job.isDone() && !key.equals(jobKey))) {
      deliverResult();
      jobKey = key;
      job = starter.get();
      var _ = job.whenCompleteAsync((_, _) -> deliverResult(), loop);
    }
    CompletableFuture<Optional<T>> poll = new CompletableFuture<>();
    Cancellable timer = loop.schedule(POLL_TIMEOUT_MS, () -> poll.complete(Optional.empty()));
    if (key.equals(jobKey)) {
      polls.add(poll);
      deliverResult();
    }
    return poll.whenComplete((_, _) -> timer.cancel());
  }

  private void deliverResult() {
    polls.removeIf(CompletableFuture::isDone);
    CompletableFuture<T> ended = job;
    if (ended == null || !ended.isDone() || polls.isEmpty()) {
      return;
    }
    job = null;
    for (CompletableFuture<Optional<T>> poll : List.copyOf(polls)) {
      if (ended.isCompletedExceptionally()) {
        poll.completeExceptionally(ended.exceptionNow());
      } else {
        poll.complete(Optional.of(ended.resultNow()));
      }
    }
  }
}
