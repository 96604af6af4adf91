package io.twofold.backup.snapshot;

import io.twofold.backup.cut.Cut;
import io.twofold.backup.cut.ShardRequest;
import io.twofold.backup.cut.ViewAddress;
import io.twofold.backup.cut.ViewClient;
import io.twofold.coordinator.ShardResult;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.Command;
import io.twofold.transaction.CommandResults;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects the results of one request from the views of a snapshot.
 *
 * <p>All shards are asked at once, each for an equal share of the largest reply. Those that have
 * more are then asked one at a time, so that no more than one reply is ever under way.
 */
final class ShardReads {
  /** A view that is silent for this long counts as lost. */
  private static final long LOST_VIEW_TIMEOUT_MS = 1_000;

  private final EventLoop loop;
  private final ViewClient client;
  private final Cut cut;
  private final long deadlineMs;
  private final ByteBudget.Account memory;
  private final List<ShardResult> results = new ArrayList<>();
  private final NavigableMap<ShardId, List<Command>> oversizeCommands = new TreeMap<>();
  private @Nullable TwofoldException firstRejection;
  private long resultBytes;

  ShardReads(EventLoop loop, ViewClient client, Cut cut, long deadlineMs, ByteBudget budget) {
    this.loop = loop;
    this.client = client;
    this.cut = cut;
    this.deadlineMs = deadlineMs;
    this.memory = budget.openAccount();
  }

  /** Returns the results that are not empty. */
  CompletableFuture<List<ShardResult>> run(Map<ShardId, List<Command>> commandsByShard) {
    long shareBytes = Limits.MAX_RESULT_BYTES / commandsByShard.size();
    return CompletableFuture.allOf(
            commandsByShard.entrySet().stream()
                .map(part -> readShard(part.getKey(), part.getValue(), shareBytes))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> readOversizeShards());
  }

  /** Returns the body of a view's response, within the deadline of the request. */
  CompletableFuture<ByteReader> callView(ViewAddress view, ShardRequest request) {
    long timeoutMs = Math.max(1, deadlineMs - loop.nowMs());
    return client.callView(
        view,
        request,
        timeoutMs,
        timeoutMs < LOST_VIEW_TIMEOUT_MS ? ErrorCode.UNAVAILABLE : ErrorCode.SNAPSHOT_LOST);
  }

  void releaseMemory() {
    memory.close();
  }

  private CompletableFuture<List<ShardResult>> readOversizeShards() {
    Map.Entry<ShardId, List<Command>> part = oversizeCommands.pollFirstEntry();
    if (part == null) {
      return firstRejection == null
          ? CompletableFuture.completedFuture(results)
          : CompletableFuture.failedFuture(firstRejection);
    }
    return readShard(part.getKey(), part.getValue(), Limits.MAX_RESULT_BYTES - resultBytes)
        .thenCompose(
            _ -> {
              if (oversizeCommands.containsKey(part.getKey())) {
                throw new TwofoldException(
                    Status.ABORTED,
                    new TransactionError(
                        ErrorCode.TOO_LARGE,
                        "results exceed " + Limits.MAX_RESULT_BYTES + " bytes"));
              }
              return readOversizeShards();
            });
  }

  private CompletableFuture<Void> readShard(
      ShardId shard, List<Command> commands, long maxResultBytes) {
    ViewAddress view =
        cut.views().stream()
            .filter(candidate -> candidate.shard().equals(shard))
            .findFirst()
            .orElseThrow();
    ShardRequest request =
        cut.createRequest(
            ShardRequest.Kind.EXECUTE,
            new ShardRequest.Reads(cut.catalogVersion(), commands, maxResultBytes));
    return callView(view, request)
        .thenAccept(body -> addResults(shard, commands, CommandResults.decode(body)))
        .exceptionallyCompose(this::keepRejection);
  }

  private void addResults(ShardId shard, List<Command> commands, List<byte[]> shardResults) {
    if (shardResults.isEmpty()) {
      oversizeCommands.put(shard, commands);
    }
    long byteCount = CommandResults.countBytes(shardResults);
    if (!memory.tryReserve(byteCount, ByteBudget.Priority.LOW)) {
      throw new TwofoldException(
          Status.RETRY,
          new TransactionError(
              ErrorCode.OVERLOADED, "unsent results fill buffer_budget on the coordinator node"));
    }
    resultBytes += byteCount;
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
}
