package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.SimulatedRowDatabase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** R92: splits of shards whose data is in an external database. */
final class ExternalSplitTest extends SplittableCluster {
  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void unflushedWriteDelaysTheSeal(StoreKind kind) {
    startWithDatabases(kind);
    Runnable repair =
        kind == StoreKind.ROWS ? cluster.listRowDatabases().getFirst().blockWrites() : () -> {};
    commit(moved.increment());
    if (kind == StoreKind.DOCUMENTS) {
      repair = cluster.getDocumentDatabase().failCalls(100);
    }
    requestSplit(parent);
    world.runFor(3_000);
    assertThat(countSeals()).isZero();

    repair.run();
    awaitSplits(1);
    commit(moved.increment());
    assertThat(readCounts(kept, moved)).containsExactly(0L, 2L);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void snapshotsBeforeAndAfterASplitShowEachKeyOnce(StoreKind kind) {
    startWithDatabases(kind);
    Operation scan =
        kind == StoreKind.ROWS
            ? Tally.scanTable()
            : new Operation.DocumentScan(StoreKind.COLLECTION, "", "", "", "", 0, null);
    String earlier = call(new Request.OpenSnapshot(0)).handle();
    List<Result> expected = call(new Request.ReadSnapshot(earlier, List.of(scan), 0)).results();
    splitShard(parent);

    for (String snapshot : List.of(earlier, call(new Request.OpenSnapshot(0)).handle())) {
      assertThat(call(new Request.ReadSnapshot(snapshot, List.of(scan), 0)).results())
          .isNotEmpty()
          .isEqualTo(expected);
    }
  }

  @Test
  void childWaitsUntilItsParentHasRepairedADatabaseFromBeforeTheSplit() {
    startWithDatabases(StoreKind.ROWS);
    SimulatedRowDatabase database = cluster.listRowDatabases().getFirst();
    Runnable restore = database.takeBackup();
    commit(moved.increment());
    splitShard(parent);
    Tally later = createTally(child);
    world.runFor(500);
    Runnable unblock = database.blockWrites();
    restore.run();
    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(8_000);
    assertThat(tryReadCounts(moved)).isEmpty();
    assertThat(getStatus(getGateway()).shards())
        .filteredOn(shard -> shard.shard().equals(child))
        .singleElement()
        .asString()
        .contains("must first reach batch");

    unblock.run();
    world.runFor(3_000);
    assertThat(readCounts(moved, later)).containsExactly(1L, 0L);
  }

  private void startWithDatabases(StoreKind kind) {
    startWithParent(kind, "row_store_servers=1", "document_store_servers=1");
    world.runFor(500);
  }
}
