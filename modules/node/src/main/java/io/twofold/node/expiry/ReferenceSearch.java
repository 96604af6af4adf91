package io.twofold.node.expiry;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.TableIndexes;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.replication.ExpirySource.Candidate;
import io.twofold.rowstore.RowCutoff;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds which expired rows one transaction can delete in spite of foreign keys. It follows
 * references through expired rows only on a cycle of tables, since other children go first by their
 * own policy. Its result is a proposal, which the deletion checks again (R80). Used once.
 */
final class ReferenceSearch {
  static final InternalLimit MAX_ROW_COUNT = new InternalLimit("expiry_search_row_count", 2_048, 8);

  private static final int CHILD_PAGE_SIZE = 100;
  private static final int MAX_LOOKUPS_PER_READ = 256;

  /**
   * The rows that one transaction can delete.
   *
   * @param isTruncated whether further rows may be deletable beyond {@link #MAX_ROW_COUNT}
   * @param isUndecided whether a single candidate leads to more rows than that, and to no deletion
   */
  record Deletion(List<Candidate> rows, boolean isTruncated, boolean isUndecided) {}

  private static final class Row {
    final Candidate candidate;
    final List<Row> parents = new ArrayList<>();
    boolean isKept;

    Row(Candidate candidate) {
      this.candidate = candidate;
    }
  }

  /** {@code childCutoff} is null if any child keeps {@code parent}. */
  private record Lookup(Row parent, Operation.RowScan scan, @Nullable RowCutoff childCutoff) {}

  private final Catalog catalog;
  private final Map<String, RowCutoff> cutoffsByTable;
  private final Function<List<Operation>, CompletableFuture<List<Result>>> reader;
  private final int maxRowCount;
  private final Map<Operation, Row> rowsByDeletion = new LinkedHashMap<>();
  private final Deque<Lookup> lookups = new ArrayDeque<>();
  private final CompletableFuture<Deletion> result = new CompletableFuture<>();
  private int candidateCount;
  private boolean isTruncated;

  /** {@code cutoffsByTable} has the tables with a running policy. */
  ReferenceSearch(
      Catalog catalog,
      Map<String, RowCutoff> cutoffsByTable,
      Function<List<Operation>, CompletableFuture<List<Result>>> reader,
      int maxRowCount) {
    this.catalog = catalog;
    this.cutoffsByTable = cutoffsByTable;
    this.reader = reader;
    this.maxRowCount = maxRowCount;
  }

  CompletableFuture<Deletion> findDeletion(List<Candidate> candidates) {
    candidateCount = candidates.size();
    candidates.forEach(this::addRow);
    readChildren();
    return result;
  }

  private Row addRow(Candidate candidate) {
    Row row = new Row(candidate);
    rowsByDeletion.put(candidate.deletion(), row);
    Operation.RowDelete deletion = (Operation.RowDelete) candidate.deletion();
    TableSchema schema = catalog.getTable(deletion.table()).schema();
    List<String> keyNames =
        Stream.concat(schema.partitionKey().stream(), schema.clusteringKey().stream()).toList();
    for (String child : listChildTables(schema.name())) {
      RowCutoff cutoff =
          isAncestor(child, schema.name(), new HashSet<>()) ? cutoffsByTable.get(child) : null;
      for (TableIndexes.Index index :
          catalog.getTable(child).indexes().listForeignKeys(schema.name())) {
        if (index.phase() != TableIndexes.Phase.BUILDING) {
          Map<String, Value> key = new LinkedHashMap<>();
          keyNames.forEach(
              name ->
                  key.put(
                      index.columns().get(key.size()), requireNonNull(deletion.key().get(name))));
          int limit = cutoff == null ? 1 : CHILD_PAGE_SIZE;
          lookups.add(
              new Lookup(
                  row,
                  new Operation.RowScan(child, key, Map.of(), Map.of(), limit, null)
                      .withIndex(index.name()),
                  cutoff));
        }
      }
    }
    return row;
  }

  private List<String> listChildTables(String table) {
    return catalog.getTable(table).indexes().childTables().stream()
        .filter(catalog.tables()::containsKey)
        .toList();
  }

  private boolean isAncestor(String table, String descendant, Set<String> visited) {
    return table.equals(descendant)
        || (visited.add(table)
            && listChildTables(table).stream()
                .anyMatch(child -> isAncestor(child, descendant, visited)));
  }

  private void readChildren() {
    List<Lookup> batch = new ArrayList<>();
    while (batch.size() < MAX_LOOKUPS_PER_READ && !lookups.isEmpty()) {
      batch.add(lookups.remove());
    }
    if (batch.isEmpty()) {
      List<Candidate> rows =
          rowsByDeletion.values().stream()
              .filter(row -> !row.isKept)
              .map(row -> row.candidate)
              .toList();
      result.complete(
          new Deletion(rows, isTruncated, isTruncated && rows.isEmpty() && candidateCount == 1));
      return;
    }
    var _ =
        reader
            .apply(batch.stream().<Operation>map(Lookup::scan).toList())
            .thenAccept(
                results -> {
                  for (int index = 0; index < batch.size(); index++) {
                    addChildren(batch.get(index), (Result.Rows) results.get(index));
                  }
                  readChildren();
                })
            .exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
  }

  private void addChildren(Lookup lookup, Result.Rows children) {
    RowCutoff cutoff = lookup.childCutoff;
    if (children.rows().isEmpty() || lookup.parent.isKept) {
      return;
    }
    if (cutoff == null || !children.rows().stream().allMatch(cutoff::isExpired)) {

      keepRow(lookup.parent);
      return;
    }
    for (Map<String, Value> columns : children.rows()) {
      Candidate candidate = cutoff.createCandidate(columns);
      Row child = rowsByDeletion.get(candidate.deletion());
      if (child == null && rowsByDeletion.size() < maxRowCount) {
        child = addRow(candidate);
      }
      if (child == null || child.isKept) {
        isTruncated |= child == null;
        keepRow(lookup.parent);
        return;
      }
      child.parents.add(lookup.parent);
    }
    if (children.cursor() != null) {
      lookups.add(new Lookup(lookup.parent, lookup.scan.withCursor(children.cursor()), cutoff));
    }
  }

  private static void keepRow(Row first) {
    for (Deque<Row> rows = new ArrayDeque<>(List.of(first)); !rows.isEmpty(); ) {
      Row row = rows.remove();
      if (!row.isKept) {
        row.isKept = true;
        rows.addAll(row.parents);
      }
    }
  }
}
