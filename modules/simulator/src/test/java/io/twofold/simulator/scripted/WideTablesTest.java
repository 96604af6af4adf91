package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.SimulatedCluster;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory of table layouts grows neither with the shards nor with the unused tables. */
final class WideTablesTest {
  private static final int TABLE_COUNT = 30;
  private static final int ROW_SHARD_COUNT = 32;
  private static final long MAX_BYTES_PER_SCANNED_TABLE = 4 << 20;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SimulatedWorld(1),
          SimulatedCluster.createConfig(
              List.of(List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)),
              new ShardCounts(1, ROW_SHARD_COUNT, 1),
              1,
              Settings.DEFAULTS),
          1);

  @BeforeEach
  void createTables() {
    cluster.waitUntilHealthy();
    // Loads the classes of a scan before the measurement.
    createTable("narrow", 1);
    scanTable("narrow");
    IntStream.range(0, TABLE_COUNT).forEach(index -> createTable("t" + index, 1_000));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, TABLE_COUNT})
  void shardsShareTheLayoutsOfScannedTables(int scannedCount) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    IntStream.range(0, scannedCount).forEach(index -> scanTable("t" + index));

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(scannedCount * MAX_BYTES_PER_SCANNED_TABLE);
  }

  private void createTable(String name, int columnCount) {
    List<Column> columns =
        IntStream.range(0, columnCount)
            .mapToObj(index -> Column.of("c" + index, ColumnType.INT64))
            .toList();
    cluster.changeSchema(
        new SchemaChange.CreateTable(new TableSchema(name, List.of("c0"), List.of(), columns)));
  }

  private void scanTable(String name) {
    Operation scan = new Operation.RowScan(name, Map.of(), Map.of(), Map.of(), 0, null);
    Request request = new Request.OneShot(null, List.of(scan));
    Reply reply =
        cluster.waitFor("a scan", cluster.hosts().getFirst().node().transactions().submit(request));
    assertThat(reply.status()).isEqualTo(Status.COMMITTED);
  }
}
