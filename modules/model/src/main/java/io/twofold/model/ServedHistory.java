package io.twofold.model;

import org.jspecify.annotations.Nullable;

/**
 * The history of transactions that a node serves. Each new cluster and each restore begins one.
 *
 * @param historyId null until the node has joined its cluster
 * @param restoredHistoryId the history whose backup or archive this one started from, or null
 * @param membershipVersion rises with each recovery and each added node. A node with a lower one
 *     than a client has seen may be part of a stale copy of the cluster.
 * @param isRestored also true for a backup of 0.4.0 or earlier, which names no history
 * @param isNodeRemoved whether the node knows that it is no longer a member
 */
public record ServedHistory(
    String clusterId,
    @Nullable String historyId,
    @Nullable String restoredHistoryId,
    long membershipVersion,
    boolean isRestored,
    boolean isNodeRemoved) {}
