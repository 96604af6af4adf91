# Intact shards move onto a directory that is an older copy

**Name:** `recheck2-core-2`. **Found by** a tester of the fixes in the core.

**Symptom.** With `replicas: 1`, n1 boots on an older copy or an empty directory, and `status` says so. `cluster drain n2` still moves n2's shard to n1, and n2 deletes its replica.
When the operator mounts n1's current directory, that is refused as an older copy, and the moved shard is lost. After a vouch, 10 of 20 committed transactions had a document without its row.
Those rows remain only in the wrong directory. The tester saw it in 3 of 3 runs, and not without the drain. A drain that was issued before n1 booted triggers it too.

**Cause.** `OlderCopyDetector` blocks only replicas that already are sole voters. A learner is admitted by its leader in `DiskRecovery.onProbeReply`, and `ReplicaState.findRollbackWaitReason`
exempts empty replicas. The planner, `ReplicaAgent.advanceMove` and `LocalReplicas.mayCreate` ignore the state of the target's directory.

**Fix.** With `replicas: 1`, the target of a move keeps probing until the shards placed on its node have passed their rollback checks or were vouched for.
The check is in the learner, so it also covers a move that began before the reboot.

**Test.** `OutdatedDirectoryTest.drainWhileTheTargetRunsOnAnOlderCopyLosesNoCommit`, with an older and an empty directory.

**Cost.** Such a move waits, and `status` says for which shard. It is not redirected to another node.
