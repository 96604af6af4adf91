# Intact shards move onto a directory that is an older copy

**Name:** `recheck2-core-2`. **Status:** open. **Found by** a tester of the fixes in the core.

**Symptom.** With `replicas: 1`, n1 boots on an older copy or an empty directory, and `status` says so. `cluster drain n2` still moves n2's shard to n1, and n2 deletes its replica.
When the operator mounts n1's current directory, that is refused as an older copy, and the moved shard is lost. After a vouch, 10 of 20 committed transactions had a document without its row.
Those rows remain only in the wrong directory. The tester saw it in 3 of 3 runs, and not without the drain. A drain that was issued before n1 booted triggers it too.

**Cause.** `OlderCopyDetector` blocks only replicas that already are sole voters. A learner is admitted by its leader in `DiskRecovery.onProbeReply`, and `ReplicaState.findRollbackWaitReason`
exempts empty replicas. The planner, `ReplicaAgent.advanceMove` and `LocalReplicas.mayCreate` ignore the state of the target's directory.

**Suggested fix.** With `replicas: 1`, a node creates or admits no replica for a move while `checkPlacedShard` has a reason for any shard placed on it. The move then waits, as for a full target.

**Test.** `OutdatedDirectoryTest.drainWhileTheTargetRunsOnAnOlderCopyLosesNoCommit`, expected to fail. It does not cover the empty directory.
