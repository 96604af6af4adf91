package io.twofold.checker.workload;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.FeedTransaction;
import io.twofold.model.ImportRecord;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A copy of the workload's schemas and data, which a snapshot fills and the feed changes. */
final class FeedReplica {
  private static final Set<String> NAMES =
      Set.copyOf(
          List.of(
              RowRegister.TABLE,
              Counters.TABLE,
              ConstrainedRows.OWNERS,
              ConstrainedRows.ITEMS,
              ConstrainedDocuments.BADGES,
              DocumentRegister.COLLECTION,
              Lists.COLLECTION,
              ImportObserver.STORE_NAME,
              Workload.CHANGING_NAME));

  /** By table, and then by the values of the key. A row includes its key. */
  private final Map<String, Map<String, Map<String, Value>>> rows = new TreeMap<>();

  private final Map<String, JsonNode> documents = new TreeMap<>();
  private Catalog catalog = Catalog.EMPTY;
  private String position = "";
  final Set<String> ids = new HashSet<>();
  String cursor;

  FeedReplica(String cursor, List<SchemaChange> creations) {
    this.cursor = cursor;
    creations.forEach(this::applyChange);
  }

  FeedReplica(String cursor, Catalog source) {
    this(
        cursor,
        Stream.<SchemaChange>concat(
                source.tables().values().stream()
                    .map(table -> new SchemaChange.CreateTable(table.schema())),
                source.collections().keySet().stream().map(SchemaChange.CreateCollection::new))
            .toList());
  }

  List<String> listTables() {
    return catalog.tables().keySet().stream().filter(NAMES::contains).toList();
  }

  List<String> listCollections() {
    return catalog.collections().keySet().stream().filter(NAMES::contains).toList();
  }

  /**
   * Throws {@link IllegalStateException} or {@link TwofoldException} if the transaction could not
   * have committed here.
   */
  void applyTransaction(FeedTransaction transaction) {
    require(transaction.position().compareTo(position) > 0, "is out of order", transaction);
    position = transaction.position();
    require(!ImportRecord.isBatchId(transaction.id()), "is a part of an import", transaction);
    if (transaction.schemaChange() != null) {
      applyChange(transaction.schemaChange());
    }
    boolean isOfWorkload = false;
    for (Operation write : transaction.operations()) {
      isOfWorkload |= applyWrite(write);
    }
    require(!isOfWorkload || ids.add(transaction.id()), "is repeated", transaction);
  }

  /** Returns false for a write to another table or collection. */
  boolean applyWrite(Operation write) {
    if (write instanceof Operation.DocumentOperation document
        && NAMES.contains(document.collection())) {
      catalog.getCollection(document.collection());
      applyDocumentWrite(document);
      return true;
    }
    if (write instanceof Operation.RowOperation row && NAMES.contains(row.table())) {
      applyRowWrite(catalog.getTable(row.table()).schema(), row);
      return true;
    }
    return false;
  }

  /** Describes the schemas and values that are not those of {@code expected}. */
  List<String> listDifferences(FeedReplica expected) {
    Map<String, Object> actualValues = mapValues();
    Map<String, Object> expectedValues = expected.mapValues();
    return Stream.concat(actualValues.keySet().stream(), expectedValues.keySet().stream())
        .distinct()
        .filter(key -> !Objects.equals(actualValues.get(key), expectedValues.get(key)))
        .map(
            key ->
                key
                    + " replays to "
                    + actualValues.get(key)
                    + ", expected "
                    + expectedValues.get(key))
        .toList();
  }

  private Map<String, Object> mapValues() {
    Map<String, Object> values = new TreeMap<>(documents);
    listCollections().forEach(name -> values.put("collection " + name, "present"));
    for (String table : listTables()) {
      values.put("table " + table, catalog.getTable(table).schema());
      getRows(table).forEach((key, row) -> values.put(table + key, row));
    }
    return values;
  }

  private void applyChange(SchemaChange change) {
    Catalog changed = catalog.apply(change);
    require(
        change instanceof SchemaChange.AttachCollection || !changed.equals(catalog),
        "changes nothing",
        change);
    catalog = changed;
    switch (change) {
      case SchemaChange.AddColumn add ->
          getRows(add.table())
              .values()
              .forEach(row -> row.put(add.column().name(), getDefault(add.column())));
      case SchemaChange.RenameColumn rename ->
          getRows(rename.table())
              .values()
              .forEach(
                  row -> row.put(rename.newName(), requireNonNull(row.remove(rename.column()))));
      case SchemaChange.DropColumn drop ->
          getRows(drop.table()).values().forEach(row -> row.remove(drop.column()));
      // The feed does not say when the check of the rows ends, and has any undo as another change.
      case SchemaChange.SetBounds bounds ->
          catalog = catalog.withCheckedBounds(bounds.table(), bounds.column());
      case SchemaChange.DropTable drop -> rows.remove(drop.name());
      case SchemaChange.DropCollection drop ->
          documents.keySet().removeIf(key -> key.startsWith(drop.name() + "/"));
      default -> {}
    }
  }

  private Map<String, Map<String, Value>> getRows(String table) {
    return rows.computeIfAbsent(table, _ -> new TreeMap<>());
  }

  private void applyRowWrite(TableSchema schema, Operation.RowOperation write) {
    Map<String, Map<String, Value>> table = getRows(schema.name());
    String key =
        Stream.concat(schema.partitionKey().stream(), schema.clusteringKey().stream())
            .map(name -> getPresent(write.key(), name))
            .toList()
            .toString();
    switch (write) {
      case Operation.RowInsert insert ->
          require(
              table.put(key, createRow(schema, write.key(), insert.values())) == null,
              "finds a row",
              write);
      case Operation.RowPut put -> table.put(key, createRow(schema, write.key(), put.values()));
      case Operation.RowUpdate update ->
          setColumns(schema, getPresent(table, key), update.values());
      case Operation.RowAdd add ->
          add.deltas()
              .forEach(
                  (name, delta) -> {
                    Map<String, Value> row = getPresent(table, key);
                    Value sum = Value.of(getPresent(row, name).asLong() + delta.asLong());
                    require(schema.getColumn(name).isWithinBounds(sum), "violates a bound", write);
                    row.put(name, sum);
                  });
      case Operation.RowDelete _ -> table.remove(key);
      default -> require(false, "is not a write", write);
    }
  }

  private static Map<String, Value> createRow(
      TableSchema schema, Map<String, Value> key, Map<String, Value> values) {
    Map<String, Value> row = new TreeMap<>();
    schema.columns().forEach(column -> row.put(column.name(), getDefault(column)));
    setColumns(schema, row, key);
    setColumns(schema, row, values);
    return row;
  }

  private static void setColumns(
      TableSchema schema, Map<String, Value> row, Map<String, Value> values) {
    values.forEach((name, value) -> row.put(schema.getColumn(name).name(), value));
  }

  private static Value getDefault(Column column) {
    return Objects.requireNonNullElse(column.defaultValue(), Value.NULL);
  }

  private void applyDocumentWrite(Operation.DocumentOperation write) {
    String key = write.collection() + "/" + write.key();
    switch (write) {
      case Operation.DocumentInsert insert ->
          require(documents.put(key, parseJson(insert.json())) == null, "finds a document", write);
      case Operation.DocumentPut put -> documents.put(key, parseJson(put.json()));
      case Operation.DocumentSet set -> {
        JsonPointer path = JsonPointer.compile(set.path());
        getPresent(documents, key)
            .withObject(path.head())
            .set(path.last().getMatchingProperty(), parseJson(set.json()));
      }
      case Operation.DocumentAppend append ->
          documents
              .computeIfAbsent(key, _ -> JsonNodeFactory.instance.objectNode())
              .withArray(JsonPointer.compile(append.path()))
              .add(parseJson(append.json()));
      case Operation.DocumentDelete _ -> documents.remove(key);
      default -> require(false, "is not a write of the workload", write);
    }
  }

  private static JsonNode parseJson(String json) {
    return Payloads.parseDocument(new Result.Document(json));
  }

  private static <T> T getPresent(Map<String, T> values, String key) {
    require(values.containsKey(key), "is changed while absent", key);
    return requireNonNull(values.get(key));
  }

  private static void require(boolean condition, String problem, Object subject) {
    if (!condition) {
      throw new IllegalStateException(subject + " " + problem);
    }
  }
}
