package io.twofold.raft;

import java.util.List;
import java.util.Set;

/**
 * What the cluster's metadata says about a group. It may be stale. It spares a recovering replica
 * from probing voters that were removed and deleted, when no surviving log shows that as committed.
 *
 * @param version at least that of every membership change that the metadata has seen, and below
 *     that of every later one
 * @param voters those of the last change that is known to be committed, in the order in which they
 *     should lead
 * @param holders every node that can still be a voter through the changes up to {@code version}
 */
public record KnownPlacement(long version, List<Integer> voters, List<Integer> holders) {
  /** Returns the nodes that must answer a probe on behalf of {@code configuration}. */
  Set<Integer> findVotersToProbe(Configuration configuration) {
    Set<Integer> nodeIds = configuration.getAllVoters();
    if (configuration.version() <= version && nodeIds.retainAll(holders)) {
      nodeIds.addAll(voters);
    }
    return nodeIds;
  }
}
