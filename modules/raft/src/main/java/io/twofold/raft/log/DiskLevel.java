package io.twofold.raft.log;

/**
 * How little space a node's disk has. Each level includes the measures of those before it.
 *
 * <p>The <em>required</em> space is {@code disk_reserve} plus the workspace of checkpoints and
 * compactions, so a full node can still free space (R28).
 */
public enum DiskLevel {
  AMPLE,
  /** Within {@code disk_reserve} of the required space. The log shrinks and the stores compact. */
  RECLAIMING,
  /** Below the required space. Transactions may delete data but not add any. */
  FULL,
  /** Below half of {@code disk_reserve}. No transaction may write; drops and expiry continue. */
  EXHAUSTED
}
