# Restored nodes follow two nodes that missed a repeated restore

`imports7-6`, found by a tester of the fixes for values and imports. It is the rest of `operator7-7`, and is open.

**Symptom.** A backup was restored again on three of five nodes. Five of eight shards served data that was committed after the first restore, and `status` blamed the three restored nodes. After the other two were restored too, no shard had a leader.

**Cause.** `NodeIdentity.isEarlierRestore` recognizes only a single peer of the earlier restore.

**Fix.** None was tried. The tester suggests that a restored directory should not follow peers that have served while some shard has no majority among them. To recover, stop all nodes and restore every one again.

**Tests.** `MembershipRepairTest.repeatedRestoreRecoversFromTwoMissedNodesOfFive` is expected to fail. `repeatedRestoreRecoversFromOneMissedNodeOfFive` is its control.
