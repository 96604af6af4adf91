package io.twofold.rowstore.external;

import io.twofold.model.TwofoldException;
import io.twofold.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a coordinator, which knows no fence, verify a database before it changes that (R33). A
 * leader advances only an intact fence. So a database that has the advanced fences lacks no batch
 * that was confirmed before the request.
 *
 * @param shardIndexes the row shards that use {@code server}
 */
record FenceConfirmation(
    DatabaseWorkers server, String foundingId, List<Integer> shardIndexes, EventLoop timerLoop) {
  private static final int POLL_INTERVAL_MS = 50;
  private static final int MAX_POLL_COUNT = 100;

  /** Returns the fences by shard index once all have advanced, or fails with RETRY. */
  CompletableFuture<Map<Integer, Long>> confirmFences() {
    CompletableFuture<Map<Integer, Long>> result = new CompletableFuture<>();
    server
        .scanners()
        .execute(
            () -> {
              try {
                pollFences(server.database().openFlushBarrier(foundingId), Map.of(), 0, result);
              } catch (DatabaseException e) {
                result.completeExceptionally(createError(String.valueOf(e.getMessage())));
              }
            });
    return result;
  }

  /** Runs on a worker. The first poll reads the fences that all later ones compare with. */
  private void pollFences(
      RowDatabase.FlushBarrier request,
      Map<Integer, Long> initialFences,
      int pollCount,
      CompletableFuture<Map<Integer, Long>> result) {
    Map<Integer, Long> fences;
    try {
      fences = request.readFences();
    } catch (DatabaseException e) {
      request.close();
      result.completeExceptionally(createError(String.valueOf(e.getMessage())));
      return;
    }
    Map<Integer, Long> baseline = pollCount == 0 ? fences : initialFences;
    List<Integer> pendingIndexes =
        shardIndexes.stream()
            .filter(index -> fences.getOrDefault(index, 0L) <= baseline.getOrDefault(index, 0L))
            .toList();
    if (pendingIndexes.isEmpty()) {
      request.close();
      result.complete(fences);
    } else if (pollCount == MAX_POLL_COUNT) {
      request.close();
      result.completeExceptionally(
          createError(
              "row shards %s have not confirmed that it has their rows".formatted(pendingIndexes)));
    } else {
      Runnable nextPoll = () -> pollFences(request, baseline, pollCount + 1, result);
      timerLoop.execute(
          () -> timerLoop.schedule(POLL_INTERVAL_MS, () -> server.scanners().execute(nextPoll)));
    }
  }

  private TwofoldException createError(String problem) {
    return TwofoldException.unavailable(
        "cannot use " + server.database().getName() + ": " + problem);
  }
}
