package io.twofold.raft;

import io.twofold.runtime.Settings;
import java.util.List;

/**
 * What a replica needs to join its group.
 *
 * @param groupName the group's name in logs
 * @param address the message address of the group's replica on every node
 * @param initialVoters the bootstrap configuration, used only if neither the log nor the checkpoint
 *     has one. The first voter is the preferred leader. The list does not contain the local node if
 *     this replica is being added to an existing group.
 * @param catchUpBandwidth shared by all groups of the node
 */
public record RaftOptions(
    String groupName,
    int address,
    List<Integer> initialVoters,
    Settings settings,
    CatchUpBandwidth catchUpBandwidth) {
  public RaftOptions {
    initialVoters = List.copyOf(initialVoters);
  }
}
