package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A zero byte counts once toward the limit of indexed values, although its key escapes it. */
final class SparseIndexValueTest extends ScriptedCluster {
  private static final int MAX_BYTES = 1_021;

  @Test
  void longestValueIsBuiltWrittenFoundAndReplaced() {
    startCluster(StoreKind.ROWS);
    List<Column> columns =
        List.of(Column.of("id", ColumnType.INT64), Column.of("flags", ColumnType.BYTES));
    cluster.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema("devices", List.of("id"), List.of(), columns)));
    commit(createPut(1, MAX_BYTES));
    cluster.changeSchema(new SchemaChange.AddIndex("devices", "by_flags", List.of("flags")));

    commit(createPut(2, MAX_BYTES), createPut(3, MAX_BYTES));
    commit(createPut(3, 1));

    Operation lookup =
        new Operation.RowScan("devices", createFlags(MAX_BYTES), Map.of(), Map.of(), 0, null)
            .withIndex("by_flags");
    assertThat(((Result.Rows) commit(lookup).results().getFirst()).rows()).hasSize(2);
    assertThat(waitFor(submit(ID, createPut(4, MAX_BYTES + 1))).error().code())
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  private static Operation createPut(long id, int byteCount) {
    return new Operation.RowPut("devices", Map.of("id", Value.of(id)), createFlags(byteCount));
  }

  private static Map<String, Value> createFlags(int byteCount) {
    return Map.of("flags", Value.of(new byte[byteCount]));
  }
}
