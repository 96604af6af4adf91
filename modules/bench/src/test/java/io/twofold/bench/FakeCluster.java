package io.twofold.bench;

import io.twofold.bench.fleet.FleetSchema;
import io.twofold.model.ArchiveService;
import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ColdService;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportStep;
import io.twofold.model.Inspection;
import io.twofold.model.Operation;
import io.twofold.model.Operation.DocumentAppend;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An in-memory cluster for the check-in's operations, with a hook that injects bugs. */
final class FakeCluster implements TransactionService, ClusterService {
  private final Map<List<Object>, Map<String, Value>> rows = new HashMap<>();
  private final Map<String, List<String>> readingsByTrip = new HashMap<>();
  private final Set<String> committedIds = new HashSet<>();
  private final InjectedBug injectedBug;
  private int checkInCount;

  /** Handles every hundredth check-in in place of the cluster. */
  interface InjectedBug {
    Reply handle(FakeCluster cluster, Request.OneShot checkIn);
  }

  FakeCluster(InjectedBug injectedBug) {
    this.injectedBug = injectedBug;
  }

  static Reply createReply(Status status) {
    return Reply.ofError(null, status, new TransactionError(ErrorCode.UNAVAILABLE, "injected"));
  }

  @Override
  public synchronized CompletableFuture<Reply> submit(Request request) {
    if (request instanceof Request.Resolve resolve) {
      boolean isCommitted = committedIds.contains(resolve.id());
      return CompletableFuture.completedFuture(
          createReply(isCommitted ? Status.COMMITTED : Status.ABORTED));
    }
    Request.OneShot oneShot = (Request.OneShot) request;
    boolean isCheckIn = oneShot.operations().getLast() instanceof DocumentAppend;
    return CompletableFuture.completedFuture(
        isCheckIn && ++checkInCount % 100 == 0
            ? injectedBug.handle(this, oneShot)
            : apply(oneShot.id(), oneShot.operations()));
  }

  Reply apply(String id, List<Operation> operations) {
    committedIds.add(id);
    List<Result> results = operations.stream().map(this::apply).toList();
    return new Reply(id, Status.COMMITTED, results, null, false, false, null, null);
  }

  private Result apply(Operation operation) {
    switch (operation) {
      case Operation.RowPut put -> getRow(put).putAll(put.values());
      case Operation.RowAdd add ->
          add.deltas()
              .forEach(
                  (column, delta) ->
                      getRow(add)
                          .merge(column, delta, (a, b) -> Value.of(a.asLong() + b.asLong())));
      case DocumentAppend append -> getReadings(append.key()).add(append.json());
      case Operation.RowGet get -> {
        return new Result.Row(Map.copyOf(getRow(get)));
      }
      case Operation.DocumentGet get -> {
        return new Result.Document("[" + String.join(",", getReadings(get.key())) + "]");
      }
      default -> throw new UnsupportedOperationException(operation.toString());
    }
    return Result.NONE;
  }

  private Map<String, Value> getRow(Operation.RowOperation operation) {
    Value zero = Value.of(0);
    return rows.computeIfAbsent(
        List.of(operation.table(), operation.key()),
        _ ->
            new HashMap<>(
                Map.of(
                    FleetSchema.AMOUNT,
                    zero,
                    FleetSchema.READING_COUNT,
                    zero,
                    FleetSchema.DISTANCE,
                    zero)));
  }

  private List<String> getReadings(String tripKey) {
    return readingsByTrip.computeIfAbsent(tripKey, _ -> new ArrayList<>());
  }

  @Override
  public CompletableFuture<ChangeToken> issueChangeToken() {
    return CompletableFuture.completedFuture(new ChangeToken(0, 0, 0));
  }

  @Override
  public CompletableFuture<Catalog> changeSchema(SchemaChange change, @Nullable ChangeToken token) {
    return getCatalog();
  }

  @Override
  public CompletableFuture<byte[]> exchangeBackupMessage(byte[] message) {
    return CompletableFuture.completedFuture(message);
  }

  @Override
  public CompletableFuture<Catalog> getCatalog() {
    return CompletableFuture.completedFuture(Catalog.EMPTY);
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
    return CompletableFuture.completedFuture(
        new ClusterStatus(new ShardCounts(1, 1, 1), List.of(), List.of(), 2, Map.of()));
  }

  @Override
  public CompletableFuture<ClusterStatus.ShardStatus> locate(Target target) {
    throw new UnsupportedOperationException();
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
