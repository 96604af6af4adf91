package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.BusinessRules;
import io.twofold.bench.fleet.Fleet;
import io.twofold.bench.fleet.FleetLoader;
import io.twofold.bench.fleet.FleetSchema;
import io.twofold.bench.fleet.FleetTransactions;
import io.twofold.bench.load.BulkRunner;
import io.twofold.bench.load.Outcome;
import io.twofold.bench.load.Traffic;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Check-ins under {@link BusinessRules}. After the measurement a burst drains one depot, whose
 * stock must stop exactly at its reserve.
 *
 * @param isSalted whether each id is salted with its depot
 */
public record ConditionalWorkload(Fleet.DepotLayout layout, boolean isSalted) implements Workload {
  /** A salt takes 256 hashes on average. */
  private static final int SEND_COST = 4;

  private static final int INITIAL_RESERVE = 100;
  private static final int BURST_COUNT = 2_000;
  private static final int AVAILABLE_STOCK = 500;

  @Override
  public Fleet.DepotLayout getDepotLayout() {
    return layout;
  }

  @Override
  public void load(BenchmarkRun run, FleetLoader loader) {
    Column reserve =
        Column.of(BusinessRules.RESERVE, ColumnType.INT64).withDefault(Value.of(INITIAL_RESERVE));
    run.getTarget()
        .cluster()
        .changeSchema(new SchemaChange.AddColumn(run.getFleet().getSchema().depots(), reserve))
        .join();
    run.getLedger().expectTariff();
  }

  @Override
  public List<Traffic> createTraffic(BenchmarkRun run) {
    FleetTransactions transactions = run.getTransactions();
    return List.of(
        new Traffic(
            1,
            (arrival, random) -> transactions.sendConditionalCheckIn(arrival, random, isSalted),
            SEND_COST),
        new Traffic(READ_RATE, transactions::sendComparingRead));
  }

  @Override
  public Map<String, Object> measure(BenchmarkRun run, double rate) {
    Map<String, Object> figures = new LinkedHashMap<>(Workload.super.measure(run, rate));
    figures.put("reserve_rejections", drainDepot(run));
    return figures;
  }

  /**
   * Raises a depot's reserve, sends more check-ins than it allows, and counts the rejected ones.
   */
  private static long drainDepot(BenchmarkRun run) {
    Fleet fleet = run.getFleet();
    int depot = fleet.getDepot(0);
    String table = fleet.getSchema().depots();
    TransactionService service = run.getTarget().transactions();
    Operation raise =
        new Operation.RowExpressionUpdate(
            table,
            fleet.getDepotKey(depot),
            Map.of(),
            Map.of(BusinessRules.RESERVE, "stock - available"),
            Map.of("available", Value.of(AVAILABLE_STOCK)),
            null);
    BulkRunner.commit(service, fleet.createTransactionId("reserve"), List.of(raise));
    int[] vehicles =
        IntStream.range(0, fleet.getVehicleCount())
            .filter(vehicle -> fleet.getDepot(vehicle) == depot)
            .limit(BURST_COUNT)
            .toArray();
    List<CompletableFuture<Reply>> replies =
        IntStream.range(0, BURST_COUNT)
            .mapToObj(
                index ->
                    run.getTransactions()
                        .submitConditionalCheckIn(vehicles[index % vehicles.length]))
            .toList();
    long rejectedCount =
        replies.stream().filter(reply -> Outcome.of(reply.join()) == Outcome.REJECTED).count();
    Result row =
        BulkRunner.commit(
                service,
                null,
                List.of(new Operation.RowGet(table, fleet.getDepotKey(depot), false)))
            .getFirst();
    long availableStock =
        FleetSchema.getCounter(row, FleetSchema.STOCK)
            - FleetSchema.getCounter(row, BusinessRules.RESERVE);
    if (availableStock < 0 || (availableStock > 0 && rejectedCount > 0)) {
      run.getLedger()
          .addViolation(
              "the drained depot is %s after %d rejections".formatted(row, rejectedCount));
    }
    return rejectedCount;
  }
}
