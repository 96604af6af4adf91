package io.twofold.node;

import io.twofold.model.Catalog;
import io.twofold.model.ConstraintRepairs;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.transaction.textheld.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Scans an index for rows that violate its constraint. Writes already probe, so no violation
 * appears meanwhile, and the scan may span several snapshots (R164).
 */
final class ConstraintCheck implements RunningChecks.Check {
  private static final int PAGE_ROW_COUNT = 4_000;

  private final Catalog catalog;
  private final TableSchema schema;
  private final TableIndexes.Index index;
  private final List<@Nullable Function<String, SortKey>> sortKeyEncoders = new ArrayList<>();
  private final SnapshotScan scan;
  private @Nullable Map<String, Value> lastRow;

  /** Whether {@link #lastRow} is from another check, and so has only its key. */
  private boolean isResumed;

  private @Nullable String violation;

  ConstraintCheck(
      TransactionService transactions, Catalog catalog, String table, TableIndexes.Index index) {
    this.catalog = catalog;
    this.schema = catalog.getTable(table).schema();
    this.index = index;
    index.sortTypes().forEach(type -> sortKeyEncoders.add(SortKey.findEncoder(type)));
    this.scan =
        new SnapshotScan(
                transactions::submit,
                List.of(StoreName.ofTable(table)),
                PAGE_ROW_COUNT,
                (_, page, _) -> checkPage(((Result.Rows) page).rows()))
            .useIndex(index);
  }

  @Override
  public void trackPosition(
      CheckProgress.@Nullable Position start, Consumer<CheckProgress.Position> listener) {
    if (start != null) {
      Map<String, Value> key = new LinkedHashMap<>();
      listKeyNames(schema).forEach(name -> key.put(name, start.lastKey().get(key.size())));
      lastRow = key;
      isResumed = true;
    }
    scan.trackCursor(
        start == null ? null : start.cursor(),
        cursor -> {
          if (lastRow != null) {
            listener.accept(new CheckProgress.Position(cursor, listKey(lastRow)));
          }
        });
  }

  /** Completes with the description of the first violation, if there is one. */
  @Override
  public CompletableFuture<Optional<String>> findViolation() {
    String parent = index.parentTable();
    if (parent != null && !catalog.tables().containsKey(parent)) {
      return CompletableFuture.completedFuture(Optional.of("table " + parent + " was detached"));
    }
    if (ConstraintRepairs.isUnlinked(catalog, schema.name(), index)) {
      return CompletableFuture.completedFuture(
          Optional.of("the key of table " + parent + " has other types"));
    }
    return scan.scanStores().thenApply(_ -> Optional.ofNullable(violation));
  }

  private CompletableFuture<?> checkPage(List<Map<String, Value>> rows) {
    Map<String, Value> previous = lastRow;
    List<Map<String, Value>> firstHolders = new ArrayList<>();
    CompletableFuture<?> boundaryCheck = CompletableFuture.allOf();
    for (int position = 0; position < rows.size() && violation == null; position++) {
      Map<String, Value> row = rows.get(position);
      List<Value> values = listValues(row);
      boolean isRepeated =
          previous != null
              && ((isResumed && position == 0)
                  ? !listKey(previous).equals(listKey(row))
                  : values.equals(listValues(previous)));
      if (!values.contains(Value.NULL)) {
        if (!isRepeated || position == 0) {
          firstHolders.add(row);
        }
        if (previous != null && isRepeated && index.isUnique()) {
          if (position == 0) {
            boundaryCheck = recheckDuplicate(previous, row);
          } else {
            reportDuplicate(previous, row);
          }
        }
      }
      previous = row;
    }
    Map<String, Value> newLastRow = previous;
    return boundaryCheck
        .thenCompose(_ -> checkParents(firstHolders))
        .thenRun(
            () -> {
              lastRow = newLastRow;
              isResumed &= rows.isEmpty();
            });
  }

  /** {@code earlier} is from the previous page, which may be of another snapshot. */
  private CompletableFuture<?> recheckDuplicate(
      Map<String, Value> earlier, Map<String, Value> row) {
    return scan.readSnapshot(List.of(createGet(schema, listKey(earlier))))
        .thenAccept(
            reply -> {
              if (reply.results().getFirst() instanceof Result.Row current
                  && listValues(current.columns()).equals(listValues(row))) {
                reportDuplicate(current.columns(), row);
              }
            });
  }

  private CompletableFuture<?> checkParents(List<Map<String, Value>> rows) {
    if (index.parentTable() == null || rows.isEmpty() || violation != null) {
      return CompletableFuture.allOf();
    }
    TableSchema parent = catalog.getTable(index.parentTable()).schema();
    for (Map<String, Value> row : rows) {
      if (!fitsKey(parent, listValues(row))) {
        reportOrphan(row, parent);
        return CompletableFuture.allOf();
      }
    }
    List<Operation> checks =
        rows.stream()
            .<Operation>map(
                row ->
                    new Operation.RowCheck(
                        parent.name(),
                        toKey(parent, listValues(row)),
                        true,
                        Map.of(),
                        Map.of(),
                        Map.of()))
            .toList();
    return scan.readSnapshot(checks)
        .thenAccept(
            reply -> {
              if (reply.error() != null) {
                reportOrphan(rows.get(reply.error().operationIndex()), parent);
              }
            });
  }

  /** A parent's decimal key may have fewer digits than the column that references it. */
  private static boolean fitsKey(TableSchema parent, List<Value> values) {
    try {
      toKey(parent, values).forEach((name, value) -> parent.getColumn(name).convert(value));
      return true;
    } catch (TwofoldException _) {
      return false;
    }
  }

  private void reportOrphan(Map<String, Value> orphan, TableSchema parent) {
    report(
        "%s has %s, which is no key of table %s"
            .formatted(
                describeRow(orphan), describeColumns(orphan, index.columns()), parent.name()));
  }

  private void reportDuplicate(Map<String, Value> first, Map<String, Value> second) {
    report(
        "%s and %s both have %s"
            .formatted(
                describeRow(first), describeRow(second), describeColumns(first, index.columns())));
  }

  private void report(String description) {
    violation = description;
    scan.stopAfterPage();
  }

  /** Returns the indexed values. */
  private List<Value> listValues(Map<String, Value> row) {
    List<Value> values = selectColumns(row, index.columns());
    return IntStream.range(0, values.size())
        .mapToObj(position -> normalizeValue(position, values.get(position)))
        .toList();
  }

  /** As in the index, the two zeros of a float64 are equal, and so are equal sort keys. */
  private Value normalizeValue(int position, Value value) {
    Function<String, SortKey> encoder =
        sortKeyEncoders.isEmpty() ? null : sortKeyEncoders.get(position);
    if (encoder != null && value instanceof Value.Text(String text)) {
      SortKey key = encoder.apply(text);
      return Value.of(key.order() + key.text());
    }
    return value instanceof Value.Float64(double number) ? Value.of(number + 0.0) : value;
  }

  private List<Value> listKey(Map<String, Value> row) {
    return selectColumns(row, listKeyNames(schema));
  }

  private String describeRow(Map<String, Value> row) {
    return "row " + describeColumns(row, listKeyNames(schema));
  }

  private static Operation createGet(TableSchema table, List<Value> keyValues) {
    return new Operation.RowGet(table.name(), toKey(table, keyValues), false);
  }

  private static Map<String, Value> toKey(TableSchema table, List<Value> keyValues) {
    Map<String, Value> key = new LinkedHashMap<>();
    for (String name : listKeyNames(table)) {
      key.put(name, table.getColumn(name).type().allowExtendedYear(keyValues.get(key.size())));
    }
    return key;
  }

  private static List<String> listKeyNames(TableSchema table) {
    return Stream.concat(table.partitionKey().stream(), table.clusteringKey().stream()).toList();
  }

  private static List<Value> selectColumns(Map<String, Value> row, List<String> names) {
    return names.stream().map(name -> getValue(row, name)).toList();
  }

  private static String describeColumns(Map<String, Value> row, List<String> names) {
    return names.stream()
        .map(name -> name + "=" + getValue(row, name).describe())
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private static Value getValue(Map<String, Value> row, String name) {
    Value value = row.get(name);
    if (value == null) {
      throw TwofoldException.unavailable(
          "column " + name + " was renamed while its rows were checked");
    }
    return value;
  }
}
