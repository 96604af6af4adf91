package io.twofold.raft;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's next configuration: learners catch up, a joint configuration is committed, and
 * then the final one.
 *
 * <p>Learners are not logged: they affect no quorum, and the caller repeats its request to a new
 * leader. A leader that is being removed hands over in the joint configuration, so that the final
 * one exists only in the logs of its own voters, and only voters ever need to campaign.
 */
final class MembershipChange {
  private final ReplicaState state;
  private List<Integer> targetVoters = List.of();
  private long targetVersion;
  private boolean mayPromote;

  MembershipChange(ReplicaState state) {
    this.state = state;
  }

  void setTarget(long version, List<Integer> voters, boolean mayPromoteLearners) {
    if (voters.isEmpty() || Set.copyOf(voters).size() != voters.size()) {
      throw new IllegalArgumentException("voters must be distinct and not empty: " + voters);
    }
    if (version >= targetVersion) {
      mayPromote = mayPromoteLearners;
      targetVersion = version;
      targetVoters = List.copyOf(voters);
    }
  }

  /** Returns the nodes that receive the log: the voters and the learners. */
  Set<Integer> getMembers() {
    Set<Integer> members = new TreeSet<>(state.getConfiguration().getAllVoters());
    if (isPending() && !state.getConfiguration().isJoint() && state.isConfigurationCommitted()) {
      members.addAll(targetVoters);
    }
    return members;
  }

  private boolean isPending() {
    return targetVersion > state.getConfiguration().version();
  }

  /** Returns whether the change cannot continue until another node leads. */
  boolean requiresHandover() {
    return state.isConfigurationCommitted()
        && !state.getConfiguration().voters().contains(state.nodeId);
  }

  /** Returns the configuration to append now, or null. The leader's term must be committed. */
  @Nullable Configuration findNextConfiguration(PeerSet peers) {
    Configuration current = state.getConfiguration();
    if (!state.isConfigurationCommitted() || requiresHandover()) {
      return null;
    }
    if (current.isJoint()) {
      return new Configuration(current.version(), current.voters(), List.of());
    }
    if (!isPending() || !mayPromote) {
      return null;
    }
    Configuration joint = new Configuration(targetVersion, targetVoters, current.voters());
    boolean learnersCaughtUp =
        targetVoters.stream().allMatch(id -> current.isVoter(id) || peers.isCaughtUp(id));
    return learnersCaughtUp && joint.hasQuorum(peers::isCaughtUp) ? joint : null;
  }
}
