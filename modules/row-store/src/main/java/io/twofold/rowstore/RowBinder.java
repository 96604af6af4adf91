package io.twofold.rowstore;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.OperationBinder;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.StaleCatalogException;
import java.util.List;
import java.util.Map;

/** Translates row operations to commands, and the shards' results back. Thread-safe. */
public final class RowBinder implements OperationBinder<Operation.RowOperation> {
  public static final InternalLimit MAX_PAGE_BYTES =
      new InternalLimit("row_scan_page_bytes", ScanPage.MAX_BYTES, 64);

  private final ShardCounts shardCounts;
  private final ScanBinder scanBinder;
  private final TableLayouts layouts = new TableLayouts();

  public RowBinder(ShardCounts shardCounts) {
    this(shardCounts, MAX_PAGE_BYTES.defaultValue());
  }

  public RowBinder(ShardCounts shardCounts, int maxPageBytes) {
    this.shardCounts = shardCounts;
    this.scanBinder = new ScanBinder(shardCounts, maxPageBytes);
  }

  /** Returns the shard of a partition key or whole row key, or throws if it is INVALID. */
  public ShardId locate(String table, Map<String, Value> partitionKey, Catalog catalog) {
    TableLayout layout = layouts.getLayout(catalog, table);
    int columnCount =
        partitionKey.size() == layout.getKeyColumns().size()
            ? partitionKey.size()
            : layout.getPartitionColumnCount();
    return layout.locateKey(ColumnBinder.bindKey(layout, partitionKey, columnCount), shardCounts);
  }

  @Override
  public BoundOperation bind(Operation.RowOperation operation, Catalog catalog) {
    TableLayout layout = layouts.getLayout(catalog, operation.table());
    if (operation instanceof Operation.RowScan scan) {
      return scanBinder.bind(scan, layout);
    }
    byte[] key = bindRowKey(operation, layout);
    RowCommand command = createCommand(operation, layout, key);
    if (command instanceof RowCommand.Write write && write.kind() != RowCommand.WriteKind.UPDATE) {
      layout
          .getKeyColumns()
          .forEach(column -> ColumnBinder.requireWritable(column, operation.key()));
    }
    byte[] bytes = command.toBytes();
    if (bytes.length > Limits.MAX_ROW_BYTES
        && !(command instanceof RowCommand.Write write
            && RowEvaluator.fitsRow(layout, write.values()))) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "the values for "
              + layout.describeKey(key)
              + " exceed "
              + Limits.MAX_ROW_BYTES
              + " bytes");
    }
    byte[] meaning =
        command instanceof RowCommand.Get get
            ? new RowCommand.Get(key, get.forUpdate(), 0).toBytes()
            : bytes;
    return new BoundOperation(
        List.of(layout.locateKey(key, shardCounts)), command.isWrite(), bytes, meaning);
  }

  @Override
  public Operation.RowOperation normalizeWrite(Operation.RowOperation write, Catalog catalog) {
    String table = write.table();
    TableLayout layout = layouts.getLayout(catalog, table);
    Map<String, Value> key = ColumnBinder.convertColumns(layout, write.key());
    return switch (write) {
      case Operation.RowAdd add ->
          new Operation.RowAdd(table, key, ColumnBinder.convertColumns(layout, add.deltas()));
      case Operation.RowInsert insert ->
          new Operation.RowInsert(table, key, ColumnBinder.convertColumns(layout, insert.values()));
      case Operation.RowPut put ->
          new Operation.RowPut(table, key, ColumnBinder.convertColumns(layout, put.values()));
      case Operation.RowUpdate update ->
          new Operation.RowUpdate(table, key, ColumnBinder.convertColumns(layout, update.values()));
      case Operation.RowDelete _ -> new Operation.RowDelete(table, key);
      default -> throw new IllegalArgumentException("not a write: " + write);
    };
  }

  @Override
  public Result decodeResult(
      Operation.RowOperation operation, Catalog catalog, List<byte[]> shardResults) {
    if (shardResults.getFirst().length == 0) {
      return Result.NONE;
    }
    RowResult first = RowResult.decode(shardResults.getFirst());
    TableLayout layout = layouts.getLayout(catalog, operation.table());
    if (first.columnCount() > layout.getColumnCount()) {
      throw new StaleCatalogException("table " + layout.getName() + " has gained a column");
    }
    layout = layout.limitColumns(first.columnCount());
    return operation instanceof Operation.RowScan scan
        ? ScanBinder.mergePages(scan, layout, shardResults)
        : new Result.Row(layout.decodeColumns(bindRowKey(operation, layout), first.content()));
  }

  @Override
  public long estimateOverheadBytes(
      Operation.RowOperation operation, Catalog catalog, Result result) {
    long rowCount = result instanceof Result.Rows page ? page.rows().size() : 1;
    return rowCount * layouts.getLayout(catalog, operation.table()).getRowOverheadBytes();
  }

  private static byte[] bindRowKey(Operation.RowOperation operation, TableLayout layout) {
    return ColumnBinder.bindKey(layout, operation.key(), layout.getKeyColumns().size());
  }

  private static RowCommand createCommand(
      Operation.RowOperation operation, TableLayout layout, byte[] key) {
    return switch (operation) {
      case Operation.RowAdd add -> bindAdd(layout, key, add.deltas());
      case Operation.RowGet get ->
          new RowCommand.Get(key, get.forUpdate(), layout.getColumnCount());
      case Operation.RowInsert insert ->
          bindWrite(layout, key, RowCommand.WriteKind.INSERT, insert.values());
      case Operation.RowPut put -> bindWrite(layout, key, RowCommand.WriteKind.PUT, put.values());
      case Operation.RowUpdate update ->
          bindWrite(layout, key, RowCommand.WriteKind.UPDATE, update.values());
      case Operation.RowDelete _ -> new RowCommand.Delete(key);
      case Operation.RowCheck check -> bindCheck(layout, key, check);
      case Operation.RowScan _ -> throw new IllegalArgumentException("a scan has no row key");
    };
  }

  private static RowCommand bindCheck(TableLayout layout, byte[] key, Operation.RowCheck check) {
    List<ColumnValue> values = ColumnBinder.bindValues(layout, "values", check.values(), key);
    Boolean exists = check.exists();
    if (exists == null && values.isEmpty() && !check.values().isEmpty()) {
      // Only key columns are compared, and those are equal exactly if the row exists.
      exists = true;
    }
    return new RowCommand.Check(
        key,
        exists,
        values,
        ColumnBinder.bindValues(layout, "min", check.min(), null),
        ColumnBinder.bindValues(layout, "max", check.max(), null));
  }

  private static RowCommand bindWrite(
      TableLayout layout, byte[] key, RowCommand.WriteKind kind, Map<String, Value> values) {
    List<ColumnValue> bound = ColumnBinder.bindValues(layout, "values", values, key);
    for (ColumnValue value : bound) {
      ColumnBinder.requireWritable(layout.getValueColumns().get(value.index()), values);
    }
    if (kind != RowCommand.WriteKind.UPDATE) {
      ColumnBinder.requireWholeRow(layout, values);
    }
    return new RowCommand.Write(key, kind, bound);
  }

  private static RowCommand bindAdd(TableLayout layout, byte[] key, Map<String, Value> deltas) {
    List<ColumnValue> bound = ColumnBinder.bindValues(layout, "deltas", deltas, null);
    for (ColumnValue delta : bound) {
      Column column = layout.getValueColumns().get(delta.index());
      if (!column.type().isNumeric()) {
        throw ColumnBinder.createError(
            layout,
            ErrorCode.TYPE_MISMATCH,
            "cannot add to column " + column.name() + " of type " + column.type().getLabel());
      }
    }
    return new RowCommand.Add(key, bound.toArray(new ColumnValue[0]));
  }
}
