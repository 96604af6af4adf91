package io.twofold.api;

import java.util.AbstractList;
import java.util.Objects;
import java.util.function.IntFunction;

/** A list that holds no element, and computes one at each access. */
public final class ComputedList<T> extends AbstractList<T> {
  private final int size;
  private final IntFunction<T> elements;

  public ComputedList(int size, IntFunction<T> elements) {
    this.size = size;
    this.elements = elements;
  }

  @Override
  public T get(int index) {
    return elements.apply(Objects.checkIndex(index, size));
  }

  @Override
  public int size() {
    return size;
  }
}
