package io.twofold.runtime;

/** State that has usually left the processor's cache by the time that it is needed again. */
public interface Preloadable {
  /**
   * Reads a field of each object that will soon be used, and changes nothing. Called for many
   * instances in one short loop, it lets their cache misses overlap.
   *
   * @return any sum of the fields, which keeps the compiler from removing the reads
   */
  int preload();
}
