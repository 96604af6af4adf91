package io.twofold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.api.v1.Proto;
import io.twofold.api.wire.ValueWire;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Defaults and bounds have the years of ordinary values, unless a release has stored them. */
class ExtendedYearTest {
  private static final Value FUTURE = Value.of(Instant.parse("+12345-01-01T00:00:00Z"));
  private static final Value PAST = Value.of(Instant.parse("-0001-01-01T00:00:00Z"));
  private static final Column TIME = Column.of("time", ColumnType.TIMESTAMP);
  private static final SchemaChange CREATION =
      new SchemaChange.CreateTable(
          new TableSchema(
              "events",
              List.of("key"),
              List.of(),
              List.of(Column.of("key", ColumnType.INT64), TIME)));

  @Test
  void newDefaultOrBoundIsRefused() {
    for (Value time : List.of(FUTURE, PAST, Value.of(FUTURE.describe()))) {
      assertRefused(TIME, time);
      SchemaChange bounds = new SchemaChange.SetBounds("events", "time", null, time);
      assertThatThrownBy(() -> Catalog.EMPTY.apply(CREATION).apply(bounds))
          .hasMessageContaining("column time expects");
    }
    assertRefused(Column.of("time", ColumnType.DATE), Value.of(LocalDate.of(12345, 1, 1)));
  }

  @Test
  void rawRequestIsRefused() {
    Proto.SchemaChange.Builder request = SchemaProtos.toProto(CREATION).toBuilder();
    request.getCreateTableBuilder().getColumnsBuilder(1).setDefaultValue(ValueWire.toProto(FUTURE));

    assertThatThrownBy(() -> SchemaProtos.fromProto(request.build()))
        .hasMessageContaining("column time expects");
  }

  @Test
  void storedColumnLoadsAndCanBeChangedAndImported() {
    Proto.Catalog.Builder stored = SchemaProtos.toProto(Catalog.EMPTY.apply(CREATION)).toBuilder();
    stored
        .getTablesBuilder(0)
        .getSchemaBuilder()
        .getColumnsBuilder(1)
        .setDefaultValue(ValueWire.toProto(FUTURE))
        .setMin(ValueWire.toProto(PAST))
        .setMax(ValueWire.toProto(FUTURE));

    Catalog catalog = SchemaProtos.fromProto(stored.build());

    assertThat(SchemaProtos.toProto(catalog)).isEqualTo(stored.build());
    SchemaChange imported = new SchemaChange.CreateTable(catalog.getTable("events").schema());
    assertThat(SchemaProtos.fromProto(SchemaProtos.toProto(imported))).isEqualTo(imported);
    Column changed =
        catalog
            .apply(new SchemaChange.SetBounds("events", "time", Value.of(Instant.EPOCH), null))
            .apply(new SchemaChange.RenameColumn("events", "time", "end"))
            .getTable("events")
            .schema()
            .getColumn("end");
    assertThat(List.of(changed.defaultValue(), changed.max())).containsOnly(FUTURE);
  }

  private static void assertRefused(Column column, Value value) {
    assertThatThrownBy(() -> column.withDefault(value)).hasMessageContaining("column time expects");
    assertThatThrownBy(() -> column.withMin(value)).hasMessageContaining("column time expects");
    assertThatThrownBy(() -> column.withMax(value)).hasMessageContaining("column time expects");
  }
}
