# Old images that started first served half a transaction

`history6-1`, found by a tester of client histories.

**Symptom.** All row nodes rebooted on old images, 20 s before the other nodes. A read then returned the document of an acknowledged transaction without its row.

**Cause.** Only the nodes that were reachable during the probe were asked for their recorded positions. One election then passed all of those, since positions compare by term first.

**Fix.** A shard that resumes while members are silent skips terms, and its replicas store the gap. Each member is compared with it at first contact, before the leader serves that member. See [outdated replicas](../../docs/internals/old-disks.md#restart-epochs).

**Rejected.** Awaiting all members would stop transactions that need no unreachable shard. Comparing with the position at the end of the probe stops healthy shards, since a surviving leader may commit past it. A term from the clock does not fit the 19 bits that commit numbers have for it.

**Tests.** `LastCopyTest.oldImagesThatStartFirstStopOnceAnotherShardReturns`, with the other nodes stopped or cut off, `oldImagesStopBeforeTheUpgradeIsFinalized` and `intactShardsThatStartFirstServeEachNodeThatReturnsLater`.

**The version gate.** The fix first waited for cluster version 7, which left images from before the finalization unprotected. Only its message needed that: release 0.6.0 halts on an unknown kind, but ignores bytes after the hard state, a Raft message or a survey's answer. So the gaps now follow an append or a snapshot's chunk, and have no gate. A replica that runs 0.6.0 stores none, and discards those that it finds. On real processes, a cluster with gaps ran beside 0.6.0, was rolled back node by node and upgraded again.

**Cost.** After such a start a shard ignores a returning member until its answer, which takes about two heartbeats. A member that the leader cannot reach [may pass its record](old-images-were-read-beside-a-shard-that-they-had-not-heard.md) to one that has answered. A lost position is also missed if the shard draws the same term again and passes its index.
