package io.twofold.rowstore.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableLayoutsTest {
  private static final Catalog CATALOG =
      Catalog.EMPTY.apply(
          new SchemaChange.CreateTable(
              new TableSchema(
                  "stock", List.of("id"), List.of(), List.of(Column.of("id", ColumnType.INT64)))));
  private static final Catalog WITH_COLLECTION =
      CATALOG.apply(new SchemaChange.CreateCollection("trips"));
  private static final Catalog WITH_COLUMN =
      CATALOG.apply(
          new SchemaChange.AddColumn(
              "stock", Column.of("amount", ColumnType.INT64).withNullable()));

  @Test
  void cachesShareOnlyTheLayoutsOfUnchangedTables() {
    TableLayout layout = new TableLayouts().getLayout(CATALOG, "stock");

    assertThat(new TableLayouts().getLayout(WITH_COLLECTION, "stock")).isSameAs(layout);
    assertThat(new TableLayouts().getLayout(WITH_COLUMN, "stock").getColumnCount()).isEqualTo(2);
  }
}
