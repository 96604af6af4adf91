package io.twofold.raft.log;

/** Whether other nodes hold the entries of a log, which decides how its end is protected (R19). */
public enum Redundancy {
  /** A damaged last frame may be dropped as a torn write, because the peers supply it (R18). */
  REPLICATED,

  /**
   * A frame is reported as synced only when its seal is synced too, so that recovery tells damage
   * from a torn write. This costs a second sync for each frame. The seal is in {@link #SEAL_PATH},
   * because one that follows the frame would be lost with the frame's block or segment.
   */
  ONLY_COPY;

  static final String SEAL_PATH = Segment.DIRECTORY + "/seal";
}
