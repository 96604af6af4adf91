package io.twofold.bench.fleet;

import io.twofold.bench.load.BulkRunner;
import io.twofold.client.Operations;
import io.twofold.model.ClusterService;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A plate in each vehicle's billing row, and its index. */
public record Plates(Fleet fleet, Ledger ledger, TransactionService service)
    implements IndexedData {
  private static final String COLUMN = "plate";
  private static final String INDEX = "by_plate";
  private static final int ROWS_PER_TRANSACTION = 1_000;

  /** Adds the column and fills it. Its order is unrelated to that of the keys. */
  @Override
  public void load(ClusterService cluster) {
    String table = fleet.getSchema().billing();
    cluster
        .changeSchema(
            new SchemaChange.AddColumn(table, Column.of(COLUMN, ColumnType.STRING).withNullable()))
        .join();
    BulkRunner.forEachRange(
        fleet.getVehicleCount(),
        ROWS_PER_TRANSACTION,
        (start, end) ->
            BulkRunner.commit(
                service,
                fleet.createTransactionId("plates-" + start),
                IntStream.range(start, end)
                    .<Operation>mapToObj(
                        vehicle ->
                            new Operation.RowUpdate(
                                table, fleet.getBillingKey(vehicle), getPlate(vehicle)))
                    .toList()));
  }

  @Override
  public SchemaChange createIndexAddition() {
    return new SchemaChange.AddIndex(fleet.getSchema().billing(), INDEX, List.of(COLUMN));
  }

  @Override
  public SchemaChange createIndexDrop() {
    return new SchemaChange.DropIndex(fleet.getSchema().billing(), INDEX);
  }

  @Override
  public CompletableFuture<Reply> lookUpVehicle(int vehicle, int timeoutMs) {
    Operation lookup =
        Operations.lookUpRows(fleet.getSchema().billing(), INDEX, getPlate(vehicle), 0, null);
    return service
        .submit(new Request.OneShot(null, List.of(lookup), timeoutMs))
        .thenApply(
            reply -> {
              if (reply.isCommitted()
                  && !hasOnlyVehicle((Result.Rows) reply.results().getFirst(), vehicle)) {
                ledger.addViolation(
                    "the lookup of " + getPlate(vehicle) + " returned " + reply.results());
              }
              return reply;
            });
  }

  private boolean hasOnlyVehicle(Result.Rows page, int vehicle) {
    return page.cursor() == null
        && page.rows().size() == 1
        && page.rows().getFirst().entrySet().containsAll(fleet.getBillingKey(vehicle).entrySet());
  }

  private Map<String, Value> getPlate(int vehicle) {
    long vehicleId = fleet.getVehicleId(vehicle);
    return Map.of(
        COLUMN,
        Value.of(
            new StringBuilder(Long.toString(vehicleId, Character.MAX_RADIX))
                .append("-LE")
                .reverse()
                .toString()));
  }
}
