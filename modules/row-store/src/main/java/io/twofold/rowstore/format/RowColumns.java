package io.twofold.rowstore.format;

import io.twofold.model.Value;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An immutable decoded row. The rows of a table share one index, so each holds only its values. */
final class RowColumns extends AbstractMap<String, Value> {
  private final Map<String, Integer> indexesByName;
  private final Value[] values;

  /** The row iterates in the order of {@code indexesByName}. */
  RowColumns(Map<String, Integer> indexesByName, Value[] values) {
    this.indexesByName = indexesByName;
    this.values = values;
  }

  @Override
  public @Nullable Value get(@Nullable Object name) {
    Integer index = indexesByName.get(name);
    return index == null ? null : values[index];
  }

  @Override
  public boolean containsKey(@Nullable Object name) {
    return indexesByName.containsKey(name);
  }

  @Override
  public Set<Entry<String, Value>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return values.length;
      }

      @Override
      public Iterator<Entry<String, Value>> iterator() {
        Iterator<Entry<String, Integer>> indexes = indexesByName.entrySet().iterator();
        return new Iterator<>() {
          @Override
          public boolean hasNext() {
            return indexes.hasNext();
          }

          @Override
          public Entry<String, Value> next() {
            Entry<String, Integer> index = indexes.next();
            return Map.entry(index.getKey(), values[index.getValue()]);
          }
        };
      }
    };
  }
}
