package io.twofold.client;

import io.twofold.model.Operation;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Factories for the common forms of each {@link Operation}. The records' constructors offer the
 * rest, such as scan bounds.
 */
public final class Operations {
  private Operations() {}

  /**
   * Returns one column, as in {@code columns("depot_id", 3)}. See {@link #toValue} for the types.
   */
  public static Map<String, Value> columns(String name, @Nullable Object value) {
    return Map.of(name, toValue(value));
  }

  public static Map<String, Value> columns(
      String name1, @Nullable Object value1, String name2, @Nullable Object value2) {
    return Map.of(name1, toValue(value1), name2, toValue(value2));
  }

  public static Map<String, Value> columns(
      String name1,
      @Nullable Object value1,
      String name2,
      @Nullable Object value2,
      String name3,
      @Nullable Object value3) {
    return Map.of(name1, toValue(value1), name2, toValue(value2), name3, toValue(value3));
  }

  /** Returns any number of columns. */
  public static Map<String, Value> columns(Map<String, ?> values) {
    Map<String, Value> columns = new LinkedHashMap<>();
    values.forEach((name, value) -> columns.put(name, toValue(value)));
    return columns;
  }

  /**
   * Converts null, an integer, Double, Float, BigDecimal, String, Boolean, byte[], UUID, LocalDate,
   * Instant, OffsetDateTime, ZonedDateTime or a {@link Value}.
   */
  public static Value toValue(@Nullable Object value) {
    if (value == null) {
      return Value.NULL;
    } else if (value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte) {
      return Value.of(((Number) value).longValue());
    } else if (value instanceof Double || value instanceof Float) {
      return Value.of(((Number) value).doubleValue());
    } else if (value instanceof BigDecimal number) {
      return Value.of(number);
    } else if (value instanceof UUID uuid) {
      return Value.of(uuid);
    } else if (value instanceof String text) {
      return Value.of(text);
    } else if (value instanceof Boolean bool) {
      return Value.of(bool.booleanValue());
    } else if (value instanceof Instant instant) {
      return Value.of(instant);
    } else if (value instanceof OffsetDateTime time) {
      return Value.of(time.toInstant());
    } else if (value instanceof ZonedDateTime time) {
      return Value.of(time.toInstant());
    } else if (value instanceof LocalDate date) {
      return Value.of(date);
    } else if (value instanceof LocalDateTime) {
      throw new IllegalArgumentException(
          "a LocalDateTime names no instant; convert it with atZone or atOffset");
    } else if (value instanceof byte[] bytes) {
      return Value.of(bytes);
    } else if (value instanceof Value converted) {
      return converted;
    }
    throw new IllegalArgumentException("no column type holds a " + value.getClass().getName());
  }

  public static Operation getRow(String table, Map<String, Value> key) {
    return new Operation.RowGet(table, key, false);
  }

  /** Reads a page of a partition, or of the whole table if {@code partitionKey} is empty. */
  public static Operation scanRows(
      String table, Map<String, Value> partitionKey, int limit, @Nullable String cursor) {
    return new Operation.RowScan(table, partitionKey, Map.of(), Map.of(), limit, cursor);
  }

  /** Reads a page of a partition in descending key order. */
  public static Operation scanRowsInReverse(
      String table, Map<String, Value> partitionKey, int limit, @Nullable String cursor) {
    return new Operation.RowScan(table, partitionKey, Map.of(), Map.of(), limit, cursor, true);
  }

  /** Reads a page of the rows that have {@code key} in the first columns of {@code index}. */
  public static Operation lookUpRows(
      String table, String index, Map<String, Value> key, int limit, @Nullable String cursor) {
    return new Operation.RowScan(table, key, Map.of(), Map.of(), limit, cursor).withIndex(index);
  }

  /** Reads a page of the table's rows that have {@code expectedValues}. It may be empty. */
  public static Operation filterRows(
      String table, Map<String, Value> expectedValues, int limit, @Nullable String cursor) {
    return new Operation.RowScan(table, Map.of(), Map.of(), Map.of(), limit, cursor)
        .withFilter(new Operation.RowFilter(expectedValues, Map.of(), Map.of()));
  }

  public static Operation insertRow(
      String table, Map<String, Value> key, Map<String, Value> values) {
    return new Operation.RowInsert(table, key, values);
  }

  public static Operation putRow(String table, Map<String, Value> key, Map<String, Value> values) {
    return new Operation.RowPut(table, key, values);
  }

  public static Operation updateRow(
      String table, Map<String, Value> key, Map<String, Value> values) {
    return new Operation.RowUpdate(table, key, values);
  }

  /** Sets columns to CEL expressions over the row, and aborts if {@code condition} is false. */
  public static Operation updateRowByExpressions(
      String table,
      Map<String, Value> key,
      Map<String, String> expressions,
      Map<String, Value> parameters,
      @Nullable String condition) {
    return new Operation.RowExpressionUpdate(
        table, key, Map.of(), expressions, parameters, condition);
  }

  /** Adds to a row, which starts from the defaults if it is absent. */
  public static Operation createOrAddToRow(
      String table, Map<String, Value> key, Map<String, Value> deltas) {
    return new Operation.RowBoundedAdd(table, key, deltas, true, Map.of(), Map.of());
  }

  public static Operation addToRow(
      String table, Map<String, Value> key, Map<String, Value> deltas) {
    return new Operation.RowAdd(table, key, deltas);
  }

  public static Operation deleteRow(String table, Map<String, Value> key) {
    return new Operation.RowDelete(table, key);
  }

  /** Aborts the transaction unless the row exists and has {@code expectedValues}. */
  public static Operation checkRow(
      String table, Map<String, Value> key, Map<String, Value> expectedValues) {
    return new Operation.RowCheck(table, key, true, expectedValues, Map.of(), Map.of());
  }

  /** Reads the value at a JSON Pointer, which is empty for the whole document. */
  public static Operation getDocument(String collection, String key, String path) {
    return new Operation.DocumentGet(collection, key, path, false);
  }

  /**
   * Reads up to {@code count} elements of an array. A negative {@code start} counts from its end.
   */
  public static Operation getArraySlice(
      String collection, String key, String path, int start, int count) {
    return new Operation.DocumentGet(
        collection, key, path, false, new Operation.ArraySlice(start, count));
  }

  /** Reads a page of the whole documents whose keys start with {@code prefix}. */
  public static Operation scanDocuments(
      String collection, String prefix, int limit, @Nullable String cursor) {
    return new Operation.DocumentScan(collection, prefix, "", "", "", limit, cursor);
  }

  /**
   * Reads a page of the documents with certain values in an index.
   *
   * @param key a JSON text for each of any number of the index's first paths
   */
  public static Operation lookUpDocuments(
      String collection,
      String index,
      Map<String, String> key,
      int limit,
      @Nullable String cursor) {
    return new Operation.DocumentScan(collection, "", "", "", "", limit, cursor)
        .withIndex(new Operation.DocumentIndexRange(index, key));
  }

  /** Reads a page of the documents with {@code expectedJson} at {@code path}. It may be empty. */
  public static Operation filterDocuments(
      String collection, String path, String expectedJson, int limit, @Nullable String cursor) {
    return new Operation.DocumentScan(collection, "", "", "", "", limit, cursor)
        .withFilter(new Operation.DocumentFilter(path, null, expectedJson, null));
  }

  public static Operation insertDocument(String collection, String key, String json) {
    return new Operation.DocumentInsert(collection, key, json);
  }

  public static Operation putDocument(String collection, String key, String json) {
    return new Operation.DocumentPut(collection, key, json);
  }

  /** Sets a value in a document, which must be present. */
  public static Operation setInDocument(String collection, String key, String path, String json) {
    return new Operation.DocumentSet(collection, key, path, json, false);
  }

  /** Sets a value to a CEL expression over {@code document}, which must be present. */
  public static Operation setInDocumentByExpression(
      String collection,
      String key,
      String path,
      String expression,
      Map<String, Value> parameters,
      @Nullable String condition) {
    return new Operation.DocumentExpressionSet(
        collection, key, path, expression, false, parameters, condition);
  }

  /** Makes a document write abort unless the CEL {@code condition} over {@code document} holds. */
  public static Operation writeDocumentIf(
      Operation write, Map<String, Value> parameters, String condition) {
    if (write instanceof Operation.DocumentOperation document) {
      return new Operation.DocumentConditionalWrite(document, parameters, condition);
    }
    throw new IllegalArgumentException(
        "write is a " + write.getClass().getSimpleName() + ", expected a document write");
  }

  /** Appends to an array in a document, which must be present. */
  public static Operation appendToDocument(
      String collection, String key, String path, String json) {
    return new Operation.DocumentAppend(collection, key, path, json, false);
  }

  /** Appends to an array in a document, which is created if it is absent. */
  public static Operation createOrAppendToDocument(
      String collection, String key, String path, String json) {
    return new Operation.DocumentAppend(collection, key, path, json, true);
  }

  public static Operation unsetInDocument(String collection, String key, String path) {
    return new Operation.DocumentUnset(collection, key, path);
  }

  public static Operation deleteDocument(String collection, String key) {
    return new Operation.DocumentDelete(collection, key);
  }

  /** Aborts the transaction unless the value at {@code path} equals {@code expectedJson}. */
  public static Operation checkDocument(
      String collection, String key, String path, String expectedJson) {
    return new Operation.DocumentCheck(collection, key, path, null, expectedJson, null);
  }
}
