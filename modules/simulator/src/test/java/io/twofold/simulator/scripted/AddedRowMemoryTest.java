package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.SimulatedCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An add is small, but retains its whole row, which an external store also logs. */
final class AddedRowMemoryTest {
  private static final int ROW_BYTES = 200_000;
  private static final Map<String, Value> KEY = Map.of("id", Value.of(1));
  private static final List<Operation> ADD =
      List.of(new Operation.RowAdd("t", KEY, Map.of("count", Value.of(1))));

  private final SimulatedWorld world = new SimulatedWorld(1);
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rowStaysChargedAfterTheTransactionThatLoadedItHasEnded(int serverCount) {
    startCluster(serverCount);
    String first = beginAdd("first");
    String second = beginAdd("second");

    assertThat(call(new Request.Commit(first, 0, List.of(), 0)).error()).isNull();
    assertThat(getReservedBytes()).isGreaterThan(ROW_BYTES);

    assertThat(call(new Request.Commit(second, 0, List.of(), 0)).error()).isNull();
    assertThat(getReservedBytes()).isZero();
  }

  private long getReservedBytes() {
    return cluster.hosts().getFirst().node().budgets().participants().getUsedBytes();
  }

  private void startCluster(int serverCount) {
    cluster =
        new SimulatedCluster(
            world,
            SimulatedCluster.createConfig(
                List.of(List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)),
                new ShardCounts(1, 1, 1),
                1,
                Settings.DEFAULTS
                    .with("disk_reserve", "16KiB")
                    .with("row_store_servers", String.valueOf(serverCount))),
            1);
    cluster.waitUntilHealthy();
    cluster.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema(
                "t",
                List.of("id"),
                List.of(),
                List.of(
                    Column.of("id", ColumnType.INT64),
                    Column.of("count", ColumnType.INT64),
                    Column.of("text", ColumnType.STRING)))));
    world.runFor(300);
    Map<String, Value> values =
        Map.of("count", Value.of(0), "text", Value.of("x".repeat(ROW_BYTES)));
    assertThat(
            call(new Request.OneShot("put", List.of(new Operation.RowPut("t", KEY, values))))
                .error())
        .isNull();
  }

  /** Returns the handle of the open transaction. */
  private String beginAdd(String id) {
    String handle = call(new Request.Begin(id, 0, null)).handle();
    assertThat(call(new Request.Execute(handle, 1, ADD, 0)).error()).isNull();
    return handle;
  }

  private Reply call(Request request) {
    Reply reply =
        cluster.waitFor(
            "a reply arrives", cluster.hosts().getFirst().node().transactions().submit(request));
    // The shard applies a commit after its reply.
    world.runFor(200);
    return reply;
  }
}
