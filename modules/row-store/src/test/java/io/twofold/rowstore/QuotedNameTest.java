package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.toColumns;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns whose names are no identifiers of an expression. */
class QuotedNameTest {
  private static final Map<String, Value> KEY = toColumns("id", 1);

  private final RowShardFixture shard =
      new RowShardFixture(
          Settings.DEFAULTS,
          new TableSchema(
              "invoices",
              List.of("id"),
              List.of(),
              Stream.of("id", "net", "total", "net-total", "null")
                  .map(name -> Column.of(name, ColumnType.INT64))
                  .toList()));

  @Test
  void backticksReadTheColumn() {
    shard.commit(
        new Operation.RowPut(
            "invoices", KEY, toColumns("net", 80, "total", 100, "net-total", 90, "null", 1)),
        createUpdate("`net-total` == 90 && `null` == 1 && net - total == -20 && total-net == 20"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"net-total < 0", "1-net-total-1 < 0"})
  void subtractionThatSpellsAColumnIsRefused(String condition) {
    assertThatThrownBy(() -> shard.commit(createUpdate(condition)))
        .hasMessageContaining("net-total is ambiguous");
  }

  private static Operation.RowOperation createUpdate(String condition) {
    return new Operation.RowExpressionUpdate(
        "invoices", KEY, toColumns("net", 80), Map.of(), Map.of(), condition);
  }
}
