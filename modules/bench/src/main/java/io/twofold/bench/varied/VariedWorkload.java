package io.twofold.bench.varied;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.FleetLoader;
import io.twofold.bench.load.Arrival;
import io.twofold.bench.load.BulkRunner;
import io.twofold.bench.load.Traffic;
import io.twofold.bench.workload.Workload;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.TransactionService;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Dozens of shapes on dozens of stores, with Zipf keys that are read and written. */
public final class VariedWorkload implements Workload {
  private static final int TABLE_COUNT = 36;
  private static final int COLLECTION_COUNT = 6;
  private static final int CLIENT_COUNT = 32;
  private static final int VEHICLES_PER_KEY = 40;
  private static final int KEYS_PER_BULK_TRANSACTION = 500;

  /** The generator's time for one transaction, relative to that for a check-in. */
  private static final double RELATIVE_COST = 4;

  private final double zipfExponent;
  private final List<CounterStore> stores = new ArrayList<>();
  private final AtomicLong transactionCount = new AtomicLong();
  private List<TransactionService> clients = List.of();
  private int keyCount;

  public VariedWorkload(double zipfExponent) {
    this.zipfExponent = zipfExponent;
  }

  @Override
  public boolean hasFleet() {
    return false;
  }

  @Override
  public void load(BenchmarkRun run, FleetLoader loader) {
    keyCount = Math.max(1, run.getFleet().getVehicleCount() / VEHICLES_PER_KEY);
    String suffix = "_" + run.getOptions().runName() + "_" + run.getOptions().generatorIndex();
    for (int index = 0; index < TABLE_COUNT; index++) {
      stores.add(new CounterTable("table" + index + suffix, index, keyCount));
    }
    for (int index = 0; index < COLLECTION_COUNT; index++) {
      stores.add(new CounterCollection("collection" + index + suffix, keyCount));
    }
    for (CounterStore store : stores) {
      run.getTarget().cluster().changeSchema(store.createDefinition()).join();
    }
    forEachKeyRange(
        (store, start, end) ->
            BulkRunner.commit(
                run.getTarget().transactions(),
                run.getFleet().createTransactionId(store.name + "-" + start),
                listOperations(start, end, store::createInitialWrite)));
    clients = Stream.generate(run.getTarget().clientFactory()).limit(CLIENT_COUNT).toList();
  }

  @Override
  public List<Traffic> createTraffic(BenchmarkRun run) {
    List<Shape> shapes = Shape.createAll(stores);
    ZipfDistribution keys = new ZipfDistribution(keyCount, zipfExponent);
    Traffic.Sender sender =
        (arrival, random) ->
            sendTransaction(run, shapes.get(random.nextInt(shapes.size())), keys, arrival, random);
    return List.of(new Traffic(1, sender, RELATIVE_COST));
  }

  private void sendTransaction(
      BenchmarkRun run,
      Shape shape,
      ZipfDistribution keys,
      Arrival arrival,
      RandomGenerator random) {
    VariedTransaction transaction = new VariedTransaction(shape, keys, random);
    String id =
        shape.isReadOnly()
            ? null
            : run.getFleet().createTransactionId("varied-" + transactionCount.incrementAndGet());
    clients
        .get(random.nextInt(clients.size()))
        .submit(new Request.OneShot(id, transaction.operations, arrival.getRemainingMs()))
        .thenAccept(
            reply -> {
              if (reply.isCommitted()) {
                transaction.checkReads(reply.results(), run.getLedger());
              }
              if (id != null) {
                run.getLedger().recordReply(id, reply, transaction);
              }
              arrival.measurement().recordCheckIn(arrival.scheduledNanos(), 0, reply);
            });
  }

  @Override
  public void audit(BenchmarkRun run) {
    forEachKeyRange(
        (store, start, end) -> {
          List<Result> results =
              BulkRunner.commit(
                  run.getTarget().transactions(),
                  null,
                  listOperations(start, end, key -> store.createOperation(Access.GET, key, 0)));
          for (int key = start; key < end; key++) {
            long counter = store.decodeCounter(results.get(key - start));
            if (counter != store.minCounters.get(key)) {
              run.getLedger()
                  .addViolation(
                      "key %d of %s is %d, expected %d"
                          .formatted(key, store.name, counter, store.minCounters.get(key)));
            }
          }
        });
  }

  private interface KeyRangeTask {
    void run(CounterStore store, int start, int end);
  }

  private void forEachKeyRange(KeyRangeTask task) {
    int rangeCount = Math.ceilDiv(keyCount, KEYS_PER_BULK_TRANSACTION);
    BulkRunner.forEachRange(
        stores.size() * rangeCount,
        1,
        (index, _) -> {
          int start = index % rangeCount * KEYS_PER_BULK_TRANSACTION;
          int end = Math.min(keyCount, start + KEYS_PER_BULK_TRANSACTION);
          task.run(stores.get(index / rangeCount), start, end);
        });
  }

  private static List<Operation> listOperations(
      int start, int end, IntFunction<Operation> createOperation) {
    return IntStream.range(start, end).mapToObj(createOperation).toList();
  }
}
