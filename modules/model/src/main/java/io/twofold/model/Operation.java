package io.twofold.model;

import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One read or write. Operations take effect in order and see their transaction's earlier writes.
 *
 * <p>Row keys and values map column names to values. Document values are JSON text, and a document
 * path is a JSON Pointer, which is empty for the whole document.
 */
public sealed interface Operation {
  /** Returns whether the operation changes data, rather than reading or checking it. */
  default boolean isWrite() {
    return !(this instanceof RowGet
        || this instanceof RowScan
        || this instanceof RowCheck
        || this instanceof DocumentGet
        || this instanceof DocumentScan
        || this instanceof DocumentCheck);
  }

  /** Returns whether the operation writes, or reads for update. */
  default boolean needsWriteLock() {
    return isWrite()
        || (this instanceof RowGet row && row.forUpdate())
        || (this instanceof DocumentGet document && document.forUpdate());
  }

  /** An operation on the row store. */
  sealed interface RowOperation extends Operation {
    String table();

    Map<String, Value> key();
  }

  /** An operation on the document store. */
  sealed interface DocumentOperation extends Operation {
    String collection();

    String key();
  }

  record RowGet(String table, Map<String, Value> key, boolean forUpdate) implements RowOperation {}

  /**
   * Reads a page of rows in key order.
   *
   * @param key the partition key, or empty for the whole table
   * @param from the inclusive lower bound, a prefix of the remaining key columns; empty for none
   * @param to the exclusive upper bound, likewise
   * @param limit the most rows in the page, or 0 for the default
   * @param cursor the cursor of the previous page
   * @param reverse whether to read one partition or an index from the end of the same range
   * @param filter what the returned rows satisfy, or null for all rows
   * @param index null for the order of the row key. Otherwise {@code key} has any number of this
   *     index's first columns, and the bounds continue them.
   */
  record RowScan(
      String table,
      Map<String, Value> key,
      Map<String, Value> from,
      Map<String, Value> to,
      int limit,
      @Nullable String cursor,
      boolean reverse,
      @Nullable RowFilter filter,
      @Nullable String index)
      implements RowOperation {
    public RowScan(
        String table,
        Map<String, Value> key,
        Map<String, Value> from,
        Map<String, Value> to,
        int limit,
        @Nullable String cursor,
        boolean reverse) {
      this(table, key, from, to, limit, cursor, reverse, null, null);
    }

    public RowScan(
        String table,
        Map<String, Value> key,
        Map<String, Value> from,
        Map<String, Value> to,
        int limit,
        @Nullable String cursor) {
      this(table, key, from, to, limit, cursor, false);
    }

    public RowScan withFilter(@Nullable RowFilter newFilter) {
      return new RowScan(table, key, from, to, limit, cursor, reverse, newFilter, index);
    }

    public RowScan withIndex(@Nullable String newIndex) {
      return new RowScan(table, key, from, to, limit, cursor, reverse, filter, newIndex);
    }

    public RowScan withCursor(@Nullable String newCursor) {
      return new RowScan(table, key, from, to, limit, newCursor, reverse, filter, index);
    }
  }

  /** Selects the rows that would pass a {@link RowCheck}. It may also name key columns. */
  record RowFilter(
      @Nullable Boolean exists,
      Map<String, Value> values,
      Map<String, Value> min,
      Map<String, Value> max) {
    public RowFilter(Map<String, Value> values, Map<String, Value> min, Map<String, Value> max) {
      this(null, values, min, max);
    }
  }

  /** Writes a whole row, which must be absent. Omitted columns take their default. */
  record RowInsert(String table, Map<String, Value> key, Map<String, Value> values)
      implements RowOperation {}

  /** Writes a whole row. Omitted columns take their default. */
  record RowPut(String table, Map<String, Value> key, Map<String, Value> values)
      implements RowOperation {}

  /** Changes some columns of a row, which must be present. */
  record RowUpdate(String table, Map<String, Value> key, Map<String, Value> values)
      implements RowOperation {}

  /** Adds to numeric columns of a row, which must be present. Adds to int64 columns commute. */
  record RowAdd(String table, Map<String, Value> key, Map<String, Value> deltas)
      implements RowOperation {}

  /**
   * Updates a row, which must be present, from its own columns. Every expression reads the row as
   * it was before the operation.
   *
   * @param values the columns that get a constant
   * @param expressions the CEL expression of each other changed column
   * @param condition a CEL expression that aborts the transaction with CHECK_FAILED if it is false
   */
  record RowExpressionUpdate(
      String table,
      Map<String, Value> key,
      Map<String, Value> values,
      Map<String, String> expressions,
      Map<String, Value> parameters,
      @Nullable String condition)
      implements RowOperation {}

  /**
   * Adds to numeric columns under an exclusive lock.
   *
   * @param create whether an absent row starts from the defaults
   * @param min the lowest result for some columns of {@code deltas}
   * @param max the highest, likewise
   */
  record RowBoundedAdd(
      String table,
      Map<String, Value> key,
      Map<String, Value> deltas,
      boolean create,
      Map<String, Value> min,
      Map<String, Value> max)
      implements RowOperation {}

  record RowDelete(String table, Map<String, Value> key) implements RowOperation {}

  /** Aborts the transaction unless every given condition holds. */
  record RowCheck(
      String table,
      Map<String, Value> key,
      @Nullable Boolean exists,
      Map<String, Value> values,
      Map<String, Value> min,
      Map<String, Value> max)
      implements RowOperation {}

  /** Reads the value at {@code path}, or with a {@code slice} a part of the array there. */
  record DocumentGet(
      String collection, String key, String path, boolean forUpdate, @Nullable ArraySlice slice)
      implements DocumentOperation {
    public DocumentGet(String collection, String key, String path, boolean forUpdate) {
      this(collection, key, path, forUpdate, null);
    }
  }

  /**
   * Up to {@code count} elements from index {@code start}, which if negative counts from the end.
   */
  record ArraySlice(int start, int count) {}

  /**
   * Reads a page of documents in the order of their keys' UTF-8 bytes.
   *
   * @param prefix what every key starts with; empty for any key
   * @param from the inclusive lower bound; empty for none
   * @param to the exclusive upper bound; empty for none
   * @param limit the most documents in the page, or 0 for the default
   * @param cursor the cursor of the previous page
   * @param filter what the returned documents satisfy, or null for all documents
   * @param index unless null, gives the order and the range in place of the keys
   */
  record DocumentScan(
      String collection,
      String prefix,
      String from,
      String to,
      String path,
      int limit,
      @Nullable String cursor,
      @Nullable DocumentFilter filter,
      @Nullable DocumentIndexRange index)
      implements DocumentOperation {
    public DocumentScan(
        String collection,
        String prefix,
        String from,
        String to,
        String path,
        int limit,
        @Nullable String cursor,
        @Nullable DocumentFilter filter) {
      this(collection, prefix, from, to, path, limit, cursor, filter, null);
    }

    public DocumentScan(
        String collection,
        String prefix,
        String from,
        String to,
        String path,
        int limit,
        @Nullable String cursor) {
      this(collection, prefix, from, to, path, limit, cursor, null);
    }

    @Override
    public String key() {
      return prefix;
    }

    public DocumentScan withFilter(@Nullable DocumentFilter newFilter) {
      return new DocumentScan(collection, prefix, from, to, path, limit, cursor, newFilter, index);
    }

    public DocumentScan withIndex(@Nullable DocumentIndexRange newIndex) {
      return new DocumentScan(collection, prefix, from, to, path, limit, cursor, filter, newIndex);
    }

    public DocumentScan withCursor(@Nullable String newCursor) {
      return new DocumentScan(collection, prefix, from, to, path, limit, newCursor, filter, index);
    }
  }

  /**
   * A range of a collection's index. Each map has a JSON text for each of its JSON Pointers.
   *
   * @param key the values of any number of the index's first paths
   * @param from the inclusive lower bound on the paths that follow; empty for none
   * @param to the exclusive upper bound on them; empty for none
   */
  record DocumentIndexRange(
      String name, Map<String, String> key, Map<String, String> from, Map<String, String> to) {
    public DocumentIndexRange {
      key = Collections.unmodifiableMap(new TreeMap<>(key));
      from = Collections.unmodifiableMap(new TreeMap<>(from));
      to = Collections.unmodifiableMap(new TreeMap<>(to));
    }

    public DocumentIndexRange(String name, Map<String, String> key) {
      this(name, key, Map.of(), Map.of());
    }
  }

  /** Selects the documents that would pass a {@link DocumentCheck}. */
  record DocumentFilter(
      String path, @Nullable Boolean exists, @Nullable String json, @Nullable Integer length) {}

  /** Writes a whole document, which must be absent. */
  record DocumentInsert(String collection, String key, String json) implements DocumentOperation {}

  record DocumentPut(String collection, String key, String json) implements DocumentOperation {}

  /** Sets a value, creating missing parent objects, and a missing document if {@code create}. */
  record DocumentSet(String collection, String key, String path, String json, boolean create)
      implements DocumentOperation {}

  /** Appends to an array, creating it and its parents, and a missing document if {@code create}. */
  record DocumentAppend(String collection, String key, String path, String json, boolean create)
      implements DocumentOperation {}

  /** Like {@link DocumentSet}, with the value of a CEL expression over {@code document}. */
  record DocumentExpressionSet(
      String collection,
      String key,
      String path,
      String expression,
      boolean create,
      Map<String, Value> parameters,
      @Nullable String condition)
      implements DocumentOperation {}

  /**
   * Runs an insert, put, set, append, unset or delete if a CEL expression over {@code document} is
   * true, and otherwise aborts the transaction with CHECK_FAILED.
   */
  record DocumentConditionalWrite(
      DocumentOperation write, Map<String, Value> parameters, String condition)
      implements DocumentOperation {
    public DocumentConditionalWrite {
      if (!write.isWrite()
          || write instanceof DocumentConditionalWrite
          || write instanceof DocumentExpressionSet) {
        throw new IllegalArgumentException(
            "write is a "
                + write.getClass().getSimpleName()
                + ", expected a write that has no condition of its own");
      }
      Objects.requireNonNull(condition, "condition");
    }

    @Override
    public String collection() {
      return write.collection();
    }

    @Override
    public String key() {
      return write.key();
    }
  }

  record DocumentUnset(String collection, String key, String path) implements DocumentOperation {}

  record DocumentDelete(String collection, String key) implements DocumentOperation {}

  /** Aborts the transaction unless every given condition holds for the value at {@code path}. */
  record DocumentCheck(
      String collection,
      String key,
      String path,
      @Nullable Boolean exists,
      @Nullable String json,
      @Nullable Integer length)
      implements DocumentOperation {}
}
