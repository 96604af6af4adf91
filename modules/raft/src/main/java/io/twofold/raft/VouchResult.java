package io.twofold.raft;

/** The answer to {@link RaftGroup#vouchForDisk}. A refusal has no effect on its replica. */
public enum VouchResult {
  ACCEPTED,
  /** The data directory has moved, and the operator has not declared the original destroyed. */
  DIRECTORY_MOVED,
  /** Earlier vouches have skipped all the terms that the group can spare. */
  TERMS_EXHAUSTED
}
