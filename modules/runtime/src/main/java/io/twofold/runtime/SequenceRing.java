package io.twofold.runtime;

import static java.util.Objects.requireNonNull;

import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Elements that are numbered as they are added, and are removed in about that order. Every
 * operation takes constant time, and touches memory next to that of the previous one.
 *
 * <p>Its size grows with the distance from the oldest element to the newest, which the owner
 * bounds.
 */
public final class SequenceRing<T> {
  private static final int MIN_CAPACITY = 8;
  private static final int MAX_IDLE_CAPACITY = 4096;

  private @Nullable Object[] slots = new Object[MIN_CAPACITY];
  private long firstNumber;
  private long nextNumber;
  private int size;

  public SequenceRing(long firstNumber) {
    this.firstNumber = firstNumber;
    this.nextNumber = firstNumber;
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return firstNumber == nextNumber;
  }

  /** Returns the number of the oldest element, or {@link #getNextNumber} if there is none. */
  public long getFirstNumber() {
    return firstNumber;
  }

  public long getNextNumber() {
    return nextNumber;
  }

  public T getFirst() {
    return requireNonNull(find(firstNumber));
  }

  /** Adds an element and returns its number. */
  public long add(T element) {
    if (nextNumber - firstNumber == slots.length) {
      @Nullable Object[] old = slots;
      slots = new Object[2 * old.length];
      for (long number = firstNumber; number != nextNumber; number++) {
        slots[getIndex(number)] = old[(int) number & (old.length - 1)];
      }
    }
    slots[getIndex(nextNumber)] = element;
    size++;
    return nextNumber++;
  }

  @SuppressWarnings("unchecked") // Only add stores an element.
  public @Nullable T find(long number) {
    return isInRange(number) ? (T) slots[getIndex(number)] : null;
  }

  /** Returns whether {@code number} lies from the oldest element's up to the next number. */
  public boolean isInRange(long number) {
    return Long.compareUnsigned(number - firstNumber, nextNumber - firstNumber) < 0;
  }

  /** Removes and returns an element, or returns null if none has that number. */
  public @Nullable T remove(long number) {
    T element = find(number);
    if (element != null) {
      slots[getIndex(number)] = null;
      size--;
      while (!isEmpty() && slots[getIndex(firstNumber)] == null) {
        firstNumber++;
      }
      if (isEmpty() && slots.length > MAX_IDLE_CAPACITY) {
        slots = new Object[MIN_CAPACITY];
      }
    }
    return element;
  }

  /** Visits the elements with their numbers, oldest first. */
  public void forEach(ObjLongConsumer<T> visitor) {
    for (long number = firstNumber; number != nextNumber; number++) {
      T element = find(number);
      if (element != null) {
        visitor.accept(element, number);
      }
    }
  }

  /** Returns a view of the elements, oldest first. */
  public Collection<T> asCollection() {
    return new AbstractCollection<>() {
      @Override
      public Iterator<T> iterator() {
        return LongStream.iterate(firstNumber, number -> number != nextNumber, number -> number + 1)
            .mapToObj(number -> find(number))
            .filter(Objects::nonNull)
            .iterator();
      }

      @Override
      public int size() {
        return size;
      }
    };
  }

  private int getIndex(long number) {
    return (int) number & (slots.length - 1);
  }
}
