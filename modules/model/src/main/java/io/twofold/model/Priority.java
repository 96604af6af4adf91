package io.twofold.model;

/** How a transaction competes with others for the cluster. It is no part of its meaning. */
public enum Priority {
  NORMAL,

  /** The transaction gets spare capacity, and a small share that keeps it from starving. */
  BACKGROUND
}
