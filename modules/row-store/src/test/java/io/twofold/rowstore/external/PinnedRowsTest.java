package io.twofold.rowstore.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.external.OldestWriteTime;
import io.twofold.rowstore.StoreRestrictions.PinnedRow;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.store.SimulatedStore;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PinnedRowsTest {
  private static final int ROW_BYTES = 600_000;

  @Test
  void recoveryReadsEveryPageAndSharesOnlyEqualDirtyRows() {
    SimulatedWorld world = new SimulatedWorld(1);
    SimulatedNode node = world.addNode(0, _ -> {});
    SimulatedStore store =
        new SimulatedStore(ShardId.of(Role.ROW, 0), 1, node.loop(), new TreeMap<>());
    ClusterContext context =
        new ClusterContext(
            new ShardCounts(1, 1, 1),
            null,
            () -> Catalog.EMPTY,
            Settings.DEFAULTS,
            node.runtime().meters());
    DirtySet dirtySet =
        new DirtySet(
            store,
            List.of(),
            new OldestWriteTime(store, DirtySet.OLDEST_WRITE_KEY),
            new DirtyMemory(context));
    List<ByteKey> keys =
        IntStream.range(0, 5)
            .mapToObj(index -> new ByteKey(new byte[] {RowKeys.ROW_KEYSPACE, (byte) index}))
            .toList();
    PinnedRows predecessor = new PinnedRows(store);
    PinnedRows successor = new PinnedRows(store);
    AtomicBoolean isRecovered = new AtomicBoolean();

    node.loop()
        .execute(
            () -> {
              keys.forEach(key -> predecessor.pinRow(key, new PinnedRow(new byte[ROW_BYTES], 7)));
              dirtySet.put(keys.get(0).bytes(), new byte[ROW_BYTES]);
              dirtySet.put(keys.get(1).bytes(), new byte[1]);
              successor.recover(dirtySet, () -> isRecovered.set(true));
            });
    world.runFor(300);

    assertThat(isRecovered).isTrue();
    assertThat(keys)
        .map(successor::findRow)
        .allMatch(row -> row.value().length == ROW_BYTES && row.alteredVersion() == 7);
    assertThat(successor.findRow(keys.get(0)).value()).isSameAs(dirtySet.find(keys.get(0)));
  }
}
