package io.twofold.document.store;

/** A compare-and-set's callback whose write may wait for the log entry of a later write. */
public interface Deferrable {
  /** Returns whether no client and no lock waits for the callback. */
  boolean isDeferrable();
}
