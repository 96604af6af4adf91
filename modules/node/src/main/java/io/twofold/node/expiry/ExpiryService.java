package io.twofold.node.expiry;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.coordinator.gateway.Gateway;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.ExpirySource;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardExpiry;
import io.twofold.topology.Topology;
import io.twofold.topology.health.ExpiryProgress;
import io.twofold.transaction.InternalArgument;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** What the {@link ShardSweeper}s of one node share. Thread-safe. */
public final class ExpiryService {
  private static final int BATCH_TIMEOUT_MS = 2_000;

  final ClockMedians medians;
  final ClusterContext context;
  final Counter scannedCounter;
  private final Gateway gateway;
  private final Counter deletedCounter;
  private final Counter failedBatchCounter;
  private final Map<ShardId, Report> reportsByShard = new ConcurrentSkipListMap<>();

  /** A leader's sweeps, and by how much the worst exceeds {@link ExpiryPolicy#getMaxDelayMs}. */
  record Report(List<ExpiryProgress> progress, long overdueMs) {}

  public ExpiryService(Topology topology, ClusterContext context, Gateway gateway) {
    this.medians = new ClockMedians(topology);
    this.context = context;
    this.gateway = gateway;
    MeterRegistry meters = context.meters();
    scannedCounter = meters.counter("twofold.expiry.scanned");
    deletedCounter = meters.counter("twofold.expiry.deleted");
    failedBatchCounter = meters.counter("twofold.expiry.failed.batches");
    Gauge.builder("twofold.expiry.overdue.seconds", () -> getOverdueMs() / 1e3).register(meters);
    Gauge.builder("twofold.expiry.paused.policies", this::countPausedPolicies).register(meters);
    topology.getHealth().setExpiryReporter(this::sumProgress);
  }

  public ShardExpiry openShard(ReplicatedStore store) {
    store.onClose(() -> reportsByShard.remove(store.shard()));
    return new ShardSweeper(this, store);
  }

  /** Sets the counts of deletions to 0 in the state that a split has given to {@code child}. */
  public static void resetInheritedCounts(ReplicatedStore child, Runnable onWritten) {
    ShardSweeper.resetCounts(child, onWritten);
  }

  void setReport(ShardId shard, Report report) {
    reportsByShard.put(shard, report);
  }

  /** Checks and deletes all of {@code candidates} in one transaction, or none (R80). */
  CompletableFuture<Reply> deleteRecords(
      String id, List<ExpirySource.Candidate> candidates, List<ExpiryPolicy> policies) {
    List<Operation> operations = new ArrayList<>();
    Map<Integer, InternalArgument> arguments = new HashMap<>();
    for (ExpirySource.Candidate candidate : candidates) {
      if (candidate.check() instanceof Operation.DocumentCheck) {
        arguments.put(operations.size(), new InternalArgument.ExpectedVersion(candidate.version()));
      }
      operations.add(candidate.check());
      operations.add(candidate.deletion());
    }
    return gateway
        .submitExpiryBatch(
            new Request.OneShot(id, operations, BATCH_TIMEOUT_MS), arguments, policies)
        .thenApply(
            reply -> {
              if (reply.isCommitted()) {
                deletedCounter.increment(candidates.size());
              } else {
                failedBatchCounter.increment();
              }
              return reply;
            });
  }

  /** Runs a read-only transaction, and fails unless that commits. */
  CompletableFuture<List<Result>> readRecords(List<Operation> reads) {
    return gateway
        .submitExpiryBatch(new Request.OneShot(null, reads, BATCH_TIMEOUT_MS), Map.of(), List.of())
        .thenApply(
            reply -> {
              if (!reply.isCommitted()) {
                throw new TwofoldException(reply.status(), requireNonNull(reply.error()));
              }
              return reply.results();
            });
  }

  private List<ExpiryProgress> sumProgress() {
    return reportsByShard.isEmpty()
        ? List.of()
        : List.copyOf(
            ExpiryProgress.sumByStoreId(
                    reportsByShard.values().stream().flatMap(report -> report.progress.stream()))
                .values());
  }

  private long getOverdueMs() {
    return reportsByShard.values().stream().mapToLong(Report::overdueMs).max().orElse(0);
  }

  private long countPausedPolicies() {
    return context.catalog().get().expiryPolicies().stream().filter(ExpiryPolicy::isPaused).count();
  }
}
