package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.toColumns;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A column that holds a type of PostgreSQL as text is never ordered as that text by mistake. */
class TextHeldTypeTest {
  private static final Catalog CATALOG =
      Catalog.EMPTY
          .apply(
              new SchemaChange.CreateTable(
                  new TableSchema(
                      "accounts",
                      List.of("id"),
                      List.of(),
                      List.of(
                          Column.of("id", ColumnType.INT64),
                          Column.of("owner", ColumnType.STRING).withNullable(),
                          Column.of("balance", ColumnType.STRING)
                              .withTraits(SqlTraits.NONE.withType("numeric").withCheck())))))
          .apply(new SchemaChange.AddIndex("accounts", "by_balance", List.of("balance")))
          .apply(new SchemaChange.AddIndex("accounts", "by_owner", List.of("owner", "balance")));
  private static final Map<String, Value> KEY = toColumns("id", 1);
  private static final Map<String, Value> BALANCE = toColumns("balance", "50.00");
  private static final Map<String, Value> NONE = Map.of();

  private final RowBinder binder = new RowBinder(new ShardCounts(1, 1, 1));

  static Stream<Operation.RowOperation> listOrderingOperations() {
    return Stream.of(
        new Operation.RowCheck("accounts", KEY, null, NONE, BALANCE, NONE),
        new Operation.RowCheck("accounts", KEY, null, NONE, NONE, BALANCE),
        createFilteredScan(new Operation.RowFilter(NONE, BALANCE, NONE)),
        createFilteredScan(new Operation.RowFilter(NONE, NONE, BALANCE)),
        createLookup(NONE, BALANCE, NONE),
        createLookup(NONE, NONE, BALANCE),
        createLookup(NONE, NONE, NONE),
        createOwnerLookup(true),
        createUpdate("balance >= '50.00'"),
        createUpdate("balance + '5' == '95'"),
        createUpdate("math.least(id > 0 ? balance : '0', '9') == '9'"));
  }

  static Stream<Operation.RowOperation> listOtherOperations() {
    return Stream.of(
        new Operation.RowCheck("accounts", KEY, null, BALANCE, NONE, NONE),
        createFilteredScan(new Operation.RowFilter(BALANCE, NONE, NONE)),
        createLookup(BALANCE, NONE, NONE),
        createOwnerLookup(false),
        createLookup(NONE, toColumns("balance", null), NONE),
        createUpdate("decimal(balance) >= 50 && string(balance) < 'a' && balance in ['9.00']"));
  }

  @ParameterizedTest
  @MethodSource("listOrderingOperations")
  void orderingIsRefused(Operation.RowOperation operation) {
    assertThatThrownBy(() -> binder.bind(operation, CATALOG))
        .hasMessageContaining("column balance holds the type numeric as text");
  }

  @ParameterizedTest
  @MethodSource("listOtherOperations")
  void equalityAndConversionsAreAccepted(Operation.RowOperation operation) {
    assertThatNoException().isThrownBy(() -> binder.bind(operation, CATALOG));
  }

  private static Operation.RowOperation createFilteredScan(Operation.RowFilter filter) {
    return TestTables.scanTable("accounts", 0, null).withFilter(filter);
  }

  private static Operation.RowOperation createLookup(
      Map<String, Value> key, Map<String, Value> from, Map<String, Value> to) {
    return new Operation.RowScan("accounts", key, from, to, 0, null).withIndex("by_balance");
  }

  private static Operation.RowScan createOwnerLookup(boolean isReversed) {
    return new Operation.RowScan(
            "accounts", toColumns("owner", "x"), NONE, NONE, 0, null, isReversed)
        .withIndex("by_owner");
  }

  private static Operation.RowOperation createUpdate(String condition) {
    return new Operation.RowExpressionUpdate("accounts", KEY, BALANCE, Map.of(), NONE, condition);
  }
}
