package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.SimulatedRowDatabase;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row database that permanently loses its latest flushes and DDL (R50). */
final class StandbyPromotionTest extends ScriptedCluster {
  private static final String TABLE = "notes";
  private static final int LARGE_ROW_COUNT = 5;

  private SimulatedRowDatabase database;

  @BeforeEach
  void startExternalCluster() {
    startCluster(StoreKind.ROWS, "row_store_servers=1", "database_replay_window=10s");
    database = cluster.listRowDatabases().getFirst();
    world.runFor(1_000);
  }

  @Test
  void readsNeverShowTheStandbyBeforeTheReplay() {
    for (int index = 0; index < 3; index++) {
      commit(first.increment(), second.increment());
      world.runFor(300);
    }
    database.promoteStandby(1_000);
    Runnable unblock = database.blockWrites();
    crashRowNodes();
    assertThat(waitFor(submit(createId(), first.read())).status()).isEqualTo(Status.RETRY);
    unblock.run();
    world.runFor(1_000);
    assertThat(readCounts(first, second)).containsExactly(3L, 3L);
  }

  @Test
  void lostTableColumnAndDeletionAreRepeated() {
    long startMs = world.nowMs();
    writeLargeRows();
    cluster.changeSchema(
        new SchemaChange.AddColumn(
            TABLE, Column.of("extra", ColumnType.INT64).withDefault(Value.of(7))));
    commit(new Operation.RowDelete(TABLE, createKey(0)));
    world.runFor(300);
    database.promoteStandby(world.nowMs() - startMs);
    crashRowNodes();
    assertThat(readLargeRow(0)).isEqualTo(Result.NONE);
    assertThat(((Result.Row) readLargeRow(1)).columns()).containsEntry("extra", Value.of(7));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newLeaderCompletesAnInterruptedReplay(boolean isPromotedAgain) {
    long startMs = world.nowMs();
    writeLargeRows();
    database.promoteStandby(world.nowMs() - startMs);
    AtomicInteger writeCount = new AtomicInteger();
    CompletableFuture<Runnable> unblock = new CompletableFuture<>();
    database.setWriteListener(
        () -> {
          if (writeCount.incrementAndGet() == LARGE_ROW_COUNT - 1) {
            unblock.complete(database.blockWrites());
          }
        });
    var _ = waitFor(unblock);
    crashRowNodes();
    if (isPromotedAgain) {
      database.promoteStandby(world.nowMs() - startMs);
    }
    unblock.join().run();
    world.runFor(2_000);
    for (int index = 0; index < LARGE_ROW_COUNT; index++) {
      assertThat(readLargeRow(index)).isInstanceOf(Result.Row.class);
    }
  }

  @Test
  void standbyThatLagsMoreThanTheWindowStopsTheShard() {
    commit(first.increment());
    world.runFor(14_000);
    database.promoteStandby(14_500);
    crashRowNodes();
    Reply reply = waitFor(submit(createId(), first.read()));
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().message())
        .contains("has lost committed rows", "database_replay_window");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void attachmentThatBeginsInAStandbysGapEndsAfterItsPromotion(int gapMs) {
    CompletableFuture<Catalog> attachment = beginAttachment();
    world.runFor(gapMs);
    assertThat(isTableInCatalog()).isFalse();

    database.promoteDisconnectedStandby(gapMs + 1);

    assertThat(waitFor(attachment).tables()).containsKey(StoreKind.TABLE);
    crashRowNodes();
    assertThat(readCounts(first)).containsExactly(1L);
  }

  /** Such a standby may lack rows that other programs wrote, and that no shard has. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyThatLacksARecordedAttachmentStopsTheShard(boolean hasReplied) {
    CompletableFuture<Catalog> attachment = beginAttachment();
    long gapStartMs = world.nowMs();
    while (!attachment.isDone() && (hasReplied || !isTableInCatalog())) {
      world.runFor(1);
    }
    assertThat(attachment.isDone()).isEqualTo(hasReplied);

    database.promoteDisconnectedStandby(world.nowMs() - gapStartMs + 1);

    crashRowNodes();
    for (Operation operation : List.of(first.read(), first.increment())) {
      Reply reply = waitFor(submit(createId(), operation));
      assertThat(reply.status()).isEqualTo(Status.RETRY);
      assertThat(reply.error().message()).contains("lacks an attachment");
    }
  }

  @Test
  void neitherAnOutageNorAClockJumpExpiresBatches() {
    commit(first.increment(), second.increment());
    world.runFor(300);
    cluster.hosts().forEach(host -> host.machine().setWallClockOffsetMs(3_600_000));
    world.runFor(2_000);
    Runnable endOutage = database.failCalls(100);
    world.runFor(15_000);
    database.promoteStandby(17_500);
    endOutage.run();
    crashRowNodes();
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  private CompletableFuture<Catalog> beginAttachment() {
    commit(first.increment());
    cluster.changeSchema(new SchemaChange.DetachTable(StoreKind.TABLE));
    world.runFor(1_000);
    return getGateway()
        .node()
        .cluster()
        .changeSchema(new SchemaChange.AttachTable(StoreKind.TABLE));
  }

  private boolean isTableInCatalog() {
    return waitFor(getGateway().node().cluster().getCatalog())
        .tables()
        .containsKey(StoreKind.TABLE);
  }

  /** Replaces the leaders, and so empties their caches. */
  private void crashRowNodes() {
    cluster.hosts().stream()
        .filter(host -> host.config().canHold(Role.ROW))
        .forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(3_000);
  }

  /** Writes one partition, in batches that are too large for a replay to merge. */
  private void writeLargeRows() {
    cluster.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema(
                TABLE,
                List.of("owner"),
                List.of("id"),
                List.of(
                    Column.of("owner", ColumnType.INT64),
                    Column.of("id", ColumnType.INT64),
                    Column.of("text", ColumnType.STRING)))));
    for (int index = 0; index < LARGE_ROW_COUNT; index++) {
      commit(
          new Operation.RowPut(
              TABLE, createKey(index), Map.of("text", Value.of("x".repeat(600_000)))));
      world.runFor(300);
    }
  }

  private Result readLargeRow(int index) {
    Reply reply = waitFor(submit(createId(), new Operation.RowGet(TABLE, createKey(index), false)));
    assertThat(reply.error()).isNull();
    return reply.results().getFirst();
  }

  private static Map<String, Value> createKey(int index) {
    return Map.of("owner", Value.of(1), "id", Value.of(index));
  }
}
