package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.Value;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Snapshots and other transactions that overlap a change of one of their tables. */
class SnapshotSchemaChangeTest extends TestServer {
  private static final SchemaChange ADDITION =
      new SchemaChange.AddColumn("t", Column.of("note", ColumnType.STRING).withNullable());
  private static final Map<String, Value> KEY = Map.of("id", Value.of(1));

  private String url;
  private RowCluster cluster;

  @BeforeEach
  void startCluster() {
    url = createDatabase();
    runSql(url, "CREATE TABLE t (id int8 PRIMARY KEY)");
    cluster = RowCluster.createOnPostgres(1, url);
    cluster.changeSchema(new SchemaChange.AttachTable("t"));
  }

  @AfterEach
  void closeCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void snapshotThatIsRequestedAfterTheDryRunBlocksNoWriteAndIsNotLost() {
    AtomicReference<CompletableFuture<Reply>> opening = new AtomicReference<>();

    CompletableFuture<Catalog> change =
        cluster.changeSchemaWithPause(
            ADDITION,
            "checkCatalog",
            () -> {
              opening.set(cluster.submitAsync(new Request.OpenSnapshot(0)));
              cluster.world.runFor(200);
            });

    assertThat(change).isCompleted();
    Reply opened = cluster.cluster.waitFor("the snapshot opens", opening.get());
    cluster.commit(new Operation.RowInsert("t", KEY, Map.of()));
    assertThat(readSnapshot(opened.handle()).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void recordedChangeEndsASnapshotThatOpenedAfterItsLockWasLost() {
    AtomicReference<String> snapshot = new AtomicReference<>();

    CompletableFuture<Catalog> change =
        cluster.changeSchemaWithPause(
            ADDITION,
            "checkCatalog",
            () -> {
              runSql(
                  url,
                  "SELECT pg_terminate_backend(pid, 5000) FROM pg_locks JOIN pg_database d ON d.oid = database WHERE locktype = 'advisory' AND datname = current_database()");
              snapshot.set(cluster.submit(new Request.OpenSnapshot(0)).handle());
              assertThat(readSnapshot(snapshot.get()).status()).isEqualTo(Status.COMMITTED);
            });

    assertThat(change).isCompleted();
    cluster.commit(new Operation.RowInsert("t", KEY, Map.of()));
    assertThat(readSnapshot(snapshot.get()).error().code()).isEqualTo(ErrorCode.SNAPSHOT_LOST);
  }

  @Test
  void changeThatASnapshotRefusesQueuesForNoLock() throws Exception {
    String snapshot = cluster.submit(new Request.OpenSnapshot(0)).handle();
    assertThat(readSnapshot(snapshot).status()).isEqualTo(Status.COMMITTED);
    AtomicBoolean isStopped = new AtomicBoolean();
    FutureTask<Boolean> hasQueued = new FutureTask<>(() -> pollForQueuedLock(isStopped));
    Thread.startVirtualThread(hasQueued);

    var refusal = assertThatThrownBy(() -> cluster.waitForChange(ADDITION));
    isStopped.set(true);

    assertThat(hasQueued.get()).as("a lock request was queued").isFalse();
    refusal.hasMessageContaining("a snapshot or backup is open");
    assertThat(readSnapshot(snapshot).status()).isEqualTo(Status.COMMITTED);
    cluster.submit(new Request.CloseSnapshot(snapshot));
    cluster.changeSchema(ADDITION);
  }

  @Test
  void changeThatAnotherProgramsTransactionRefusesQueuesForNoLock() throws Exception {
    AtomicBoolean isStopped = new AtomicBoolean();
    FutureTask<Boolean> hasQueued = new FutureTask<>(() -> pollForQueuedLock(isStopped));
    try (SqlSession report = SqlSession.open(new PostgresUrl(url))) {
      report.execute("BEGIN; SET LOCAL idle_in_transaction_session_timeout = 0; TABLE public.t");
      Thread.startVirtualThread(hasQueued);

      var refusal = assertThatThrownBy(() -> cluster.waitForChange(ADDITION));
      isStopped.set(true);

      assertThat(hasQueued.get()).as("a lock request was queued").isFalse();
      refusal.hasMessageContaining("another transaction uses table t");
      report.execute("COMMIT");
    }
    cluster.changeSchema(ADDITION);
  }

  private boolean pollForQueuedLock(AtomicBoolean isStopped) throws SQLException {
    try (SqlSession session = SqlSession.open(new PostgresUrl(url))) {
      while (!isStopped.get()) {
        if (session.hasResult(
            "SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event IN ('relation', 'advisory')")) {
          return true;
        }
        session.execute("SELECT pg_sleep(0.02)");
      }
      return false;
    }
  }

  private Reply readSnapshot(String snapshot) {
    return cluster.submit(
        new Request.ReadSnapshot(snapshot, List.of(new Operation.RowGet("t", KEY, false)), 0));
  }
}
