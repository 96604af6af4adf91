package io.twofold.experiments.limits;

import static io.twofold.client.Operations.columns;
import static io.twofold.client.Operations.deleteRow;
import static io.twofold.client.Operations.lookUpDocuments;
import static io.twofold.client.Operations.lookUpRows;
import static io.twofold.client.Operations.putDocument;
import static io.twofold.client.Operations.putRow;
import static io.twofold.experiments.limits.SizeLimits.listOperations;

import io.twofold.client.TwofoldClient;
import io.twofold.databases.PostgresServer;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Small requests for which a node builds far more than they contain. */
final class AmplifiedRequests {
  static final String GENERATED_TABLE = "generated";
  static final int ATTACHED_TABLE_COUNT = 8;

  private static final String INDEX = "by_kind";
  private static final String INDEXED_TABLE = "indexed_rows";
  private static final String INDEXED_COLLECTION = "indexed_documents";
  private static final int INDEXED_ROW_COUNT = 200;
  private static final int INDEXED_DOCUMENT_COUNT = 12;
  private static final int CONSTRAINT_COUNT = 16;

  private AmplifiedRequests() {}

  /** Creates indexes whose one value has many large records, and tables with many constraints. */
  static void loadData(TwofoldClient client) {
    client.createTable(
        createSchema(
            INDEXED_TABLE,
            List.of(Column.of("kind", ColumnType.INT64), Column.of("text", ColumnType.STRING))));
    addIndex(client, INDEXED_TABLE, INDEX, "kind", false);
    String rowText = "x".repeat(Limits.MAX_ROW_BYTES);
    for (int index = 0; index < INDEXED_ROW_COUNT; index++) {
      SizeLimits.commitWrite(
          client, putRow(INDEXED_TABLE, columns("id", index), columns("kind", 1, "text", rowText)));
    }
    client.createCollection(INDEXED_COLLECTION);
    client.await(
        client.changeSchema(
            new SchemaChange.AddCollectionIndex(
                INDEXED_COLLECTION, INDEX, List.of("/kind"), false)));
    String json = "{\"kind\":1,\"text\":\"" + "x".repeat(Limits.MAX_DOCUMENT_BYTES / 2) + "\"}";
    for (int index = 0; index < INDEXED_DOCUMENT_COUNT; index++) {
      SizeLimits.commitWrite(client, putDocument(INDEXED_COLLECTION, "d" + index, json));
    }
    createConstraints(client);
  }

  private static void createConstraints(TwofoldClient client) {
    List<Column> columns =
        IntStream.range(0, CONSTRAINT_COUNT)
            .mapToObj(index -> Column.of("c" + index, ColumnType.INT64))
            .toList();
    for (String table : List.of("parents", "children", "claims")) {
      client.createTable(createSchema(table, table.equals("parents") ? List.of() : columns));
    }
    for (Column column : columns) {
      addIndex(client, "claims", column.name(), column.name(), true);
      client.await(
          client.changeSchema(
              new SchemaChange.AddIndex(
                  "children", column.name(), List.of(column.name()), false, "parents")));
    }
    for (int first = 0; first < 4 * Limits.MAX_OPERATIONS; first += Limits.MAX_OPERATIONS) {
      int firstId = first;
      client.call(
          SizeLimits.createRequest(
              listOperations(
                  Limits.MAX_OPERATIONS,
                  index -> putRow("parents", columns("id", firstId + index), Map.of()))));
    }
  }

  /** Creates tables of 300 MB that need a scan to attach, and one whose rows a dry run expands. */
  static void createSqlTables(PostgresServer postgres) {
    postgres.runSql(
        "CREATE TABLE %s (id bigint PRIMARY KEY, size int NOT NULL, text text GENERATED ALWAYS AS (repeat('x', size)) STORED)"
            .formatted(GENERATED_TABLE));
    postgres.runSql(
        IntStream.range(0, ATTACHED_TABLE_COUNT)
            .mapToObj(
                index ->
                    """
                    CREATE TABLE attached%1$d (id text PRIMARY KEY, text text COMPRESSION lz4);
                    INSERT INTO attached%1$d SELECT n, repeat('x', 1000000) FROM generate_series(1, 300) n;
                    INSERT INTO attached%1$d SELECT 'oversize', repeat('x', 300000000) WHERE %1$d = 0;
                    """
                        .formatted(index))
            .collect(Collectors.joining()));
  }

  /** Every third client sends one lookup of the largest page, and the others many. */
  static List<Operation> createLookups(int clientIndex) {
    Operation lookup =
        clientIndex % 2 == 0
            ? lookUpRows(INDEXED_TABLE, INDEX, columns("kind", 1), Limits.MAX_OPERATIONS, null)
            : lookUpDocuments(
                INDEXED_COLLECTION, INDEX, Map.of("/kind", "1"), Limits.MAX_OPERATIONS, null);
    return listOperations(clientIndex % 3 == 0 ? 1 : 200, _ -> lookup);
  }

  /** Each operation needs a probe of 16 indexes on every row shard. */
  static List<Operation> createProbedWrites(int clientIndex) {
    int count = clientIndex % 4 < 2 ? Limits.MAX_OPERATIONS : Limits.MAX_OPERATIONS / 10;
    return listOperations(
        count,
        index -> {
          if (clientIndex % 2 == 0) {
            return deleteRow("parents", columns("id", clientIndex / 2 % 4 * count + index));
          }
          long id = (long) clientIndex * Limits.MAX_OPERATIONS + index;
          Map<String, Value> values = new HashMap<>();
          for (int column = 0; column < CONSTRAINT_COUNT; column++) {
            values.put("c" + column, Value.of(id));
          }
          return putRow("claims", columns("id", id), values);
        });
  }

  /** PostgreSQL generates 40 MB for one row, or 1 MB for each of 8 or of 10,000. */
  static List<Operation> createExpandedWrites(int clientIndex) {
    int count = List.of(1, 8, Limits.MAX_OPERATIONS).get(clientIndex % 3);
    Map<String, Value> values = columns("size", count == 1 ? 40_000_000 : 1_000_000);
    return listOperations(
        count,
        index ->
            putRow(
                GENERATED_TABLE,
                columns("id", (long) clientIndex * Limits.MAX_OPERATIONS + index),
                values));
  }

  private static TableSchema createSchema(String name, List<Column> valueColumns) {
    List<Column> columns = new ArrayList<>(valueColumns);
    columns.addFirst(Column.of("id", ColumnType.INT64));
    return new TableSchema(name, List.of("id"), List.of(), columns);
  }

  private static void addIndex(
      TwofoldClient client, String table, String name, String column, boolean isUnique) {
    client.await(
        client.changeSchema(
            new SchemaChange.AddIndex(table, name, List.of(column), isUnique, null)));
  }
}
