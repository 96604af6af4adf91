package io.twofold.simulator.scripted;

import static io.twofold.model.ErrorCode.CHECK_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Column;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.simulation.Interceptor;
import io.twofold.transaction.ParticipantRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Foreign keys across shards: their probes (R161 to R163) and their addition (R164). */
final class ForeignKeyTest extends ConstrainedCluster {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void finalStateOfEachTransactionIsChecked(int databaseCount) {
    createTables("row_store_servers=" + databaseCount);
    cluster.changeSchema(TRIP_CAR);

    assertThat(expectAbort(CHECK_FAILED, putTrip(id1, id0)).message())
        .contains("by_car", "row (id=" + id0 + ") of table cars");
    commit(putTrip(id1, id0), putCar(id0, 1));
    commit(new Operation.RowPut(TRIPS, createKey(1), Map.of()));
    expectAbort(CHECK_FAILED, addToRow(TRIPS, id1, "car"));
    assertThat(expectAbort(CHECK_FAILED, deleteRow(CARS, id0)).message())
        .contains("row (id=" + id0 + ") of table cars", "index by_car of table trips")
        .doesNotContain("id=" + id1);
    commit(deleteRow(CARS, id0), putCar(id0, 2));
    expectAbort(CHECK_FAILED, deleteRow(TRIPS, id1), deleteRow(CARS, id0), putTrip(2, id0));
    commit(deleteRow(CARS, id0), deleteRow(TRIPS, id1));
  }

  @Test
  void cycleIsWrittenAndDeletedInOneTransaction() {
    createTables();
    cluster.changeSchema(TRIP_CAR);
    cluster.changeSchema(
        SchemaChange.AddIndex.ofForeignKey(CARS, "by_trip", List.of("plate"), TRIPS));

    String handle = beginWith(ID, putCar(id0, id1));
    assertThat(call(createCommit(handle, putTrip(id1, id0))).isCommitted()).isTrue();

    expectAbort(CHECK_FAILED, deleteRow(TRIPS, id1));
    commit(deleteRow(TRIPS, id1), deleteRow(CARS, id0));
  }

  @Test
  void orphanWithMoreDigitsThanTheKeyUndoesTheAddition() {
    createTables();
    for (Map.Entry<String, Integer> table :
        new TreeMap<>(Map.of("depots", 4, "vans", 10)).entrySet()) {
      cluster.changeSchema(
          new SchemaChange.CreateTable(
              new TableSchema(
                  table.getKey(),
                  List.of("id"),
                  List.of(),
                  List.of(Column.ofDecimal("id", table.getValue(), 0)))));
    }
    commit(new Operation.RowPut("vans", createKey(99_999), Map.of()));

    SchemaChange addition =
        SchemaChange.AddIndex.ofForeignKey("vans", "i", List.of("id"), "depots");

    assertThatThrownBy(() -> waitFor(getService().changeSchema(addition)))
        .hasStackTraceContaining("row (id=99999) has (id=99999), which is no key of table depots");
  }

  /** R163: the stored parent is outdated until its shard gets the commit. */
  @Test
  void childWaitsForTheUndeliveredDeletionOfItsParent() {
    createTables();
    cluster.changeSchema(TRIP_CAR);
    commit(putCar(id0, 1));
    Interceptor commits =
        network.hold(Messages.matchRequests(ParticipantRequest.Commit.class, SHARD_0));
    commit(deleteRow(CARS, id0));

    CompletableFuture<Reply> insertion = submit(ID, putTrip(id1, id0));
    world.runFor(100);
    commits.release();

    requireAbort(CHECK_FAILED, waitFor(insertion));
  }

  /** R162. */
  @Test
  void deletionWaitsForAnUndeliveredChild() {
    createTables();
    cluster.changeSchema(TRIP_CAR);
    commit(putCar(id0, 1));
    Interceptor commits =
        network.hold(Messages.matchRequests(ParticipantRequest.Commit.class, SHARD_1));
    commit(putTrip(id1, id0));

    CompletableFuture<Reply> deletion = submit(ID, deleteRow(CARS, id0));
    world.runFor(100);
    commits.release();

    requireAbort(CHECK_FAILED, waitFor(deletion));
  }

  /** R163. */
  @Test
  void childNeitherWaitsForAnAddNorUpgradesItsOwnRead() {
    createTables();
    cluster.changeSchema(TRIP_CAR);
    commit(putCar(id0, 1), putCar(id1, 2));
    beginWith(createId(), addToRow(CARS, id0, "count"));
    Operation read = new Operation.RowGet(CARS, createKey(id1), false);
    beginWith(createId(), read);

    Reply reply = call(createOneShot(ID, SHORT_TIMEOUT_MS, read, putTrip(1, id0), putTrip(2, id1)));

    assertThat(reply.status()).isEqualTo(Status.COMMITTED);
  }

  /** R164. */
  @Test
  void orphanUndoesTheAddition() {
    createTables();
    commit(putCar(1, 1), putTrip(1, 1), putTrip(2, 7));

    assertThatThrownBy(() -> waitFor(getService().changeSchema(TRIP_CAR)))
        .hasStackTraceContaining("row (id=2) has (car=7), which is no key of table cars")
        .hasStackTraceContaining("has been dropped");

    commit(deleteRow(CARS, 1));
  }

  /** R164: the deletion asks for no probe, and the check of the rows sees its parent. */
  @Test
  void additionEndsATransactionThatDeletedAParentBeforeIt() {
    createTables();
    commit(putCar(1, 1), putTrip(1, 1));
    String deleter = beginWith(ID, deleteRow(CARS, 1));

    cluster.changeSchema(TRIP_CAR);

    assertThat(call(createCommit(deleter)).status()).isEqualTo(Status.RETRY);
  }

  @Test
  void parentIsDroppedOnlyAfterItsChild() {
    createTables();
    cluster.changeSchema(TRIP_CAR);
    commit(putCar(1, 1), putTrip(1, 1));

    assertThatThrownBy(() -> waitFor(getService().changeSchema(new SchemaChange.DropTable(CARS))))
        .hasStackTraceContaining("index by_car of table trips references it");

    cluster.changeSchema(new SchemaChange.DropTable(TRIPS));
    commit(deleteRow(CARS, 1));
    cluster.changeSchema(new SchemaChange.DropTable(CARS));
  }

  /** R165. */
  @ParameterizedTest
  @ValueSource(strings = {CARS, TRIPS})
  void writeThatDependsOnADetachedTableIsRefused(String detached) {
    createTables("row_store_servers=1");
    cluster.changeSchema(TRIP_CAR);
    commit(putCar(1, 1), putTrip(1, 1));

    cluster.changeSchema(new SchemaChange.DetachTable(detached));

    Reply reply = waitFor(submit(ID, detached.equals(CARS) ? putTrip(2, 1) : deleteRow(CARS, 1)));
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().message()).contains("table " + detached + ", which is detached");
  }
}
