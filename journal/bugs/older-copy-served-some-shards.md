# An older copy of a directory served some of its shards

**Names:** `recheck-lineage-1` and `recheck-lineage-2`. **Found by** the tester of [the first fix](only-replica-served-an-older-directory.md). Both need `replicas: 1`.

| Symptom | Cause | Fix | Test in `OutdatedDirectoryTest` |
|---|---|---|---|
| Shards that were idle since the copy committed on it. The current directory was then refused, and after a vouch 6 of 6 transactions lacked their row. | Each shard was compared with its own watermark only. | `OlderCopyDetector` lets no only replica end its probe until all shards of the directory reach theirs. | `idleShardOfAnOlderCopyWaitsForTheCurrentDirectory` |
| A copy from before `cluster add` served if it booted before the added node, and lacked 8 of 8 commits. | The probe awaited only the nodes that held a shard in the copy's own metadata. | Until its metadata is current, the node awaits every node that it knows, those of `cluster.yaml` included. | `onlyReplicaOnAnImageFromBeforeANodeWasAddedWaitsForThatNode` |
| That copy kept serving after the added node had started. | A watermark that arrived after the probe was never compared. | A leader compares it at each poll, and a higher one stops all replicas of the node. | `olderCopyWithItsOldFileStopsServingOnceTheAddedNodeReachesIt` |

**What remains.** A copy whose `cluster.yaml` is as old knows of no node to await, and serves until one reaches it.
No fix exists: it reads the same bytes and receives the same messages as a cluster of one node that crashed when the copy was made, and that cluster must serve.
`olderCopyWithItsOldFileServesNothingWhileTheAddedNodeIsStopped` was expected to fail. The copy is [detected later](election-hides-an-older-copy.md),
unless the original committed only in a term that the copy reuses, and the copy has passed its index there.

**Cost.** With `replicas: 1` and several nodes, a node's shards start together, after the slowest has opened its database. The rebooted node of the metadata shard
waits for all listed nodes, also those without a shard, or for a vouch.

**Later.** The tests above that no longer exist [were replaced or deleted](../cluster-recover.md#replaced-tests-and-scripts), and none is expected to fail.
