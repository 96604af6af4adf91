package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A committed request that would now be refused is still compared with its outcome. */
final class ComparedRequestTest extends ScriptedCluster {
  private static final Map<String, Value> KEY = Map.of("id", Value.of(1));

  @Test
  void subtractionThatHasBecomeAmbiguousIsADuplicate() {
    startCluster(StoreKind.ROWS);
    List<Column> columns = Stream.of("id", "net", "total").map(this::createColumn).toList();
    cluster.changeSchema(
        new SchemaChange.CreateTable(new TableSchema("bills", List.of("id"), List.of(), columns)));
    commit(new Operation.RowPut("bills", KEY, Map.of()));
    assertThat(waitFor(submit(ID, createUpdate("net-total"))).isCommitted()).isTrue();
    cluster.changeSchema(new SchemaChange.AddColumn("bills", createColumn("net-total")));

    Reply resend = waitFor(submit(ID, createUpdate("net-total")));

    assertThat(resend.status()).isEqualTo(Status.COMMITTED);
    assertThat(resend.duplicate()).isTrue();
    assertThat(waitFor(submit(ID, createUpdate("net-total-1"))).status())
        .isEqualTo(Status.ID_CONFLICT);
    assertThat(waitFor(submit(createId(), createUpdate("net-total"))).status())
        .isEqualTo(Status.INVALID);
  }

  /** Release 0.6.0 bound the JSON parameter -0.0 as a float64, and this one binds a decimal. */
  @Test
  void zeroMatchesAnEarlierNegativeZero() {
    startCluster(StoreKind.DOCUMENTS);
    assertThat(waitFor(submit(ID, createSet("p", Value.of(-0.0)))).isCommitted()).isTrue();
    Value zero = Value.of(new BigDecimal("0.0"));

    assertThat(waitFor(submit(ID, createSet("p", zero))).duplicate()).isTrue();
    Reply other = waitFor(submit(ID, createSet("p + 1", zero)));
    assertThat(other.status()).isEqualTo(Status.ID_CONFLICT);
    assertThat(other.outcome()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void twoZerosMatchAnEarlierNegativeAndPositiveZero() {
    startCluster(StoreKind.DOCUMENTS);
    Value zero = Value.of(new BigDecimal("0.0"));
    Operation positive = createSet("p", zero);
    assertThat(waitFor(submit(ID, createSet("p", Value.of(-0.0)), positive)).isCommitted())
        .isTrue();

    Reply resend = waitFor(submit(ID, positive, positive));

    assertThat(resend.status()).isEqualTo(Status.COMMITTED);
    assertThat(resend.duplicate()).isTrue();
    assertThat(waitFor(submit(ID, positive, createSet("p + 1", zero))).status())
        .isEqualTo(Status.ID_CONFLICT);
  }

  @Test
  @ExpectedToFail(
      value = "values7-3: the zeros after the fifth are compared only with the fifth's sign",
      withExceptions = MultipleFailuresError.class)
  void sixZerosMatchAnEarlierRequestWhoseLastZeroWasNegative() {
    startCluster(StoreKind.DOCUMENTS);
    Operation[] zeros = new Operation[6];
    Arrays.fill(zeros, createSet("p", Value.of(new BigDecimal("0.0"))));
    Operation[] earlier = zeros.clone();
    earlier[5] = createSet("p", Value.of(-0.0));
    assertThat(waitFor(submit(ID, earlier)).isCommitted()).isTrue();

    Reply resend = waitFor(submit(ID, zeros));

    assertAll(() -> assertThat(resend.status()).isEqualTo(Status.COMMITTED));
  }

  /** The resend has the operations that a node of release 0.6.0 makes of the same JSON text. */
  @Test
  @ExpectedToFail(
      value = "values7-3: release 0.6.0 binds the JSON parameter -0.0 as a float64",
      withExceptions = MultipleFailuresError.class)
  void negativeZeroOfAnEarlierReleaseMatchesAZeroBeforeTheFinalization() {
    bootCluster(StoreKind.DOCUMENTS);
    for (Host host : cluster.hosts()) {
      host.machine().installRelease(6);
      host.machine().restart(CrashMode.PROCESS_KILL);
    }
    createTallies();
    Value zero = Value.of(new BigDecimal("-0.0"));
    assertThat(waitFor(submit(ID, createSet("p", zero))).isCommitted()).isTrue();

    Reply resend = waitFor(submit(ID, createSet("p", Value.of(-0.0))));

    assertAll(() -> assertThat(resend.status()).isEqualTo(Status.COMMITTED));
  }

  @Test
  void requestThatALaterFeedWouldRefuseIsADuplicate() {
    startCluster(StoreKind.DOCUMENTS);
    String json = '"' + "x".repeat(Limits.MAX_FEED_TRANSACTION_BYTES / 2) + '"';
    // The check keeps the test from storing the large value.
    Operation put = new Operation.DocumentPut(StoreKind.COLLECTION, "large", json);
    Operation check =
        new Operation.DocumentCheck(StoreKind.COLLECTION, "absent", "", true, null, null);
    assertThat(waitFor(submit(ID, check, put, put)).status()).isEqualTo(Status.ABORTED);
    call(new Request.EnableFeed(null));

    assertThat(waitFor(submit(ID, check, put, put)).duplicate()).isTrue();
  }

  private static Operation createSet(String expression, Value parameter) {
    return new Operation.DocumentExpressionSet(
        StoreKind.COLLECTION, "k", "/a", expression, true, Map.of("p", parameter), null);
  }

  private Column createColumn(String name) {
    Column column = Column.of(name, ColumnType.INT64);
    return name.equals("id") ? column : column.withDefault(Value.of(0));
  }

  private static Operation createUpdate(String expression) {
    return new Operation.RowExpressionUpdate(
        "bills", KEY, Map.of(), Map.of("net", expression), Map.of(), null);
  }
}
