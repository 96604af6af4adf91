package io.twofold.raft;

import java.util.Set;

/**
 * What the cluster's latest recovery means for one replica (R40).
 *
 * @param nodeIds the nodes that exchange no message with this one again, and so answer no probe
 * @param floor the end of the newest log that survived. It replaces the answers of those nodes.
 * @param salvageTerm 0, or a term above all that the group has used, from which this replica is its
 *     only voter
 */
public record Expulsion(Set<Integer> nodeIds, LogPosition floor, long salvageTerm) {
  public static final Expulsion NONE = new Expulsion(Set.of(), LogPosition.ORIGIN, 0);

  public boolean isSalvage() {
    return salvageTerm > 0;
  }
}
