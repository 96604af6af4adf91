package io.twofold.topology.health;

/** How well a node would lead a shard, from worst to best. */
public enum LeaderEligibility {
  /** It is unreachable, impaired, stopping, short of disk space or cut off from its database. */
  INELIGIBLE,
  /** It is slow, or was when it last led, so it leads only if no other node would do better. */
  BACKING_OFF,
  /** Its JIT compiler is busy, and has not yet seen a leader's code. */
  COLD,
  ELIGIBLE;

  public boolean canLead() {
    return this != INELIGIBLE;
  }

  /** Returns whether the node should get back the shards whose preferred leader it is. */
  public boolean acceptsReturn() {
    return this == COLD || this == ELIGIBLE;
  }
}
