package io.twofold.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resends of commits whose timestamps only earlier releases accepted as plain text. */
final class ExtendedYearResendTest {
  @ParameterizedTest
  @ValueSource(strings = {"+12345-01-01T00:00:00Z", "9999-12-31T23:59:59-02:00"})
  void resendIsADuplicate(String text) {
    OneNodeCluster node = new OneNodeCluster(1, Settings.DEFAULTS);
    List<Column> columns =
        List.of(Column.of("id", ColumnType.INT64), Column.of("time", ColumnType.TIMESTAMP));
    node.cluster.changeSchema(
        new SchemaChange.CreateTable(new TableSchema("t", List.of("id"), List.of(), columns)));
    Value time = Value.of(text);
    assertThat(node.call(createPut(time)).status()).isEqualTo(Status.INVALID);
    Value stored = Value.of(OffsetDateTime.parse(text).toInstant());
    // The spelling of imports stores the value that release 0.2.0 stored for the plain text.
    assertThat(node.call(createPut(ColumnType.TIMESTAMP.allowExtendedYear(stored))).error())
        .isNull();

    Reply resend = node.call(createPut(time));

    assertThat(resend.status()).isEqualTo(Status.COMMITTED);
    assertThat(resend.duplicate()).isTrue();
    assertThat(node.call(createPut(Value.of("+23456-01-01T00:00:00Z"))).status())
        .isEqualTo(Status.ID_CONFLICT);
  }

  private static Request createPut(Value time) {
    return new Request.OneShot(
        "id", List.of(new Operation.RowPut("t", Map.of("id", Value.of(1)), Map.of("time", time))));
  }
}
