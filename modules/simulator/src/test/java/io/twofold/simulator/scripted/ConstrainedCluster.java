package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterService;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;

/** The base of the tests of constraints: cars with a plate, and trips that name a car. */
abstract class ConstrainedCluster extends SplittableCluster {
  static final String CARS = "cars";
  static final String TRIPS = "trips";
  static final SchemaChange.AddIndex UNIQUE_PLATE =
      SchemaChange.AddIndex.ofUnique(CARS, "by_plate", List.of("plate"));
  static final SchemaChange.AddIndex TRIP_CAR =
      SchemaChange.AddIndex.ofForeignKey(TRIPS, "by_car", List.of("car"), CARS);
  static final ShardId SHARD_0 = new ShardId(Role.ROW, 0);
  static final ShardId SHARD_1 = new ShardId(Role.ROW, 1);

  /** Ids on {@link #SHARD_0} and {@link #SHARD_1}, in both tables. */
  long id0;

  long id1;

  private long nextId = 1_000;

  final void createTables(String... overrides) {
    startCluster(StoreKind.ROWS, overrides);
    Column count = Column.of("count", ColumnType.INT64).withDefault(Value.of(0));
    createTable(CARS, Column.of("plate", ColumnType.INT64).withNullable(), count);
    createTable(TRIPS, Column.of("car", ColumnType.INT64).withNullable(), count);
    id0 = findUnusedId(SHARD_0);
    id1 = findUnusedId(SHARD_1);
  }

  final long findUnusedId(ShardId shard) {
    while (true) {
      ClusterService.Target target = new ClusterService.Target.Row(CARS, createKey(++nextId));
      if (waitFor(getService().locate(target)).shard().equals(shard)) {
        return nextId;
      }
    }
  }

  /** Returns the error of a transaction that must abort with {@code code}. */
  final TransactionError expectAbort(ErrorCode code, Operation... operations) {
    return requireAbort(code, waitFor(submit(createId(), operations)));
  }

  static TransactionError requireAbort(ErrorCode code, Reply reply) {
    assertThat(reply.status()).as("%s", reply).isEqualTo(Status.ABORTED);
    assertThat(reply.error().code()).as("%s", reply).isEqualTo(code);
    return reply.error();
  }

  static Map<String, Value> createKey(long id) {
    return Map.of("id", Value.of(id));
  }

  static Operation putCar(long id, long plate) {
    return new Operation.RowPut(CARS, createKey(id), Map.of("plate", Value.of(plate)));
  }

  static Operation putTrip(long id, long car) {
    return new Operation.RowPut(TRIPS, createKey(id), Map.of("car", Value.of(car)));
  }

  static Operation deleteRow(String table, long id) {
    return new Operation.RowDelete(table, createKey(id));
  }

  static Operation addToRow(String table, long id, String column) {
    return new Operation.RowAdd(table, createKey(id), Map.of(column, Value.of(1)));
  }

  private void createTable(String name, Column first, Column second) {
    cluster.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema(
                name,
                List.of("id"),
                List.of(),
                List.of(Column.of("id", ColumnType.INT64), first, second))));
  }
}
