package io.twofold.document.store;

import org.jspecify.annotations.Nullable;

/**
 * A callback whose state has left the CPU cache by the time that it runs. A store preloads several
 * in a short loop, where their misses overlap.
 */
public interface Preloadable {
  /** Reads what the callback will use, and returns a checksum that the caller must keep. */
  long preload();

  static long preloadIfSupported(@Nullable Object callback) {
    return callback instanceof Preloadable preloadable ? preloadable.preload() : 0;
  }
}
