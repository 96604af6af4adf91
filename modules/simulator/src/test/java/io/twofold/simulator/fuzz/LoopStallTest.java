package io.twofold.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.Host;
import io.twofold.simulator.SimulatedCluster;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * No loop callback does work in proportion to a document or a table. A simulated callback takes no
 * time, so its allocation stands for its work.
 */
final class LoopStallTest {
  private static final int MAX_CALLBACK_BYTES = 3 << 20;
  private static final int ROW_COUNT = 100_000;
  private static final int ROWS_PER_TRANSACTION = 500;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world,
          SimulatedCluster.createConfig(
              Collections.nCopies(3, List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)),
              new ShardCounts(1, 1, 1),
              3,
              Settings.DEFAULTS),
          1);
  private int idCount;

  @BeforeEach
  void createStores() {
    cluster.waitUntilHealthy();
    cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    List<Column> columns =
        List.of(Column.of("queue", ColumnType.INT64), Column.of("id", ColumnType.INT64));
    cluster.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema("t", List.of("queue"), List.of("id"), columns)));
  }

  @Test
  void largeDocumentIsPutEditedAndReadThroughEveryNode() {
    String padding = "x".repeat(8 << 20);
    world.limitCallbackAllocation(MAX_CALLBACK_BYTES);

    for (Host host : cluster.hosts()) {
      commit(host, List.of(new Operation.DocumentPut("c", "k", "[0,\"" + padding + "\"]")));
      commit(host, List.of(new Operation.DocumentSet("c", "k", "/0", "1", false)));
      Result read = commit(host, List.of(new Operation.DocumentGet("c", "k", "", false)));

      assertThat(read.equals(new Result.Document("[1,\"" + padding + "\"]"))).isTrue();
    }
  }

  @Test
  void tableIsScannedEmptiedScannedAgainAndDropped() {
    writeRows(id -> new Operation.RowPut("t", createKey(id), Map.of()));
    world.limitCallbackAllocation(MAX_CALLBACK_BYTES);

    assertThat(scanRows(Limits.MAX_SCAN_ROWS)).hasSize(Limits.MAX_SCAN_ROWS);
    writeRows(id -> new Operation.RowDelete("t", createKey(id)));
    assertThat(scanRows(1)).isEmpty();
    cluster.changeSchema(new SchemaChange.DropTable("t"));
    world.runFor(10_000);
  }

  @Test
  void stepConfirmsManyEarlierDocuments() {
    TransactionService gateway = cluster.hosts().getFirst().node().transactions();
    String handle =
        cluster.waitFor("a handle", gateway.submit(new Request.Begin("id", 25_000, null))).handle();
    for (int step = 1; step <= 8; step++) {
      List<Operation> puts =
          IntStream.range(step * 10_000, (step + 1) * 10_000)
              .<Operation>mapToObj(key -> new Operation.DocumentPut("c", "k" + key, "1"))
              .toList();
      cluster.waitFor("a step", gateway.submit(new Request.Execute(handle, step, puts, 25_000)));
    }
    world.limitCallbackAllocation(MAX_CALLBACK_BYTES);

    List<Operation> read = List.of(new Operation.DocumentGet("c", "k10000", "", false));
    Reply reply =
        cluster.waitFor("a step", gateway.submit(new Request.Execute(handle, 9, read, 25_000)));

    assertThat(reply.results()).containsExactly(new Result.Document("1"));
  }

  private List<Map<String, Value>> scanRows(int limit) {
    Operation scan =
        new Operation.RowScan("t", Map.of("queue", Value.of(0)), Map.of(), Map.of(), limit, null);
    return ((Result.Rows) commit(cluster.hosts().getFirst(), List.of(scan))).rows();
  }

  private void writeRows(IntFunction<Operation> createWrite) {
    for (int start = 0; start < ROW_COUNT; start += ROWS_PER_TRANSACTION) {
      commit(
          cluster.hosts().getFirst(),
          IntStream.range(start, start + ROWS_PER_TRANSACTION).mapToObj(createWrite).toList());
    }
  }

  private Result commit(Host gateway, List<Operation> operations) {
    Request request = new Request.OneShot("id-" + idCount++, operations, 25_000);
    Reply reply = cluster.waitFor("a reply", gateway.node().transactions().submit(request));
    assertThat(reply.status()).as("%s", reply.error()).isEqualTo(Status.COMMITTED);
    return reply.results().getFirst();
  }

  private static Map<String, Value> createKey(int id) {
    return Map.of("queue", Value.of(0), "id", Value.of(id));
  }
}
