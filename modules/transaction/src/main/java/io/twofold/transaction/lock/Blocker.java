package io.twofold.transaction.lock;

import io.twofold.transaction.AttemptId;

/**
 * A holder of a key that has waiters.
 *
 * @param coordinatorNodeId see {@link LockOwner#getCoordinatorNodeId}
 * @param blockedWaiterCount the blocking waiters of all keys that it holds in the lock table
 */
public record Blocker(AttemptId attempt, int coordinatorNodeId, int blockedWaiterCount) {}
