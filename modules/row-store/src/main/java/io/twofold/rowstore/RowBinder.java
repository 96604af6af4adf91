package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.ColumnsView;
import io.twofold.api.wire.RowOperationView;
import io.twofold.api.wire.RowOperationView.Kind;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.rowstore.format.EncodedValues;
import io.twofold.rowstore.format.IndexLayouts;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.BoundOperation.RowAccess;
import io.twofold.transaction.InternalArgument;
import io.twofold.transaction.OperationBinder;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.StaleCatalogException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/** Translates row operations to commands, and the shards' results back. Thread-safe. */
public final class RowBinder implements OperationBinder<RowOperationView> {
  public static final InternalLimit MAX_PAGE_BYTES =
      new InternalLimit("row_scan_page_bytes", ScanPage.MAX_BYTES, 64);

  private final ShardMap foundingMap;
  private final ScanBinder scanBinder;
  private final BiFunction<Catalog, String, TableLayout> layouts = new TableLayouts()::getLayout;

  public RowBinder(ShardCounts foundingCounts) {
    this(foundingCounts, MAX_PAGE_BYTES.defaultValue());
  }

  public RowBinder(ShardCounts foundingCounts, int maxPageBytes) {
    this.foundingMap = ShardMap.createFounding(foundingCounts);
    this.scanBinder = new ScanBinder(maxPageBytes);
  }

  /** Returns the shard of a partition key or whole row key, or throws if it is INVALID. */
  public ShardId locate(String table, Map<String, Value> partitionKey, Catalog catalog) {
    TableLayout layout = layouts.apply(catalog, table);
    int columnCount =
        partitionKey.size() == layout.getKeyColumns().size()
            ? partitionKey.size()
            : layout.getPartitionColumnCount();
    ColumnsView key = RowOperationView.of(new Operation.RowGet(table, partitionKey, false)).key();
    return layout.locateKey(
        ColumnBinder.bindKey(layout, key, columnCount), catalog.getShardMap(foundingMap));
  }

  /** Binds an operation by itself, or throws an INVALID {@link TwofoldException}. */
  public BoundOperation bind(Operation.RowOperation operation, Catalog catalog) {
    BoundOperation bound = new BoundOperation();
    bind(RowOperationView.of(operation), catalog, bound);
    return bound;
  }

  @Override
  public void bind(RowOperationView operation, Catalog catalog, BoundOperation bound) {
    bindOperation(operation, false, catalog, bound);
  }

  @Override
  public void bind(
      RowOperationView operation,
      InternalArgument argument,
      Catalog catalog,
      BoundOperation bound) {
    boolean isWholeRow = operation.kind() == Kind.INSERT || operation.kind() == Kind.PUT;
    bindOperation(
        operation, isWholeRow && argument instanceof InternalArgument.ExportedRow, catalog, bound);
    if (argument instanceof InternalArgument.ForbiddenParents(List<String> tables)) {
      RowCommand.appendForbiddenParents(tables, bound.commandWriter());
    }
  }

  private void bindOperation(
      RowOperationView operation, boolean isExported, Catalog catalog, BoundOperation bound) {
    TableLayout layout = getLayout(operation, catalog);
    if (operation.kind() == Kind.SCAN) {
      scanBinder.bind(operation, layout, catalog.getShardMap(foundingMap), bound);
      return;
    }
    ByteWriter key = bound.takeScratch().writeRaw(layout.getPrefix().bytes());
    int partitionPrefixLength =
        ColumnBinder.appendKeyColumns(
            layout, "key", operation.key(), 0, layout.getKeyColumns().size(), key);
    bound.addShard(
        layout.locatePartition(
            key.array(), partitionPrefixLength, catalog.getShardMap(foundingMap)));
    ByteWriter command = bound.commandWriter();
    if (operation.hasRules()) {
      bound.setRowAccess(RowAccess.EXCLUSIVE, key);
      new RuleBinder(operation, layout, bound).bindOperation(key, catalog.hasFeed());
      requestProbesIfNeeded(operation, layout, bound);
      return;
    }

    boolean isShared = !operation.isWrite() && !operation.forUpdate();
    boolean fitsRow = false;
    RowAccess access = isShared ? RowAccess.SHARED : RowAccess.EXCLUSIVE;
    switch (operation.kind()) {
      case GET ->
          command
              .writeEnum(RowCommand.Type.GET)
              .writeBytes(key)
              .writeBoolean(operation.forUpdate());
      case INSERT ->
          fitsRow =
              bindWrite(operation, RowCommand.WriteKind.INSERT, isExported, layout, key, bound);
      case PUT ->
          fitsRow = bindWrite(operation, RowCommand.WriteKind.PUT, isExported, layout, key, bound);
      case UPDATE ->
          fitsRow = bindWrite(operation, RowCommand.WriteKind.UPDATE, false, layout, key, bound);
      case ADD -> {
        command.writeEnum(RowCommand.Type.ADD).writeBytes(key);
        if (ColumnBinder.encodeDeltas(layout, operation.values(), bound)
            && !needsSum(layout, command)) {
          access = RowAccess.ESCROW;
        }
      }
      case DELETE -> command.writeEnum(RowCommand.Type.DELETE).writeBytes(key);
      case CHECK -> bindCheck(operation, layout, key, bound);
      case SCAN -> throw new IllegalArgumentException("a scan has no row key");
    }
    bound.setRowAccess(access, key);
    requestProbesIfNeeded(operation, layout, bound);
    if (command.size() > Limits.MAX_ROW_BYTES && !fitsRow) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "the values for "
              + layout.describeKey(key.toByteArray())
              + " exceed "
              + Limits.MAX_ROW_BYTES
              + " bytes");
    }
    bound.fingerprintInputWriter().writeRaw(command);
    if (operation.kind() == Kind.GET) {
      command.writeVarint(layout.getColumnCount());
      bound.fingerprintInputWriter().writeVarint(0);
    } else if (isExported && !layout.getDryRunColumns().isEmpty()) {
      command.writeByte(RowCommand.EXPORTED_FLAG);
    } else if (!layout.getDryRunColumns().isEmpty()) {
      requestReport(layout, catalog.hasFeed(), bound);
    }
  }

  private static void requestProbesIfNeeded(
      RowOperationView operation, TableLayout layout, BoundOperation bound) {
    if (layout.getIndexes().hasConstraint()
        && (mayViolateConstraint(operation, layout.getIndexes())
            || mayComputeConstrainedValue(operation, layout, bound))) {
      bound.requestProbes(ProbeLister.COMMAND);
    }
  }

  /** A trigger or a generated column can change a column that the operation does not name. */
  private static boolean mayComputeConstrainedValue(
      RowOperationView operation, TableLayout layout, BoundOperation bound) {
    return (operation.kind() == Kind.UPDATE || operation.kind() == Kind.ADD)
        && bound.getRowAccess() == RowAccess.EXCLUSIVE
        && layout.getDryRunColumns().hasDryRuns()
        && !layout.getIndexes().getConstrainedColumns().isEmpty();
  }

  private static boolean mayViolateConstraint(RowOperationView operation, IndexLayouts indexes) {
    Set<String> columns = indexes.getConstrainedColumns();
    return switch (operation.kind()) {
      case GET, CHECK, SCAN -> false;
      case DELETE -> indexes.isReferenced();
      case INSERT, PUT -> !columns.isEmpty();
      case UPDATE, ADD ->
          columns.stream()
              .anyMatch(
                  name ->
                      operation.create()
                          || operation.values().find(name) != null
                          || operation.expressions().columnExpressions().containsKey(name));
    };
  }

  private static boolean needsSum(TableLayout layout, ByteWriter add) {
    if (layout.getIndexes().isEmpty() && layout.getDryRunColumns().isEmpty()) {
      return false;
    }
    EncodedValues deltas = new RowCommand().wrap(add.toByteArray()).getValues();
    return layout.getIndexes().hasAnyColumn(deltas)
        || layout.getDryRunColumns().affectsUpdate(deltas);
  }

  /** Appends {@link RowCommand#reportsWrite} to a command that writes values or deltas (R171). */
  private static void requestReport(TableLayout layout, boolean hasFeed, BoundOperation bound) {
    RowCommand command = new RowCommand().wrap(bound.command());
    if (command.getType().addsData()) {
      boolean isWholeRow =
          command.getType() == RowCommand.Type.WRITE
              && command.getWriteKind() != RowCommand.WriteKind.UPDATE;
      bound.setReportsWrite(
          hasFeed && (isWholeRow || layout.getDryRunColumns().affectsUpdate(command.getValues())));
      bound.commandWriter().writeBoolean(bound.reportsWrite());
    }
  }

  @Override
  public Result decodeResult(
      RowOperationView operation, Catalog catalog, List<byte[]> shardResults) {
    if (shardResults.getFirst().length == 0) {
      return Result.NONE;
    }
    int columnCount = 0;
    for (byte[] shardResult : shardResults) {
      columnCount = Math.max(columnCount, RowResult.decodeColumnCount(shardResult));
    }
    TableLayout layout = getLayout(operation, catalog);
    if (columnCount > layout.getColumnCount()) {
      throw new StaleCatalogException("table " + layout.getName() + " has gained a column");
    }
    if (operation.kind() == Kind.SCAN) {
      return ScanBinder.mergePages(operation, layout, columnCount, shardResults);
    }
    byte[] key = ColumnBinder.bindKey(layout, operation.key(), layout.getKeyColumns().size());
    byte[] row =
        layout
            .limitColumns(columnCount)
            .eraseDroppedColumns(RowResult.decode(shardResults.getFirst()).content());
    return new Result.Row(layout.viewColumns(key, row, columnCount));
  }

  @Override
  public long estimateOverheadBytes(RowOperationView operation, Catalog catalog, Result result) {
    return countRows(result) * getLayout(operation, catalog).getRowOverheadBytes();
  }

  @Override
  public long estimateExpansionBytes(RowOperationView operation, Catalog catalog, Result result) {
    return countRows(result) * getLayout(operation, catalog).getRowExpansionBytes();
  }

  private static long countRows(Result result) {
    return result instanceof Result.Rows page ? page.rows().size() : 1;
  }

  private TableLayout getLayout(RowOperationView operation, Catalog catalog) {
    return operation.table().resolve(catalog, layouts);
  }

  private static void bindCheck(
      RowOperationView check, TableLayout layout, ByteWriter key, BoundOperation bound) {
    LongArrayList entries =
        ColumnBinder.bindValues(layout, "values", check.values(), check.key(), bound);
    Boolean exists = check.exists();
    if (exists == null && entries.isEmpty() && !check.values().isEmpty()) {
      // Only key columns are compared, and those are equal exactly if the row exists.
      exists = true;
    }
    ByteWriter command = bound.commandWriter().writeEnum(RowCommand.Type.CHECK).writeBytes(key);
    command.writeOptional(exists, (flag, output) -> output.writeBoolean(flag));
    ColumnBinder.encodeValues(layout, check.values(), entries, command);
    ColumnBinder.requireComparable(layout, "values", check.values());
    ColumnBinder.requireOrderedBounds(layout, "min", check.lowerBound());
    ColumnBinder.requireOrderedBounds(layout, "max", check.upperBound());
    entries = ColumnBinder.bindValues(layout, "min", check.lowerBound(), null, bound);
    ColumnBinder.encodeValues(layout, check.lowerBound(), entries, command);
    entries = ColumnBinder.bindValues(layout, "max", check.upperBound(), null, bound);
    ColumnBinder.encodeValues(layout, check.upperBound(), entries, command);
  }

  /** Returns whether the values are within the limit of a row, which their command may exceed. */
  private static boolean bindWrite(
      RowOperationView write,
      RowCommand.WriteKind kind,
      boolean isExported,
      TableLayout layout,
      ByteWriter key,
      BoundOperation bound) {
    ColumnsView values = write.values();
    LongArrayList entries = ColumnBinder.bindWrittenValues(layout, write, isExported, bound);
    if (kind != RowCommand.WriteKind.UPDATE) {
      ColumnBinder.requireWholeRow(layout, values);
      for (Column column : layout.getKeyColumns()) {
        ColumnBinder.requireWritable(column, requireNonNull(write.key().find(column.name())));
      }
    }
    ByteWriter command = bound.commandWriter();
    command.writeEnum(RowCommand.Type.WRITE).writeBytes(key).writeEnum(kind);
    ColumnBinder.encodeValues(layout, values, entries, command);
    return command.size() <= Limits.MAX_ROW_BYTES
        || RowEvaluator.fitsRow(layout, command.toByteArray());
  }
}
