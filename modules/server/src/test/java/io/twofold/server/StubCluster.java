package io.twofold.server;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.twofold.client.ClientBuilder;
import io.twofold.client.TwofoldClient;
import io.twofold.coordinator.gateway.CallBatch;
import io.twofold.coordinator.gateway.CallService;
import io.twofold.coordinator.gateway.ClientCall;
import io.twofold.model.ArchiveService;
import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ColdService;
import io.twofold.model.ErrorCode;
import io.twofold.model.Handle;
import io.twofold.model.ImportStep;
import io.twofold.model.Inspection;
import io.twofold.model.NodeState;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ServedHistory;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import io.twofold.server.access.Authenticator;
import io.twofold.server.access.Caller;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Real servers in front of scripted nodes. */
final class StubCluster implements ClusterService, AutoCloseable {
  static final ShardCounts SHARD_COUNTS = new ShardCounts(4, 1, 1);

  record Received(int nodeIndex, Request request) {}

  final List<ApiServer> servers = new CopyOnWriteArrayList<>();
  final Queue<Received> received = new ConcurrentLinkedQueue<>();
  final Map<Integer, Integer> advertisedPorts = new ConcurrentHashMap<>();
  volatile Function<Received, CompletableFuture<Reply>> script =
      call -> replyWith(Status.COMMITTED);
  final MemoryPlan budgets =
      MemoryPlan.createSimulated(Settings.DEFAULTS.with("buffer_budget", "96MiB"));
  volatile Authenticator authenticator = Authenticator.TRUST_ALL;
  volatile int clusterVersion = 7;
  volatile List<String> nodeWarnings = List.of();
  volatile boolean areNodesReachable = true;
  volatile int maxClusterVersion = 7;
  volatile int leaderIndex;
  volatile boolean isSaturated;
  private Catalog catalog = Catalog.EMPTY;

  volatile ServedHistory history =
      new ServedHistory(
          UUID.randomUUID().toString(), UUID.randomUUID().toString(), null, 1, false, false);

  StubCluster(int nodeCount) throws IOException {
    for (int i = 0; i < nodeCount; i++) {
      int nodeIndex = i;
      CallService transactions =
          new CallService() {
            @Override
            public boolean isSaturated() {
              return isSaturated;
            }

            @Override
            public int getClusterVersion() {
              return clusterVersion;
            }

            @Override
            public List<Integer> listLedShardIndexes() {
              return IntStream.range(0, nodeIndex == leaderIndex ? SHARD_COUNTS.coordinator() : 0)
                  .boxed()
                  .toList();
            }

            @Override
            public void submitBatch(CallBatch batch, boolean skipsTick) {}

            @Override
            public int getMaxTickMs() {
              return 8;
            }

            @Override
            public void start(ClientCall call, CallBatch batch) {
              Received request = new Received(nodeIndex, call.decodeRequest());
              received.add(request);
              var _ = script.apply(request).thenAccept(call::complete);
            }
          };
      servers.add(
          ApiServer.start(
              new ServerOptions(
                  () -> history,
                  "127.0.0.1",
                  0,
                  0,
                  new Authenticator() {
                    @Override
                    public Caller authenticate(String authorization) {
                      return authenticator.authenticate(authorization);
                    }

                    @Override
                    public List<String> listTokensWithoutIdPrefix() {
                      return authenticator.listTokensWithoutIdPrefix();
                    }
                  }),
              transactions,
              this,
              budgets,
              new PrometheusMeterRegistry(PrometheusConfig.DEFAULT)));
    }
  }

  static CompletableFuture<Reply> replyWith(Status status) {
    boolean isSuccess = status == Status.COMMITTED || status == Status.ACTIVE;
    return CompletableFuture.completedFuture(
        new Reply(
            "id",
            status,
            List.of(),
            isSuccess ? null : new TransactionError(ErrorCode.UNAVAILABLE, "scripted"),
            false,
            false,
            status == Status.ACTIVE ? new Handle(0, 1, 1, "id").format() : null,
            null));
  }

  /** Answers with each status in turn, and repeats the last. */
  void replyInTurn(Status... statuses) {
    AtomicInteger index = new AtomicInteger();
    script = call -> replyWith(statuses[Math.min(index.getAndIncrement(), statuses.length - 1)]);
  }

  ClientBuilder createClientBuilder() {
    return TwofoldClient.builder(List.of("127.0.0.1:" + servers.getLast().getGrpcPort()))
        .ioThreads(1);
  }

  @Override
  public CompletableFuture<ChangeToken> issueChangeToken() {
    return CompletableFuture.completedFuture(new ChangeToken(0, 0, 0));
  }

  @Override
  public synchronized CompletableFuture<Catalog> changeSchema(
      SchemaChange change, @Nullable ChangeToken token) {
    catalog = catalog.apply(change);
    return getCatalog();
  }

  @Override
  public synchronized CompletableFuture<Catalog> getCatalog() {
    return CompletableFuture.completedFuture(catalog);
  }

  @Override
  public CompletableFuture<Inspection> inspect() {
    return CompletableFuture.completedFuture(Inspection.EMPTY);
  }

  @Override
  public CompletableFuture<ClusterStatus> changeCluster(
      ClusterChange change, @Nullable ChangeToken token) {
    return getStatus();
  }

  @Override
  public CompletableFuture<ClusterStatus> getStatus() {
    List<ClusterStatus.NodeStatus> nodes =
        IntStream.range(0, servers.size())
            .mapToObj(
                i ->
                    new ClusterStatus.NodeStatus(
                        "node-" + i,
                        List.of(Role.COORDINATOR),
                        "zone",
                        "127.0.0.1",
                        advertisedPorts.getOrDefault(i, servers.get(i).getGrpcPort()),
                        servers.get(i).getHttpPort(),
                        areNodesReachable,
                        i,
                        NodeState.ACTIVE,
                        null,
                        nodeWarnings,
                        false,
                        maxClusterVersion,
                        1.5,
                        false))
            .toList();
    return CompletableFuture.completedFuture(
        new ClusterStatus(
            SHARD_COUNTS,
            nodes,
            ShardMap.createFounding(SHARD_COUNTS).listAllShards().stream()
                .map(this::getShardStatus)
                .toList(),
            2,
            Map.of()));
  }

  @Override
  public CompletableFuture<ClusterStatus.ShardStatus> locate(Target target) {
    return CompletableFuture.completedFuture(getShardStatus(ShardId.METADATA));
  }

  private ClusterStatus.ShardStatus getShardStatus(ShardId shard) {
    return new ClusterStatus.ShardStatus(
        shard, "node-" + leaderIndex, List.of("node-0"), List.of(), List.of());
  }

  @Override
  public void close() {
    servers.forEach(ApiServer::close);
  }

  @Override
  public CompletableFuture<byte[]> exchangeBackupMessage(byte[] message) {
    return CompletableFuture.completedFuture(message);
  }

  @Override
  public CompletableFuture<ImportStep.Response> runImportStep(ImportStep step) {
    throw new UnsupportedOperationException();
  }

  @Override
  public ColdService getColdTier() {
    throw new UnsupportedOperationException();
  }

  @Override
  public ArchiveService getArchive() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> forgetResults(String id) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<AttachmentPlan> planAttachment(List<String> tableNames) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<Long>> fetchNextValues(String table, String column, int count) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<Long>> advanceSequence(
      String table, String column, List<Long> usedValues) {
    throw new UnsupportedOperationException();
  }
}
