package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Requests that rely on a default which only PostgreSQL computes. */
class ComputedDefaultTest extends TestServer {
  private static final Map<String, Value> KEY = Map.of("id", Value.of(1));

  @Test
  void resentInsertIsADuplicateAfterARestore(@TempDir Path directory) throws IOException {
    String url = createDatabase();
    runSql(
        url,
        "CREATE TABLE orders (id int8 PRIMARY KEY, cents int8, created_at timestamptz NOT NULL DEFAULT now())");
    try (RowCluster source = RowCluster.createOnPostgres(1, url);
        RowCluster target = RowCluster.createSimulated(2, 0)) {
      source.changeSchema(new SchemaChange.AttachTable("orders"));
      assertThat(source.submit(createInsert("order-1", 5)).isCommitted()).isTrue();
      target.restore(source.takeBackup(directory, () -> {}));
      target.cluster.waitUntilHealthy();

      Reply resend = target.submit(createInsert("order-1", 5));

      assertThat(resend.status()).isEqualTo(Status.COMMITTED);
      assertThat(resend.duplicate()).isTrue();
      assertThat(target.submit(createInsert("order-1", 6)).status()).isEqualTo(Status.ID_CONFLICT);
      assertThat(target.submit(createInsert("order-2", 5)).status()).isEqualTo(Status.INVALID);
    }
  }

  /** The default alone violates the check and the trigger, and the sum does not. */
  @Test
  void addCreatesARowFromAComputedDefault() {
    String url = createDatabase();
    runSql(
        url,
        """
        CREATE TABLE totals (id int8 PRIMARY KEY, amount numeric(10, 2) NOT NULL DEFAULT 2::numeric,
          credit int8 NOT NULL DEFAULT 1000, copy int8 NOT NULL, CHECK (amount > credit / 500));
        CREATE FUNCTION copy_amount() RETURNS trigger LANGUAGE plpgsql AS $$
          BEGIN ASSERT NEW.amount > 2; NEW.copy = NEW.amount; RETURN NEW; END $$;
        CREATE TRIGGER copy_amount BEFORE INSERT ON totals FOR EACH ROW EXECUTE FUNCTION copy_amount()
        """);
    try (RowCluster cluster = RowCluster.createOnPostgres(1, url)) {
      cluster.changeSchema(new SchemaChange.AlterAndAttachTables(List.of("totals")));

      assertThat(cluster.execute(List.of(createAdd("amount", -1))).status())
          .isEqualTo(Status.ABORTED);
      assertThat(cluster.execute(List.of(createAdd("copy", 5))).error().message()).contains("null");
      cluster.commit(createAdd("amount", 5));
      cluster.commit(createAdd("amount", 5));
      cluster.commit(createAdd("credit", 5));

      assertThat(cluster.scanTable("totals").getFirst())
          .containsEntry("amount", Value.of(new BigDecimal("12.00")))
          .containsEntry("copy", Value.of(7))
          .containsEntry("credit", Value.of(1005));
    }
  }

  @Test
  @ExpectedToFail(
      value = "transfer6-7: an outcome does not say whether it preceded the restore",
      withExceptions = MultipleFailuresError.class)
  void resentValueThatWasRoundedIsADuplicateAfterARestore(@TempDir Path directory)
      throws IOException {
    String url = createDatabase();
    runSql(url, "CREATE TABLE tanks (id int8 PRIMARY KEY, level real)");
    Operation put = new Operation.RowPut("tanks", KEY, Map.of("level", Value.of(0.123456789012)));
    Request request = new Request.OneShot("reading-1", List.of(put));
    try (RowCluster source = RowCluster.createOnPostgres(1, url);
        RowCluster target = RowCluster.createSimulated(2, 0)) {
      source.changeSchema(new SchemaChange.AttachTable("tanks"));
      assertThat(source.submit(request).isCommitted()).isTrue();
      target.restore(source.takeBackup(directory, () -> {}));
      target.cluster.waitUntilHealthy();

      Reply resend = target.submit(request);

      assertAll(() -> assertThat(resend.status()).isEqualTo(Status.COMMITTED));
    }
  }

  @Test
  void valueThatOnlyRoundsToThatOfALaterCommitIsAConflictAfterARestore(@TempDir Path directory)
      throws IOException {
    String url = createDatabase();
    runSql(url, "CREATE TABLE tanks (id int8 PRIMARY KEY, level real)");
    DoubleFunction<Request> requests =
        level ->
            new Request.OneShot(
                "reading-1",
                List.of(new Operation.RowPut("tanks", KEY, Map.of("level", Value.of(level)))));
    try (RowCluster source = RowCluster.createOnPostgres(1, url);
        RowCluster target = RowCluster.createSimulated(2, 0)) {
      source.changeSchema(new SchemaChange.AttachTable("tanks"));
      target.restore(source.takeBackup(directory, () -> {}));
      target.cluster.waitUntilHealthy();
      assertThat(target.submit(requests.apply(0.5)).isCommitted()).isTrue();

      Reply other = target.submit(requests.apply(0.500000000001));

      assertAll(() -> assertThat(other.status()).isEqualTo(Status.ID_CONFLICT));
    }
  }

  private static Operation createAdd(String column, long delta) {
    return new Operation.RowBoundedAdd(
        "totals", KEY, Map.of(column, Value.of(delta)), true, Map.of(), Map.of());
  }

  private static Request createInsert(String id, long cents) {
    return new Request.OneShot(
        id, List.of(new Operation.RowInsert("orders", KEY, Map.of("cents", Value.of(cents)))));
  }

  /** Only the defaults violate the domain and divide by zero. */
  @Test
  void addCreatesARowFromDefaultsOfNarrowTypes() {
    String url = createDatabase();
    runSql(
        url,
        """
        CREATE DOMAIN positive AS int2 CHECK (VALUE > 0);
        CREATE TABLE totals (id int8 PRIMARY KEY, cents int NOT NULL DEFAULT 10 * 100,
          trips positive NOT NULL DEFAULT 1 - 1, level real NOT NULL DEFAULT 1 / 4.0, sample real DEFAULT random(),
          mean int GENERATED ALWAYS AS (cents / trips) STORED)
        """);
    try (RowCluster cluster = RowCluster.createOnPostgres(1, url)) {
      cluster.changeSchema(new SchemaChange.AttachTable("totals"));
      Map<String, Value> deltas =
          Map.of("cents", Value.of(10), "trips", Value.of(2), "level", Value.of(1.0));

      cluster.commit(new Operation.RowBoundedAdd("totals", KEY, deltas, true, Map.of(), Map.of()));

      assertThat(cluster.scanTable("totals").getFirst())
          .containsEntry("mean", Value.of(505))
          .containsEntry("level", Value.of(1.25));
    }
  }

  @Test
  void defaultThatViolatesItsBoundAbortsOnlyTheWritesThatOmitIt() {
    String url = createDatabase();
    runSql(
        url,
        "CREATE TABLE t (id int8 PRIMARY KEY, quantity int NOT NULL DEFAULT 0 CHECK (quantity > 0))");
    try (RowCluster cluster = RowCluster.createOnPostgres(1, url)) {
      cluster.changeSchema(new SchemaChange.AttachTable("t"));

      assertThat(cluster.execute(List.of(new Operation.RowPut("t", KEY, Map.of()))).status())
          .isEqualTo(Status.ABORTED);
      cluster.commit(new Operation.RowPut("t", KEY, Map.of("quantity", Value.of(1))));
      assertThat(
              cluster
                  .execute(
                      List.of(new Operation.RowAdd("t", KEY, Map.of("quantity", Value.of(-1)))))
                  .status())
          .isEqualTo(Status.ABORTED);
    }
  }
}
