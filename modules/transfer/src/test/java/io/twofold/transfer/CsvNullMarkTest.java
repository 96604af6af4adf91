package io.twofold.transfer;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableSchema;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import org.junit.jupiter.api.Test;

class CsvNullMarkTest {
  private static final TableSchema SCHEMA =
      new TableSchema(
          "t",
          List.of("id"),
          List.of(),
          List.of(
              Column.of("id", ColumnType.INT64),
              Column.of("details", ColumnType.STRING)
                  .withTraits(SqlTraits.NONE.withType("jsonb").withComputedDefault(true))));

  @Test
  void markIsRefusedWhileTheCatalogMayLackALiteralDefault() {
    assertThatThrownBy(() -> validateFile(false))
        .hasMessageContaining("column details cannot be null");
    assertThatCode(() -> validateFile(true)).doesNotThrowAnyException();
  }

  private static void validateFile(boolean recordsOpaqueDefaults) throws IOException {
    ImportTarget.Table table =
        new ImportTarget.Table(
            Catalog.EMPTY.apply(new SchemaChange.CreateTable(SCHEMA)),
            "t",
            false,
            new FieldParser(null, false),
            new ExternalLimits(true, false, recordsOpaqueDefaults));
    new CsvRowParser(table, new Dialect(',', "NULL", null, null, null, null))
        .parseRecords(
            new BufferedReader(new StringReader("id,details\n1,NULL\n")),
            record -> table.validateOperation(record.operation()));
  }
}
