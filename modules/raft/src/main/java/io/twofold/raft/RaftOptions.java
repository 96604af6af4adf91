package io.twofold.raft;

import io.twofold.runtime.Settings;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * What a replica needs to join its group.
 *
 * @param groupName the group's name in logs
 * @param address the message address of the group's replica on every node
 * @param initialVoters the bootstrap configuration, used only if neither the log nor the checkpoint
 *     has one. The first voter is the preferred leader. The list does not contain the local node if
 *     this replica is being added to an existing group.
 * @param mayBeNew whether the creation of the group is not recorded yet. Once it is, a majority of
 *     empty replicas means that the group is lost (R21).
 * @param catchUpBandwidth shared by all groups of the node
 */
public record RaftOptions(
    String groupName,
    int address,
    List<Integer> initialVoters,
    BooleanSupplier mayBeNew,
    RollbackCheck rollbackCheck,
    Settings settings,
    CatchUpBandwidth catchUpBandwidth) {
  public RaftOptions {
    initialVoters = List.copyOf(initialVoters);
  }
}
