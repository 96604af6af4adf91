package io.twofold.bench.interfaces;

import static io.twofold.client.Operations.addToRow;
import static io.twofold.client.Operations.columns;
import static io.twofold.client.Operations.putRow;
import static io.twofold.client.Operations.scanRowsInReverse;
import static java.util.Objects.requireNonNull;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The table of the features that time uuid, date and decimal columns: a total for each day. */
record InvoiceTable(String name) {
  static final int CUSTOMER_COUNT = 4;
  static final int DAY_COUNT = 10_000;
  static final int ROW_COUNT = CUSTOMER_COUNT * DAY_COUNT;
  static final BigDecimal PRICE = new BigDecimal("0.10");
  private static final Column CUSTOMER = Column.of("customer", ColumnType.UUID);
  private static final Column DAY = Column.of("day", ColumnType.DATE);
  private static final Column TOTAL = Column.ofDecimal("total", 18, 2);

  TableSchema createSchema() {
    return new TableSchema(
        name, List.of(CUSTOMER.name()), List.of(DAY.name()), List.of(CUSTOMER, DAY, TOTAL));
  }

  Operation putEmptyRow(int row) {
    return putRow(name, createKey(row), columns(TOTAL.name(), BigDecimal.ZERO));
  }

  Operation addPrice(int row) {
    return addToRow(name, createKey(row), columns(TOTAL.name(), PRICE));
  }

  Operation scanLastDays(int customer, int dayCount) {
    return scanRowsInReverse(
        name, columns(CUSTOMER.name(), new UUID(customer, -customer)), dayCount, null);
  }

  static boolean hasLastDays(Result result, int dayCount) {
    return result instanceof Result.Rows page
        && page.rows().size() == dayCount
        && readValue(page.rows().getLast(), DAY).asDate().toEpochDay() == DAY_COUNT - dayCount;
  }

  static BigDecimal sumTotals(Result.Rows page) {
    return page.rows().stream()
        .map(row -> readValue(row, TOTAL).asDecimal())
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static Value readValue(Map<String, Value> row, Column column) {
    return column.convert(requireNonNull(row.get(column.name())));
  }

  private static Map<String, Value> createKey(int row) {
    int customer = row / DAY_COUNT;
    return columns(
        CUSTOMER.name(),
        new UUID(customer, -customer),
        DAY.name(),
        LocalDate.ofEpochDay(row % DAY_COUNT));
  }
}
