package io.twofold.checker.workload;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.twofold.model.Column;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A copy of the workload's data, which a snapshot fills and the feed's writes change. */
final class FeedReplica {
  static final List<TableSchema> TABLES = List.of(RowRegister.SCHEMA, Counters.SCHEMA);
  static final List<String> COLLECTIONS = List.of(DocumentRegister.COLLECTION, Lists.COLLECTION);

  private final Map<String, Map<String, Value>> rows = new TreeMap<>();
  private final Map<String, JsonNode> documents = new TreeMap<>();
  final Set<String> ids = new HashSet<>();
  String cursor;

  FeedReplica(String cursor) {
    this.cursor = cursor;
  }

  /** Throws {@link IllegalStateException} if the transaction could not have committed here. */
  void applyTransaction(FeedTransaction transaction) {
    boolean isOfWorkload = false;
    for (Operation write : transaction.operations()) {
      isOfWorkload |= applyWrite(write);
    }
    require(!isOfWorkload || ids.add(transaction.id()), "is repeated", transaction);
  }

  /** Returns false for a write to another table or collection. */
  boolean applyWrite(Operation write) {
    if (write instanceof Operation.DocumentOperation document
        && COLLECTIONS.contains(document.collection())) {
      applyDocumentWrite(document);
      return true;
    }
    for (TableSchema schema : TABLES) {
      if (write instanceof Operation.RowOperation row && row.table().equals(schema.name())) {
        applyRowWrite(schema, row);
        return true;
      }
    }
    return false;
  }

  /** Describes the keys whose values are not those of {@code expected}. */
  List<String> listDifferences(FeedReplica expected) {
    return Stream.concat(
            compareMaps(rows, expected.rows), compareMaps(documents, expected.documents))
        .toList();
  }

  private static Stream<String> compareMaps(Map<String, ?> actual, Map<String, ?> expected) {
    return Stream.concat(actual.keySet().stream(), expected.keySet().stream())
        .distinct()
        .filter(key -> !Objects.equals(actual.get(key), expected.get(key)))
        .map(key -> key + " replays to " + actual.get(key) + ", expected " + expected.get(key));
  }

  /** Ignores the columns that were added to {@code schema}, which no transaction writes. */
  private void applyRowWrite(TableSchema schema, Operation.RowOperation write) {
    Map<String, Value> keyColumns = new TreeMap<>(write.key());
    keyColumns.keySet().removeIf(name -> !schema.isKeyColumn(name));
    String key = schema.name() + keyColumns;
    switch (write) {
      case Operation.RowInsert insert ->
          require(rows.put(key, createRow(schema, insert.values())) == null, "finds a row", write);
      case Operation.RowPut put -> rows.put(key, createRow(schema, put.values()));
      case Operation.RowUpdate update -> getPresent(rows, key).putAll(update.values());
      case Operation.RowAdd add ->
          add.deltas()
              .forEach(
                  (name, delta) -> {
                    Map<String, Value> row = getPresent(rows, key);
                    Value sum = Value.of(getPresent(row, name).asLong() + delta.asLong());
                    require(schema.getColumn(name).isWithinBounds(sum), "violates a bound", write);
                    row.put(name, sum);
                  });
      case Operation.RowDelete _ -> rows.remove(key);
      default -> require(false, "is not a write", write);
    }
  }

  private static Map<String, Value> createRow(TableSchema schema, Map<String, Value> values) {
    Map<String, Value> row = new TreeMap<>();
    for (Column column : schema.columns()) {
      if (!schema.isKeyColumn(column.name())) {
        row.put(
            column.name(),
            values.getOrDefault(
                column.name(), Objects.requireNonNullElse(column.defaultValue(), Value.NULL)));
      }
    }
    return row;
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
