package io.twofold.runtime;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Handles a list of items in groups, each of which is first loaded into the CPU cache.
 *
 * <p>A transaction's objects leave the cache while it waits for a message, and each miss costs as
 * much as hundreds of instructions. Handling items one by one takes the misses one by one. A short
 * loop that only reads the items lets the processor overlap them (journal/data-path.md).
 */
public final class Preloading<T> {
  /** The items of a group fit the CPU cache, with what handling them allocates. */
  public static final int GROUP_SIZE = 64;

  private final ToIntFunction<List<T>> preloader;
  private final Consumer<T> handler;

  /** Keeps the compiler from removing the preloader's reads. */
  @SuppressWarnings("UnusedVariable")
  private int checksum;

  /**
   * {@code preloader} reads what {@code handler} will need, and returns any sum of what it read.
   */
  public Preloading(ToIntFunction<List<T>> preloader, Consumer<T> handler) {
    this.preloader = preloader;
    this.handler = handler;
  }

  /** Reads the header of an object whose fields the caller cannot, and returns a checksum. */
  public static int readHeader(@Nullable Object object) {
    return object instanceof Preloading ? 1 : 0;
  }

  public void handleAll(List<T> items) {
    for (int start = 0; start < items.size(); start += GROUP_SIZE) {
      int end = Math.min(items.size(), start + GROUP_SIZE);
      if (end - start > 1) {
        checksum = preloader.applyAsInt(items.subList(start, end));
      }
      for (int index = start; index < end; index++) {
        handler.accept(items.get(index));
      }
    }
  }
}
