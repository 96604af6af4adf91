# `cluster remove --wait` returned while the removed nodes held the only copies

`operator-1`, found by a tester of the operator's tools.

**Symptom.** The replacement nodes were down for `dead_node_timeout`. The command exited with 0, and stopping the old nodes took the data offline.

**Cause.** Without an active substitute the planner leaves a replica where it is. No move was planned, so the shard counted as settled.

**Fix.** Such a shard has the warning "no active node can take the replica of NODE", which unsettles it. `drain --wait` and `remove --wait` also require that the named nodes hold nothing, and `add --wait` and `local add` that theirs are reachable and active.

**Test.** `SelfHealingTest.shardIsUnsettledWhileNoActiveNodeCanReplaceALeavingOne`.
