package io.twofold.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Resends of commits whose timestamps only earlier releases accepted as plain text. */
final class ExtendedYearResendTest {
  @Test
  @ExpectedToFail(
      value = "the resend cannot be bound, so it is taken for another request",
      withExceptions = MultipleFailuresError.class)
  void resendIsADuplicate() {
    OneNodeCluster node = new OneNodeCluster(1, Settings.DEFAULTS);
    List<Column> columns =
        List.of(Column.of("id", ColumnType.INT64), Column.of("time", ColumnType.TIMESTAMP));
    node.cluster.changeSchema(
        new SchemaChange.CreateTable(new TableSchema("t", List.of("id"), List.of(), columns)));
    Value time = Value.of("+12345-01-01T00:00:00Z");
    // The spelling of imports stores the value that release 0.2.0 stored for the plain text.
    assertThat(node.call(createPut(ColumnType.TIMESTAMP.allowExtendedYear(time))).error()).isNull();

    Reply resend = node.call(createPut(time));

    assertSoftly(softly -> softly.assertThat(resend.status()).isEqualTo(Status.COMMITTED));
    assertThat(resend.duplicate()).isTrue();
  }

  private static Request createPut(Value time) {
    return new Request.OneShot(
        "id", List.of(new Operation.RowPut("t", Map.of("id", Value.of(1)), Map.of("time", time))));
  }
}
