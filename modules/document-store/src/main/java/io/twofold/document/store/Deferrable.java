package io.twofold.document.store;

/** A compare-and-set's callback whose caller may await the write's durability by itself. */
public interface Deferrable {
  /**
   * Returns whether a store in the caller's own log may report a success as soon as it has written
   * it. That write may also wait for the log entry of a later one.
   */
  boolean isDeferrable();
}
