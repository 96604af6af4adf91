package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node leads 16 row shards, whose flushes are blocked. A large row occupies 1 MiB of heap. */
final class UnflushedRowLimitTest {
  private static final String LARGE_TEXT = "x".repeat(600_000);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world,
          SimulatedCluster.createConfig(
              List.of(List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)),
              new ShardCounts(1, 16, 1),
              1,
              Settings.DEFAULTS
                  .with("buffer_budget", "96MiB")
                  .with("disk_reserve", "16KiB")
                  .with("row_store_servers", "1")),
          1);
  private Runnable unblockWrites;
  private int transactionCount;

  @BeforeEach
  void createTableAndBlockWrites() {
    cluster.waitUntilHealthy();
    cluster.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema(
                "parts",
                List.of("partition"),
                List.of("index"),
                List.of(
                    Column.of("partition", ColumnType.INT64),
                    Column.of("index", ColumnType.INT64),
                    Column.of("text", ColumnType.STRING)))));
    world.runFor(300);
    unblockWrites = cluster.listRowDatabases().getFirst().blockWrites();
  }

  @Test
  void largeWritesAreRefusedAtAQuarterOfTheBufferBudgetUntilRowsAreFlushed() {
    List<Reply> replies =
        IntStream.range(0, 16).mapToObj(partition -> putRows(partition, 3, LARGE_TEXT)).toList();

    assertThat(replies).filteredOn(reply -> reply.status() == Status.COMMITTED).hasSize(8);
    assertOverloaded(replies.getLast());
    unblockWrites.run();
    world.runFor(1_000);
    assertThat(putRows(16, 3, LARGE_TEXT).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void transactionAboveTheLimitCommitsAndBlocksNeitherReadsNorSmallWritesOfOtherShards() {
    assertThat(putRows(0, 30, LARGE_TEXT).status()).isEqualTo(Status.COMMITTED);

    assertOverloaded(putRows(1, 3, LARGE_TEXT));
    assertThat(putRows(1, 1, "small").status()).isEqualTo(Status.COMMITTED);
    assertThat(execute(List.of(new Operation.RowGet("parts", createKey(0, 0), false))).status())
        .isEqualTo(Status.COMMITTED);
  }

  @Test
  void recoveredRowsCountTowardTheLimit() {
    assertThat(putRows(0, 30, LARGE_TEXT).status()).isEqualTo(Status.COMMITTED);
    cluster.hosts().getFirst().machine().restart(CrashMode.PROCESS_KILL);
    world.runFor(3_000);

    assertOverloaded(putRows(1, 3, LARGE_TEXT));
    unblockWrites.run();
    world.runFor(1_000);
    assertThat(putRows(1, 3, LARGE_TEXT).status()).isEqualTo(Status.COMMITTED);
  }

  private static void assertOverloaded(Reply reply) {
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().code()).isEqualTo(ErrorCode.OVERLOADED);
  }

  private Reply putRows(int partition, int rowCount, String text) {
    return execute(
        IntStream.range(0, rowCount)
            .<Operation>mapToObj(
                index ->
                    new Operation.RowPut(
                        "parts", createKey(partition, index), Map.of("text", Value.of(text))))
            .toList());
  }

  private static Map<String, Value> createKey(int partition, int index) {
    return Map.of("partition", Value.of(partition), "index", Value.of(index));
  }

  private Reply execute(List<Operation> operations) {
    Request request = new Request.OneShot("transaction-" + transactionCount++, operations, 5_000);
    Reply reply =
        cluster.waitFor(
            "a reply arrives", cluster.hosts().getFirst().node().transactions().submit(request));
    // The shards apply a commit after its reply.
    world.runFor(200);
    return reply;
  }
}
