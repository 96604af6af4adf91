package io.twofold.replication.external;

/** A shard's committed writes that its database may lack. */
public interface WriteBuffer {
  /**
   * One measurement of the buffer.
   *
   * @param lagMs the age of the oldest write, or 0 without one
   * @param flushedCount the writes that have left the buffer since its creation
   */
  record Backlog(long writeCount, long lagMs, long flushedCount) {}

  /** Is called once for each report, and may take time in proportion to the writes. */
  Backlog measureBacklog();

  /** Returns, in constant time, the number of writes, with any that are about to be added. */
  long getAdmittedCount();

  /** Returns, in constant time, whether the writes exceed the shard's limit. */
  boolean isFull();
}
