package io.twofold.rowstore.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.external.OldestWriteTime;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.store.SimulatedStore;
import io.twofold.simulator.SimulatedRowDatabase;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that overlap a call of the database, in orders that random delays rarely produce. */
class ExternalRowStoreTest {
  private static final ShardId SHARD = ShardId.of(Role.ROW, 0);
  private static final Catalog CATALOG =
      Catalog.EMPTY.apply(
          new SchemaChange.CreateTable(
              new TableSchema(
                  "t",
                  List.of("id"),
                  List.of(),
                  List.of(Column.of("id", ColumnType.BOOL), Column.of("a", ColumnType.INT64)))));
  private static final byte[] KEY =
      new ByteWriter().writeRaw(RowKeys.encodeTablePrefix(1)).writeBoolean(true).toByteArray();

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedNode node = world.addNode(0, _ -> {});
  private final SimulatedRowDatabase database = new SimulatedRowDatabase(world);
  private final SimulatedStore replicated =
      new SimulatedStore(SHARD, 1, node.loop(), new TreeMap<>());
  private final List<Runnable> heldFlushes = new ArrayList<>();
  private final List<Runnable> heldViewCalls = new ArrayList<>();
  private ExternalRowStore store;

  @BeforeEach
  void startStore() {
    ClusterContext context =
        new ClusterContext(
            new ShardCounts(1, 1, 1),
            null,
            () -> CATALOG,
            Settings.DEFAULTS,
            node.runtime().meters());
    DatabaseWorkers workers =
        new DatabaseWorkers(
            database,
            new TableInspections(database),
            new CatalogApplier(database, Runnable::run),
            MemoryPlan.createSimulated(Settings.DEFAULTS).createWindow(MemoryPool.DATABASE_SCANS),
            Runnable::run,
            Runnable::run,
            heldViewCalls::add,
            heldFlushes::add,
            Runnable::run,
            Runnable::run);
    store =
        new ExternalRowStore(
            addEmptyViews(replicated),
            new DatabaseLink(
                workers, "founding", SHARD, context.getShardMap(), context, node.loop()),
            (_, _) -> {},
            FlushState.decode(null),
            new RetainedBatches(replicated, 60_000, null, 0),
            List.of(),
            new OldestWriteTime(replicated, DirtySet.OLDEST_WRITE_KEY),
            new DirtyMemory(context));
    runOnLoop(() -> store.start(() -> store.put(KEY, encodeRow(1))));
  }

  @Test
  void rowThatChangesDuringItsFlushIsFlushedAgain() throws DatabaseException {
    runOnLoop(() -> store.put(KEY, encodeRow(2)));
    runOnLoop(heldFlushes.removeFirst());
    assertThat(readDatabase()).isEqualTo(encodeRow(1));

    runOnLoop(heldFlushes.removeFirst());
    assertThat(readDatabase()).isEqualTo(encodeRow(2));
    assertThat(heldFlushes).isEmpty();
  }

  @Test
  void rowThatIsNotDurableIsNotFlushed() {
    runOnLoop(heldFlushes.removeFirst());
    replicated.loseQuorum();
    runOnLoop(() -> store.put(KEY, encodeRow(2)));

    assertThat(heldFlushes).isEmpty();
  }

  @Test
  void answerThatIsOlderThanAWriteIsNeitherReturnedNorCached() {
    runOnLoop(heldFlushes.removeFirst());
    replicated.clearCache();
    List<byte[]> results = new ArrayList<>();
    runOnLoop(
        () -> {
          store.get(KEY, results::add);
          node.loop().runAtIterationEnd(() -> store.put(KEY, encodeRow(2)));
        });
    runOnLoop(() -> store.get(KEY, results::add));

    assertThat(results).containsExactly(encodeRow(2), encodeRow(2));
  }

  @Test
  void viewThatClosesBeforeItsSnapshotOpensPausesNoFlushAndOpensNone() {
    ShardView view = openViewBeforeAWrite();
    assertThat(heldFlushes).isEmpty();

    runOnLoop(view::close);
    assertThat(heldFlushes).hasSize(1);

    runOnLoop(heldViewCalls.removeFirst());
    assertThat(database.getSnapshotCount(0)).isZero();
    // A second resume for the closed view would cancel this pause.
    openViewBeforeAWrite();
    assertThat(heldFlushes).isEmpty();
    runOnLoop(heldViewCalls.removeFirst());
    assertThat(heldFlushes).hasSize(1);
  }

  @Test
  void viewThatClosesWhileItsSnapshotOpensServesNoRowAndClosesTheSnapshot() {
    ShardView view = openViewBeforeAWrite();
    List<String> failures = new ArrayList<>();

    runOnLoop(
        () -> {
          view.scan(KEY, RowKeys.encodeTablePrefix(2), Integer.MAX_VALUE, _ -> {}, failures::add);
          heldViewCalls.removeFirst().run();
          view.close();
        });

    assertThat(failures).singleElement().asString().contains("closed");
    runOnLoop(heldViewCalls.removeFirst());
    assertThat(database.getSnapshotCount(0)).isEqualTo(1);
    assertThat(database.getOpenSnapshotCount()).isZero();
  }

  @Test
  void viewThatWaitsForItsSnapshotDelaysNoFlushForSeconds() {
    openViewBeforeAWrite();

    world.runFor(2_000);

    assertThat(heldFlushes).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void viewHasNoRowThatWasFlushedWhileItWaitedForItsSnapshot(boolean isLastBatchWritten) {
    byte[] otherKey =
        new ByteWriter().writeRaw(RowKeys.encodeTablePrefix(1)).writeBoolean(false).toByteArray();
    ShardView view = openViewBeforeAWrite();
    runOnLoop(() -> store.put(otherKey, encodeRow(2)));
    world.runFor(1_000);
    runOnLoop(heldFlushes.removeFirst());
    runOnLoop(() -> store.delete(KEY));
    world.runFor(1_000);
    if (isLastBatchWritten) {
      runOnLoop(heldFlushes.removeFirst());
    }

    List<ShardView.Page> pages = new ArrayList<>();
    runOnLoop(
        () ->
            view.scan(
                otherKey,
                RowKeys.encodeTablePrefix(2),
                Integer.MAX_VALUE,
                pages::add,
                Assertions::fail));
    runOnLoop(heldViewCalls.removeFirst());
    runOnLoop(heldViewCalls.removeFirst());

    assertThat(pages.getFirst().entries())
        .extracting(ReplicatedStore.Entry::value)
        .containsExactly(encodeRow(1));
  }

  private ShardView openViewBeforeAWrite() {
    runOnLoop(heldFlushes.removeFirst());
    List<ShardView> views = new ArrayList<>();
    runOnLoop(() -> views.add(store.openView()));
    runOnLoop(() -> store.put(KEY, encodeRow(world.nowUs())));
    return views.getFirst();
  }

  private static ReplicatedStore addEmptyViews(SimulatedStore delegate) {
    return (ReplicatedStore)
        Proxy.newProxyInstance(
            ReplicatedStore.class.getClassLoader(),
            new Class<?>[] {ReplicatedStore.class},
            (_, method, arguments) ->
                method.getName().equals("openView")
                    ? new EmptyView()
                    : method.invoke(delegate, arguments));
  }

  private static final class EmptyView implements ShardView {
    @Override
    public void scan(Query query, Consumer<Page> onPage, Consumer<String> onFailure) {
      onPage.accept(new Page(List.of(), false));
    }

    @Override
    public Cost getCost() {
      return new Cost(0, 0);
    }

    @Override
    public void close() {}
  }

  private void runOnLoop(Runnable task) {
    node.loop().execute(task);
    world.runFor(300);
  }

  private byte[] readDatabase() throws DatabaseException {
    return database
        .read(new RowDatabase.Caller("founding", 0, CATALOG), List.of(KEY))
        .entries()
        .getFirst()
        .value();
  }

  private static byte[] encodeRow(long value) {
    return RowCodec.encode(new Value[] {Value.of(value)});
  }
}
