package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.DEPOTS;
import static io.twofold.rowstore.TestTables.EVENTS;
import static io.twofold.rowstore.TestTables.addToDepot;
import static io.twofold.rowstore.TestTables.insertEvent;
import static io.twofold.rowstore.TestTables.scanEvents;
import static io.twofold.rowstore.TestTables.scanTable;
import static io.twofold.rowstore.TestTables.toColumns;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RowBinderTest {
  private static final Catalog CATALOG =
      Catalog.EMPTY
          .apply(new SchemaChange.CreateTable(DEPOTS))
          .apply(new SchemaChange.CreateTable(EVENTS));
  private static final Map<String, Value> KEY = toColumns("id", 1);

  private final RowBinder binder = new RowBinder(new ShardCounts(1, 16, 1));

  static Stream<Arguments> listInvalidOperations() {
    Map<String, Value> eventKey = toColumns("source", "a", "sequence", 1);
    Map<String, Value> none = Map.of();
    return Stream.of(
        arguments(new Operation.RowDelete("trucks", KEY), ErrorCode.UNKNOWN_TABLE, "trucks"),
        arguments(new Operation.RowDelete("depots", none), ErrorCode.MALFORMED, "[id]"),
        arguments(
            new Operation.RowDelete("depots", toColumns("di", 1)), ErrorCode.UNKNOWN_COLUMN, "di"),
        arguments(
            new Operation.RowDelete("depots", toColumns("id", "1")), ErrorCode.TYPE_MISMATCH, "id"),
        arguments(
            new Operation.RowDelete("depots", toColumns("id", null)),
            ErrorCode.TYPE_MISMATCH,
            "id"),
        arguments(insertEvent("x".repeat(1025), 1), ErrorCode.TOO_LARGE, "key"),
        arguments(insertEvent("\0".repeat(1025), 1), ErrorCode.TOO_LARGE, "key"),
        arguments(insertEvent("\u00e9".repeat(513), 1), ErrorCode.TOO_LARGE, "key"),
        arguments(new Operation.RowPut("depots", KEY, none), ErrorCode.MALFORMED, "stock"),
        arguments(
            new Operation.RowUpdate("depots", KEY, toColumns("stock", null)),
            ErrorCode.TYPE_MISMATCH,
            "stock"),
        arguments(
            new Operation.RowUpdate("depots", KEY, toColumns("id", 2)), ErrorCode.MALFORMED, "id"),
        arguments(
            new Operation.RowPut("events", eventKey, toColumns("note", "x".repeat((1 << 20) + 1))),
            ErrorCode.TOO_LARGE,
            "events"),
        arguments(addToDepot(1, "stok", 1), ErrorCode.UNKNOWN_COLUMN, "stok"),
        arguments(addToDepot(1, "stock", 0.5), ErrorCode.TYPE_MISMATCH, "stock"),
        arguments(addToDepot(1, "reserved", null), ErrorCode.TYPE_MISMATCH, "reserved"),
        arguments(addToDepot(1, "id", 1), ErrorCode.MALFORMED, "id"),
        arguments(
            new Operation.RowAdd("events", eventKey, toColumns("note", "x")),
            ErrorCode.TYPE_MISMATCH,
            "note"),
        arguments(scanTable("depots", 10_001, null), ErrorCode.MALFORMED, "limit"),
        arguments(scanTable("depots", 1, "not base64!"), ErrorCode.MALFORMED, "cursor"),
        // 8,449 bytes, which is one more than ScanPage.MAX_CURSOR_BYTES.
        arguments(
            scanTable("depots", 1, "AYEB" + "A".repeat(11_262)), ErrorCode.MALFORMED, "cursor"),
        arguments(scanTable("depots", 1, "AgAA"), ErrorCode.MALFORMED, "cursor"),
        arguments(
            new Operation.RowScan("events", none, toColumns("sequence", 1), none, 0, null),
            ErrorCode.MALFORMED,
            "from"));
  }

  @ParameterizedTest(name = "{1} naming {2}")
  @MethodSource("listInvalidOperations")
  void invalidOperationIsRefusedWithItsCause(
      Operation.RowOperation operation, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(() -> binder.bind(operation, CATALOG))
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            TwofoldException.class,
            error -> {
              assertThat(error.getStatus()).isEqualTo(Status.INVALID);
              assertThat(error.getError().code()).isEqualTo(expectedCode);
            });
  }

  @Test
  void fingerprintInputIgnoresColumnOrderShardCountsAndAddedColumns() {
    RowBinder otherBinder = new RowBinder(new ShardCounts(2, 3, 4));
    Catalog laterCatalog =
        CATALOG.apply(
            new SchemaChange.AddColumn(
                "depots", Column.of("name", ColumnType.STRING).withNullable()));
    Operation.RowPut put = new Operation.RowPut("depots", KEY, toColumns("stock", 1, "weight", 2));
    Operation.RowPut samePut =
        new Operation.RowPut("depots", KEY, toColumns("weight", 2.0, "id", 1, "stock", 1));
    Operation.RowScan scan = scanTable("depots", 500, null);

    assertThat(otherBinder.bind(samePut, laterCatalog).fingerprintInput())
        .isEqualTo(binder.bind(put, CATALOG).fingerprintInput());
    assertThat(otherBinder.bind(scan, laterCatalog).fingerprintInput())
        .isEqualTo(binder.bind(scan, CATALOG).fingerprintInput());
  }

  @Test
  void rowsOfAPartitionShareItsShard() {
    for (int source = 0; source < 50; source++) {
      ShardId expected = binder.locate("events", toColumns("source", "s" + source), CATALOG);

      assertThat(binder.bind(insertEvent("s" + source, source), CATALOG).shards())
          .containsExactly(expected);
      assertThat(binder.bind(scanEvents("s" + source, 0, null), CATALOG).shards())
          .containsExactly(expected);
    }
  }
}
