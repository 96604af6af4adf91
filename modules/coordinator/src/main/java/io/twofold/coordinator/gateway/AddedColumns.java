package io.twofold.coordinator.gateway;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.TableSchema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Lets a reply with newer columns be decoded under the column names of its request. */
final class AddedColumns {
  private AddedColumns() {}

  /** Returns {@code sent} with the columns that {@code newest} has added to its tables. */
  static Catalog extendCatalog(Catalog sent, Catalog newest) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(sent.tables());
    tables.replaceAll(
        (name, table) -> extendTable(table, newest.tables().getOrDefault(name, table)));
    return new Catalog(sent.version(), sent.nextId(), tables, sent.collections());
  }

  /** Returns {@code sent} if a column was dropped, or an added one has taken one of its names. */
  private static Catalog.Table extendTable(Catalog.Table sent, Catalog.Table newest) {
    TableSchema schema = sent.schema();
    List<Column> columns =
        Stream.concat(
                schema.columns().stream(),
                newest.schema().columns().stream().skip(schema.columns().size()))
            .toList();
    boolean isExtensible =
        sent.id() == newest.id()
            && sent.droppedIndexes().equals(newest.droppedIndexes())
            && columns.stream().map(Column::name).distinct().count() == columns.size();
    return isExtensible
        ? sent.withSchema(
            new TableSchema(schema.name(), schema.partitionKey(), schema.clusteringKey(), columns))
        : sent;
  }
}
