package io.twofold.node.cold;

import io.twofold.archive.BlockingTask;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.snapshot.cut.ViewClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Asks the leaders of shards for their {@link ColdReport}s, and answers for this node's. */
final class LeaderReports {
  static final int ADDRESS = Endpoint.BACKUP_NODE_ADDRESS + 32;

  private static final int TIMEOUT_MS = 1_500;
  private static final int RESEND_DELAY_MS = 250;

  private final EventLoop loop;
  private final ShardRouter router;
  private final ViewClient client;
  private final Map<Integer, Consumer<Consumer<ColdReport>>> reportersByShardCode =
      new ConcurrentHashMap<>();

  /** {@code client} runs on {@code loop}. All methods are thread-safe. */
  LeaderReports(EventLoop loop, ShardRouter router, ViewClient client) {
    this.loop = loop;
    this.router = router;
    this.client = client;
    RpcServer.register(loop, ADDRESS, this::onRequest);
  }

  /** Answers with a result of {@code reporter} once all earlier writes are durable (R277). */
  void addLeader(ReplicatedStore store, Supplier<ColdReport> reporter) {
    Consumer<Consumer<ColdReport>> durableReporter =
        callback ->
            store
                .loop()
                .execute(
                    () -> {
                      ColdReport report = reporter.get();
                      store.confirmLeadership(() -> callback.accept(report));
                    });
    reportersByShardCode.put(store.shard().code(), durableReporter);
    store.onClose(() -> reportersByShardCode.remove(store.shard().code(), durableReporter));
  }

  private void onRequest(ByteReader request, Consumer<Message> responder) {
    reportersByShardCode
        .getOrDefault(request.readVarintAsInt(), _ -> {})
        .accept(report -> loop.execute(() -> responder.accept(ShardResponse.ofSuccess(report))));
  }

  /** A shard that does not answer has a report with a problem, and the floor 0. */
  CompletableFuture<List<ColdReport>> fetchReports(List<ShardId> shards) {
    List<CompletableFuture<ColdReport>> reports = shards.stream().map(this::fetchReport).toList();
    return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> reports.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<ColdReport> fetchReport(ShardId shard) {
    return CompletableFuture.completedFuture(shard)
        .thenComposeAsync(
            _ ->
                client.callNode(
                    router.getLeaderNodeId(Endpoint.BACKUP, shard),
                    ADDRESS,
                    writer -> writer.writeVarint(shard.code()),
                    RESEND_DELAY_MS,
                    TIMEOUT_MS,
                    TIMEOUT_MS,
                    () -> TwofoldException.unavailable("shard " + shard + " did not answer")),
            loop)
        .thenApply(ColdReport::decode)
        .exceptionally(failure -> ColdReport.ofProblem(BlockingTask.describeFailure(failure)));
  }
}
