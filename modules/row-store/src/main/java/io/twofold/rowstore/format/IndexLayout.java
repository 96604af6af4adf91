package io.twofold.rowstore.format;

import io.twofold.model.Limits;
import io.twofold.model.TableIndexes;
import io.twofold.runtime.ByteWriter;
import java.util.List;

/** How a secondary index maps the rows of one version of its table to keys. */
public final class IndexLayout {
  private final TableLayout table;
  private final TableIndexes.Index definition;
  private final byte[] prefix;
  private final int[] storedIndexes;

  IndexLayout(TableLayout table, int tableId, TableIndexes.Index definition) {
    this.table = table;
    this.definition = definition;
    this.prefix = IndexKeys.encodePrefix(tableId, definition.id());
    this.storedIndexes = definition.columns().stream().mapToInt(table::findStoredIndex).toArray();
  }

  public TableLayout getTable() {
    return table;
  }

  public List<String> getColumnNames() {
    return definition.columns();
  }

  /** The result must not be modified. */
  public byte[] getPrefix() {
    return prefix;
  }

  /** Returns the value key of a row, whose values may exceed {@link IndexKeys#fitsLimit}. */
  public byte[] encodeValueKey(byte[] rowKey, byte[] row) {
    ByteWriter writer = new ByteWriter().writeRaw(prefix);
    for (int storedIndex : storedIndexes) {
      IndexKeys.encodeValue(table.decodeStoredValue(rowKey, row, storedIndex), writer);
    }
    return writer.toByteArray();
  }

  /** Names the index in an error message. */
  public String describe() {
    return "index " + definition.name() + " of table " + table.getName();
  }

  public String describeOversizeRow(byte[] rowKey) {
    return "the values of %s in index %s exceed %d bytes"
        .formatted(table.describeKey(rowKey), definition.name(), Limits.MAX_INDEXED_BYTES);
  }

  TableIndexes.Index getDefinition() {
    return definition;
  }
}
