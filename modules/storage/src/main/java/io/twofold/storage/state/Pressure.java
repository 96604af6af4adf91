package io.twofold.storage.state;

/**
 * Why a node's background work yields (R265). Each level includes the effects of the earlier ones.
 */
public enum Pressure {
  NONE,

  /** Compactions wait and scans are slower. */
  BUSY,

  /** The node has just taken over a shard, so no follower begins to warm up. */
  TAKEOVER,

  /** Scans nearly stop, and no follower applies on its loop. */
  SLOW
}
