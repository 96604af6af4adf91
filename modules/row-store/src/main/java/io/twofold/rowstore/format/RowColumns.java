package io.twofold.rowstore.format;

import io.twofold.model.Value;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of a stored row. It decodes at each access and retains no value, because
 * decoded values take several times what their reply is charged for (R31).
 */
final class RowColumns extends AbstractMap<String, Value> {
  private final TableLayout layout;
  private final byte[] key;
  private final byte[] row;
  private final int columnCount;

  RowColumns(TableLayout layout, byte[] key, byte[] row, int columnCount) {
    this.layout = layout;
    this.key = key;
    this.row = row;
    this.columnCount = columnCount;
  }

  @Override
  public @Nullable Value get(@Nullable Object name) {
    return name instanceof String text ? layout.decodeColumn(key, row, columnCount, text) : null;
  }

  @Override
  public boolean containsKey(@Nullable Object name) {
    return get(name) != null;
  }

  @Override
  public Set<Entry<String, Value>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return layout.countVisibleColumns(columnCount);
      }

      @Override
      public Iterator<Entry<String, Value>> iterator() {
        return layout.decodeEntries(key, row, columnCount).iterator();
      }
    };
  }
}
