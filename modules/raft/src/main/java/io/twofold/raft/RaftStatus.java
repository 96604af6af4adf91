package io.twofold.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of its group.
 *
 * @param leaderNodeId the known leader, or -1
 * @param voters the voters of the newest configuration; during a change, of the new one
 * @param isOnlyVoter whether this replica is a quorum by itself
 * @param membershipVersion the version of the last membership change that is complete, or less
 * @param caughtUpNodeIds on the leader, the members that respond and are close to its last index
 * @param isTransferring whether a change of leader would waste a peer's progress with a snapshot
 * @param stallReason why the replica cannot vote yet, for operators, or null
 */
public record RaftStatus(
    long term,
    int leaderNodeId,
    long commitIndex,
    long appliedIndex,
    List<Integer> voters,
    boolean isOnlyVoter,
    long membershipVersion,
    List<Integer> caughtUpNodeIds,
    boolean isTransferring,
    @Nullable String stallReason) {}
