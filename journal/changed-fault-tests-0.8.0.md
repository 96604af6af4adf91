# The fault tests that 0.8.0 changed

A review of the differences between `ebec4f86` (release 0.7.0) and `3d60b3527`. Commit `e6dacd3ae` restored the assertions named below, and each passes with unchanged product code. None was checked against a mutation.

| Test | Verdict | Action |
|---|---|---|
| `ElectionTest`, stalled disk | As strict in `SlowNodeTest`: under 500 ms, and the write commits. Raft no longer decides on the handover. | Raft's part is back, with an explicit transfer. |
| `ElectionTest`, slow disk | Weakened. "Never caught up for 2 s" was gone, and the replacement ran for 10 s, within a backoff of 120 s. | Restored with the same seed and limits, after an explicit transfer. `SlowNodeTest` also keeps a disk slow for 140 s, and no shard returns. |
| `PartialFailureTest`, backoff | As strict for R252, whose delays are 120 s and 240 s in place of 10 s and 30 s. The two former tests fail, since shards now return later. | None |
| `PartialFailureTest`, utilization | Utilization alone no longer sheds a shard (R251), so two former tests fail. The tests of cold peers and of snapshots have equivalents with a paused node. The pace of shedding was checked for 300 ms in place of 500 ms. | The 500 ms are back. `overloadOfAllNodesAndABriefPeakOfOneStartNoElection` now shows little; `evenlySlowNodesMoveNothing` has its purpose. |
| `LeaderZonesTest` | Weakened. The saturated leader was dropped, and nothing showed that its replacement made a node slow. | Both cases run, and the second asserts that a node is slow. |
| `LinkTest` | As strict for the new rule: a delay that queues explain impairs no link in 100 intervals, where it did after 50. R250 covers such a node. | None |
| `LockTablePropertyTest`, blockers | Weakened without need: a key that only preclaims wait for has a holder too. | Every contended key is checked again. |
| `LockTablePropertyTest`, probes | As strict. A waiting preclaim is no edge of the wait-for graph (R221), and seeds 0 to 19 keep their workload. | None |
| `SampleGenerator` | As strict. A released sample that is skipped compares as empty and fails, except for the two keys of `FormatSamplesTest.OMITTED_SUFFIXES`, whose prefix check accepts an empty sample. | None |

## Seeds

Of 3,000 seeds from 920000000 on `3d60b3527`, 2,998 passed. Both failures are timeouts, and neither reported a loss or a wrong answer. Both runs ended before the final check of the history.

### Seed 920000760

With `replicas: 1`, all nodes lose power while the metadata shard moves to a node that has the only replica of another shard. The voters are then joint, and the wait is circular:

1. The target's metadata replica waits in `OnlyReplicas.findJoinWaitReason` until another shard of its directory is `Active`.
2. That shard is in `AwaitingEpoch`, and the epoch needs the metadata shard.
3. The metadata shard needs the target's vote.

Restart epochs are new in 0.8.0. The fix below is not in the release, because it relaxes a guard against data loss and came too late for a full run.

**Fix.** In `findJoinWaitReason`, directly after the check for an active shard, return null if `shard` is `ShardId.METADATA` and `epochs.findStatus` is `ReplicaStatus.AwaitingEpoch` for any of `shards`. A replica reaches that status only after `findResumeWaitReason` has found no loss.

**Test,** for `RestartEpochTest`. Use one replica, two coordinator nodes and one node for rows and documents. Commit, and drain the metadata shard's leader. Run until `twofold.raft.transfers` has risen by 2, or by 1 if that node does not lead the coordinator shard. Call `stopAllNodes` and `startAllNodes`, and after 5 s expect the committed counts and a settled cluster.

That test fails without the fix. With it, the test, the seed, `RestartEpochTest` and `OutdatedDirectoryTest` pass. No other seed ran with it, nor a move of the metadata shard onto an older copy.

### Seed 920001699

Nodes 8 and 9 are added after a `cluster recover`, while the expelled nodes 5 and 6 still run. The new nodes lose contact, and their handshakes are refused with "epoch is 0/0 there but 2/4d01b1362e58b09e", so a move does not end in 30 s. The trigger is that of [seed 910000417](independent-check.md#release-080). The cause was not found.
