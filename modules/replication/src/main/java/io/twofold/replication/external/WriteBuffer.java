package io.twofold.replication.external;

/** A shard's committed writes that its database may lack. */
public interface WriteBuffer {
  /** {@code lagMs} is the age of the oldest write, or 0 without one. */
  record Backlog(long writeCount, long lagMs) {}

  /** Is called once for each report, and may take time in proportion to the writes. */
  Backlog measureBacklog();

  /** Returns, in constant time, whether the writes exceed the shard's limit. */
  boolean isFull();
}
