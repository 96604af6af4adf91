package io.twofold.bench.neighbor;

import static io.twofold.client.Operations.columns;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.FleetSchema;
import io.twofold.bench.load.BulkRunner;
import io.twofold.bench.load.Figures;
import io.twofold.bench.load.LatencyStatistics;
import io.twofold.bench.load.Outcome;
import io.twofold.client.Operations;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What the neighbors share: a table and a collection of one name, and ways to load and call them.
 */
public final class NeighborRun {
  static final Executor THREADS = task -> Thread.ofPlatform().daemon().name("neighbor").start(task);
  static final String COUNTER = "counter";

  private static final int OPERATIONS_PER_TRANSACTION = 1_000;

  final BenchmarkRun benchmark;
  final TransactionService service;
  final String storeName;
  private final AtomicLong idCount = new AtomicLong();

  NeighborRun(BenchmarkRun benchmark) {
    this.benchmark = benchmark;
    service = benchmark.getTarget().transactions();
    storeName =
        "neighbor_"
            + benchmark.getOptions().runName()
            + "_"
            + benchmark.getOptions().generatorIndex();
  }

  /** Returns {@code defaultSize} for the default fleet, and in proportion for a smaller one. */
  int scale(int defaultSize) {
    return Math.clamp(
        (long) defaultSize * benchmark.getFleet().getVehicleCount() / 2_000_000, 1, defaultSize);
  }

  String createId() {
    return benchmark.getFleet().createTransactionId("neighbor-" + idCount.incrementAndGet());
  }

  void changeSchema(SchemaChange change) {
    benchmark.getTarget().cluster().changeSchema(change).join();
  }

  void createCollection() {
    changeSchema(new SchemaChange.CreateCollection(storeName));
  }

  /** Creates a table whose {@code id} runs from 0 and whose {@link #COUNTER} is 0. */
  void loadTable(int rowCount) {
    changeSchema(FleetSchema.defineTable(storeName, "id", COUNTER));
    writeInBulk(rowCount, id -> Operations.putRow(storeName, columns("id", id), Map.of()));
  }

  void writeInBulk(int count, IntFunction<Operation> createWrite) {
    BulkRunner.forEachRange(
        count,
        OPERATIONS_PER_TRANSACTION,
        (start, end) -> commit(IntStream.range(start, end).mapToObj(createWrite).toList()));
  }

  /** Resends a transaction until it commits. */
  List<Result> commit(List<Operation> operations) {
    return BulkRunner.commit(service, createId(), operations);
  }

  Reply writeUntilFinal(Operation write) {
    return BulkRunner.submitUntilFinal(service, new Request.OneShot(createId(), List.of(write)));
  }

  Reply callOrThrow(Request request) {
    Reply reply = service.submit(request).join();
    if (reply.error() != null) {
      throw new TwofoldException(reply.status(), reply.error());
    }
    return reply;
  }

  Reply read(Operation read) {
    return service.submit(new Request.OneShot(null, List.of(read))).join();
  }

  String readDocument(String key, String path) {
    Result result = commit(List.of(Operations.getDocument(storeName, key, path))).getFirst();
    return result instanceof Result.Document document ? document.json() : "";
  }

  void check(boolean condition, String violation) {
    if (!condition) {
      benchmark.getLedger().addViolation(violation);
    }
  }

  /** Repeats a call on each caller, given its index, for the length of the window. */
  Map<String, Object> callInClosedLoop(int callerCount, int pauseMs, IntFunction<Reply> call) {
    LatencyStatistics statistics = new LatencyStatistics();
    long startNanos = System.nanoTime();
    long windowNanos = TimeUnit.SECONDS.toNanos(benchmark.getOptions().durationSeconds());
    List<CompletableFuture<Void>> callers = new ArrayList<>();
    for (int i = 0; i < callerCount; i++) {
      int callerIndex = i;
      Runnable loop =
          () -> {
            for (long callNanos; (callNanos = System.nanoTime()) - startNanos < windowNanos; ) {
              statistics.record(Outcome.of(call.apply(callerIndex)), System.nanoTime() - callNanos);
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMs));
            }
          };
      callers.add(CompletableFuture.runAsync(loop, THREADS));
    }
    callers.forEach(CompletableFuture::join);
    Map<String, Object> figures = statistics.summarize();
    figures.put(
        "per_second", Figures.round(statistics.getCommittedCount() / getSecondsSince(startNanos)));
    return figures;
  }

  static double getSecondsSince(long startNanos) {
    return Figures.round((System.nanoTime() - startNanos) / 1e9);
  }

  /** Returns the sum of a JSON array of zeros and ones. */
  static long sumElements(String json) {
    return json.chars().filter(character -> character == '1').count();
  }
}
