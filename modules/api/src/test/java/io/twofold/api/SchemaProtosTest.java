package io.twofold.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchemaProtosTest {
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
  void decodedCatalogsShareOnlyUnchangedTables() {
    Catalog.Table table = decodeTable(CATALOG);

    assertThat(decodeTable(WITH_COLLECTION)).isSameAs(table);
    assertThat(decodeTable(WITH_COLUMN).schema().columns()).hasSize(2);
  }

  private static Catalog.Table decodeTable(Catalog catalog) {
    return SchemaProtos.fromProto(SchemaProtos.toProto(catalog)).getTable("stock");
  }
}
