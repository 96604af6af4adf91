package io.twofold.api.wire;

import io.twofold.model.Value;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** An immutable map of a few columns in their given order, at a fraction of a hash table's size. */
final class ColumnArray extends AbstractMap<String, Value> {
  static final int MAX_SIZE = 8;

  /** Names and values, alternating. */
  private final Object[] elements;

  private ColumnArray(Object... elements) {
    this.elements = elements;
  }

  static ColumnArray of(String name, Value value) {
    return new ColumnArray(name, value);
  }

  /** Returns a copy with one more column, whose name must be new. */
  ColumnArray with(String name, Value value) {
    Object[] longer = Arrays.copyOf(elements, elements.length + 2);
    longer[elements.length] = name;
    longer[elements.length + 1] = value;
    return new ColumnArray(longer);
  }

  @Override
  public int size() {
    return elements.length / 2;
  }

  @Override
  public @Nullable Value get(@Nullable Object name) {
    for (int i = 0; i < elements.length; i += 2) {
      if (elements[i].equals(name)) {
        return (Value) elements[i + 1];
      }
    }
    return null;
  }

  @Override
  public boolean containsKey(@Nullable Object name) {
    return get(name) != null;
  }

  @Override
  public void forEach(BiConsumer<? super String, ? super Value> action) {
    for (int i = 0; i < elements.length; i += 2) {
      action.accept((String) elements[i], (Value) elements[i + 1]);
    }
  }

  @Override
  public Set<Entry<String, Value>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return ColumnArray.this.size();
      }

      @Override
      public Iterator<Entry<String, Value>> iterator() {
        return new EntryIterator();
      }
    };
  }

  private final class EntryIterator implements Iterator<Entry<String, Value>> {
    private int index;

    @Override
    public boolean hasNext() {
      return index < elements.length;
    }

    @Override
    public Entry<String, Value> next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      index += 2;
      return Map.entry((String) elements[index - 2], (Value) elements[index - 1]);
    }
  }
}
