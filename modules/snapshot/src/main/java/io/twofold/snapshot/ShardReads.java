package io.twofold.snapshot;

import io.twofold.coordinator.ShardResult;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.snapshot.cut.Cut;
import io.twofold.snapshot.cut.ShardRequest;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.snapshot.cut.ViewAddress;
import io.twofold.snapshot.cut.ViewClient;
import io.twofold.transaction.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects the results of one request from the views of a snapshot.
 *
 * <p>A shard sends small results at once. It only measures large ones, and is asked again once this
 * node has reserved their memory.
 */
final class ShardReads {
  /** A view that is silent for this long counts as lost. */
  private static final long LOST_VIEW_TIMEOUT_MS = 1_000;

  /** What the shards of a request may send unreserved in equal shares. */
  private static final InternalLimit MAX_UNRESERVED_BYTES =
      new InternalLimit("unreserved_snapshot_result_bytes", 2 << 20, 128);

  private static final int MAX_SHARE_COUNT = 8;

  private final EventLoop loop;
  private final ViewClient client;
  private final Cut cut;
  private final long deadlineMs;
  private final ByteBudget.Account memory;
  private final List<ShardResult> results = new ArrayList<>();
  private final Map<ShardId, List<Command>> measuredReads = new TreeMap<>();
  private @Nullable TwofoldException firstRejection;
  private long resultBytes;
  private boolean isReserved = true;

  ShardReads(EventLoop loop, ViewClient client, Cut cut, long deadlineMs, ByteBudget budget) {
    this.loop = loop;
    this.client = client;
    this.cut = cut;
    this.deadlineMs = deadlineMs;
    this.memory = budget.openAccount();
  }

  /** Returns the results that are not empty. */
  CompletableFuture<List<ShardResult>> run(Map<ShardId, List<Command>> commandsByShard) {
    long shareBytes =
        loop.getLimit(MAX_UNRESERVED_BYTES) / Math.min(commandsByShard.size(), MAX_SHARE_COUNT);
    return CompletableFuture.allOf(
            commandsByShard.entrySet().stream()
                .map(
                    part ->
                        readShard(part.getKey(), part.getValue(), shareBytes)
                            .thenAccept(this::reserveResults)
                            .exceptionallyCompose(this::keepRejection))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> fetchMeasuredResults());
  }

  /**
   * Returns the body of a view's response, within the deadline of the request. A timeout is
   * OVERLOADED if the view still answers a renewal, which waits in no queue of reads, or if its
   * node's responses arrive late, since the renewal's response may be behind them.
   */
  CompletableFuture<ByteReader> callView(ViewAddress view, ShardRequest request) {
    long timeoutMs = Math.max(1, deadlineMs - loop.nowMs());
    if (timeoutMs < LOST_VIEW_TIMEOUT_MS) {
      return client.callView(view, request, timeoutMs, ErrorCode.UNAVAILABLE);
    }
    CompletableFuture<ByteReader> response =
        client.callView(view, request, timeoutMs, ErrorCode.SNAPSHOT_LOST);
    long renewalTimeoutMs = Math.max(LOST_VIEW_TIMEOUT_MS, timeoutMs / 2);
    CompletableFuture<Boolean> renewal =
        client.renewIfSlow(view, request, response, timeoutMs - renewalTimeoutMs, renewalTimeoutMs);
    return response.exceptionallyCompose(
        _ ->
            loop.nowMs() < deadlineMs
                ? response
                : renewal.thenCompose(
                    isRenewed ->
                        isRenewed
                                || client.hasLateResponseSince(
                                    view.nodeId(), deadlineMs - renewalTimeoutMs)
                            ? CompletableFuture.failedFuture(
                                ShardResponse.createError(
                                    ErrorCode.OVERLOADED,
                                    view.shard(),
                                    "the read timed out, but the view's node still answers"))
                            : response));
  }

  void releaseMemory() {
    memory.close();
  }

  private void reserveResults(long byteCount) {
    resultBytes += byteCount;
    isReserved =
        isReserved
            && resultBytes <= Limits.MAX_RESULT_BYTES
            && memory.tryReserve(byteCount, ByteBudget.Priority.LOW);
    if (!isReserved) {
      results.clear();
    }
  }

  private CompletableFuture<List<ShardResult>> fetchMeasuredResults() {
    if (firstRejection != null) {
      throw firstRejection;
    }
    if (resultBytes > Limits.MAX_RESULT_BYTES) {
      throw createTooLargeError();
    }
    if (!isReserved) {
      throw new TwofoldException(
          Status.RETRY,
          new TransactionError(
              ErrorCode.OVERLOADED, "unsent results fill buffer_budget on the coordinator node"));
    }
    return CompletableFuture.allOf(
            measuredReads.entrySet().stream()
                .map(part -> readShard(part.getKey(), part.getValue(), Limits.MAX_RESULT_BYTES))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results);
  }

  /** Returns the size of the shard's results. */
  private CompletableFuture<Long> readShard(
      ShardId shard, List<Command> commands, long maxResultBytes) {
    ViewAddress view =
        cut.views().stream()
            .filter(candidate -> candidate.shard().equals(shard))
            .findFirst()
            .orElseThrow(
                () ->
                    TwofoldException.invalid(
                        ErrorCode.MALFORMED, "snapshot has no view of shard " + shard));
    ShardRequest request =
        cut.createRequest(
            ShardRequest.Kind.EXECUTE,
            new ShardRequest.Reads(
                cut.catalogVersion(),
                commands,
                maxResultBytes,
                Math.max(1, deadlineMs - loop.nowMs()),
                loop.random().nextLong()));
    return callView(view, request)
        .thenApply(
            body -> {
              ShardRequest.ReadResults answer = ShardRequest.ReadResults.decode(body);
              addResults(shard, commands, answer.results());
              return answer.byteCount();
            });
  }

  private void addResults(ShardId shard, List<Command> commands, List<byte[]> shardResults) {
    if (shardResults.isEmpty() && measuredReads.put(shard, commands) != null) {
      throw createTooLargeError();
    }
    for (int index = 0; index < shardResults.size(); index++) {
      if (shardResults.get(index).length > 0) {
        results.add(new ShardResult(commands.get(index).operationIndex(), shardResults.get(index)));
      }
    }
  }

  /** Keeps the rejection of the lowest operation, and passes any other failure on. */
  private CompletableFuture<Void> keepRejection(Throwable failure) {
    if (!(failure.getCause() instanceof TwofoldException cause)
        || cause.getStatus() != Status.ABORTED) {
      return CompletableFuture.failedFuture(failure);
    }
    if (firstRejection == null
        || cause.getError().operationIndex() < firstRejection.getError().operationIndex()) {
      firstRejection = cause;
    }
    return CompletableFuture.allOf();
  }

  private static TwofoldException createTooLargeError() {
    return new TwofoldException(
        Status.ABORTED,
        new TransactionError(
            ErrorCode.TOO_LARGE, "results exceed " + Limits.MAX_RESULT_BYTES + " bytes"));
  }

  /**
   * Returns the result of another request's call to {@code view}, unless the deadline precedes it.
   */
  <T> CompletableFuture<T> awaitUntilDeadline(ViewAddress view, CompletableFuture<T> sharedCall) {
    CompletableFuture<T> result = sharedCall.copy();
    Cancellable timer =
        loop.schedule(
            Math.max(1, deadlineMs - loop.nowMs()),
            () ->
                result.completeExceptionally(
                    ShardResponse.createError(
                        ErrorCode.OVERLOADED,
                        view.shard(),
                        "the timeout passed behind another read of its view")));
    return result.whenComplete((_, _) -> timer.cancel());
  }
}
