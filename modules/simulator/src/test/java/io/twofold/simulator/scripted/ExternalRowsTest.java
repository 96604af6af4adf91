package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchRequests;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterStatus;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.Value;
import io.twofold.node.ExternalDatabases;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.simulator.SimulatedRowDatabase;
import io.twofold.transaction.ParticipantRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Row shards on an external database, whose tables follow the catalog without waiting for them. */
final class ExternalRowsTest extends ScriptedCluster {
  @BeforeEach
  void startExternalCluster() {
    startCluster(StoreKind.ROWS, "row_store_servers=1");
  }

  static List<SchemaChange> listDrops() {
    return List.of(
        new SchemaChange.DropTable(StoreKind.TABLE),
        new SchemaChange.DropColumn(StoreKind.TABLE, "count"));
  }

  @ParameterizedTest
  @MethodSource("listDrops")
  void newLeaderCommitsAPreparedAddWhoseValueWasDropped(SchemaChange drop) {
    Interceptor commits =
        network.hold(matchRequests(ParticipantRequest.Commit.class, first.shard()));
    commit(first.increment(), second.increment());
    world.runFor(300);
    cluster.changeSchema(drop);
    world.runFor(300);
    restartNodes(Role.ROW);
    assertThat(countPreparedAttempts(Role.ROW)).isOne();

    commits.release();
    cluster.waitUntil("the add is committed", 5_000, () -> countPreparedAttempts() == 0);
  }

  @Test
  void pagesThatAwaitReplicationAreBounded() {
    cluster.changeSchema(
        new SchemaChange.AddColumn(
            StoreKind.TABLE, Column.of("text", ColumnType.STRING).withNullable()));
    commit(
        new Operation.RowUpdate(
            StoreKind.TABLE,
            Map.of("key", Value.of(first.key())),
            Map.of("text", Value.of("x".repeat(1_000_000)))));
    world.runFor(300);
    var _ =
        network.hold(
            Messages.matchEndpoint(Endpoint.RAFT, first.shard())
                .and(Messages.matchSender(getLeader(first.shard()))));
    var _ = submit(createId(), first.increment());
    world.runFor(10);
    SimulatedRowDatabase database = cluster.listRowDatabases().getFirst();
    int earlierCount = database.getSnapshotCount(first.shard().index());

    for (int index = 0; index < 100; index++) {
      var _ =
          submit(
              createId(),
              new Operation.RowScan(StoreKind.TABLE, Map.of(), Map.of(), Map.of(), 0, null, false));
    }
    world.runFor(50);

    assertThat(database.getSnapshotCount(first.shard().index()) - earlierCount).isBetween(10, 30);
  }

  @Test
  void newLeaderCommitsAPreparedAddWhoseColumnWasAddedAndDropped() {
    world.runFor(300);
    cluster.changeSchema(
        new SchemaChange.AddColumn(
            StoreKind.TABLE, Column.of("extra", ColumnType.INT64).withDefault(Value.of(0))));
    Map<String, Value> key = Map.of("key", Value.of(first.key()));
    Map<String, Value> extra = Map.of("extra", Value.of(1));
    // A new leader reads the row from the database, with the default filled in.
    world.runFor(300);
    restartNodes(Role.ROW);
    Interceptor commits =
        network.hold(matchRequests(ParticipantRequest.Commit.class, first.shard()));
    commit(
        first.increment(), new Operation.RowAdd(StoreKind.TABLE, key, extra), second.increment());
    world.runFor(300);
    cluster.changeSchema(new SchemaChange.DropColumn(StoreKind.TABLE, "extra"));
    world.runFor(300);

    restartNodes(Role.ROW);
    commits.release();

    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  @Test
  void nodeThatAloneCannotReachTheDatabaseHandsOverItsShards() {
    cluster.waitUntilSettled();
    Host host = getLeader(first.shard());
    SimulatedRowDatabase unreachable = new SimulatedRowDatabase(world);
    unreachable.failCalls(100);
    host.setDatabases(new ExternalDatabases(List.of(unreachable), null));
    host.machine().restart(CrashMode.PROCESS_KILL);
    cluster.waitUntil(
        "the node leads and fails",
        10_000,
        () -> listDatabases().stream().anyMatch(database -> database.problem() != null));

    world.runFor(4_000);

    assertThat(getLeader(first.shard())).isNotEqualTo(host);
    commit(first.increment());
  }

  @Test
  void outageOfTheDatabaseMovesNoLeadership() {
    cluster.waitUntilSettled();
    List<Host> leaders = List.of(getLeader(first.shard()), getLeader(second.shard()));
    cluster.listRowDatabases().getFirst().failCalls(100);

    world.runFor(6_000);

    assertThat(List.of(getLeader(first.shard()), getLeader(second.shard()))).isEqualTo(leaders);
    assertThat(waitFor(submit(ID, first.read())).status()).isEqualTo(Status.RETRY);
  }

  private List<ClusterStatus.DatabaseState> listDatabases() {
    return waitFor(getGateway().node().cluster().getStatus()).listDatabases();
  }
}
