package io.twofold.rowstore.format;

import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The secondary indexes of one version of a table. */
public final class IndexLayouts {
  private final TableLayout table;
  private final TableIndexes definitions;
  private final List<IndexLayout> indexes;
  private final BitSet indexedValueIndexes = new BitSet();
  private final Set<String> constrainedColumns;
  private final boolean hasConstraint;

  /** {@code table} must have its columns. */
  IndexLayouts(TableLayout table, int tableId, TableIndexes definitions) {
    this.table = table;
    this.definitions = definitions;
    this.indexes =
        definitions.definitions().stream()
            .map(index -> new IndexLayout(table, tableId, index))
            .toList();
    indexes.stream()
        .flatMap(index -> index.getColumnNames().stream())
        .mapToInt(table::findValueIndex)
        .filter(valueIndex -> valueIndex >= 0)
        .forEach(indexedValueIndexes::set);
    this.constrainedColumns =
        indexes.stream()
            .filter(IndexLayout::isEnforced)
            .flatMap(index -> index.getColumnNames().stream())
            .collect(Collectors.toUnmodifiableSet());
    this.hasConstraint = !constrainedColumns.isEmpty() || isReferenced();
  }

  /** Returns whether any write to the table may need probes. */
  public boolean hasConstraint() {
    return hasConstraint;
  }

  /** Returns the columns of the indexes whose constraints are enforced. */
  public Set<String> getConstrainedColumns() {
    return constrainedColumns;
  }

  /** See {@link TableIndexes#childTables}. */
  public List<String> getChildTables() {
    return definitions.childTables();
  }

  public boolean isReferenced() {
    return !definitions.childTables().isEmpty();
  }

  /** Returns the last catalog version that added or dropped an index, or 0. */
  public long getVersion() {
    return definitions.version();
  }

  public List<IndexLayout> getAll() {
    return indexes;
  }

  public boolean isEmpty() {
    return indexes.isEmpty();
  }

  /** Returns an index, or throws an INVALID {@link TwofoldException}. */
  public IndexLayout getIndex(String name) {
    for (IndexLayout index : indexes) {
      if (index.getDefinition().name().equals(name)) {
        return index;
      }
    }
    throw TableIndexes.createUnknownIndexError(StoreName.ofTable(table.getName()), name);
  }

  /** Returns the index of an index key or a state key of this table, or null. */
  public @Nullable IndexLayout findIndex(byte[] key) {
    int id = IndexKeys.decodeIndexId(key);
    for (IndexLayout index : indexes) {
      if (index.getDefinition().id() == id) {
        return index;
      }
    }
    return null;
  }

  /** Returns false for the key of an index that exists, or that a later version adds. */
  public boolean isDropped(byte[] key) {
    return findIndex(key) == null && IndexKeys.decodeIndexId(key) < definitions.nextId();
  }

  /** Returns whether an index has any column of a command's list. */
  public boolean hasAnyColumn(EncodedValues values) {
    for (int position = 0;
        !indexedValueIndexes.isEmpty() && position < values.count();
        position++) {
      if (indexedValueIndexes.get(values.getColumnIndex(position))) {
        return true;
      }
    }
    return false;
  }
}
