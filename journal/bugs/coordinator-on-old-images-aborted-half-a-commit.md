# A coordinator shard on old images aborted half of a commit, and the rest was served

`core8-2`, found by a tester of the core.

**Symptom.** The rows had applied a commit, and the document was still prepared, when the coordinator shard rebooted on older images while the row nodes were down. It presumed an abort. When the row nodes returned it stopped, but a second coordinator shard served the new row with the old document for good.

**Cause.** Only shards with term gaps learned of a coordinator shard's loss. Those that had restarted with their witnesses had none.

**Fix.** A node whose coordinator replica stops for a loss tells every member. Each stores that, and refuses all transactions until the shard serves again.

**Rejected.** Presuming no abort until every shard has answered would keep keys locked after an ordinary power loss, for as long as any unrelated shard is down. The metadata could not carry the refusal alone, since its shard may be down or as old.

**Tests.** `LateAnswerTest.otherCoordinatorShardServesNothingOnceOneHasLostACommit` and `clusterServesAgainOnceACoordinatorShardHasItsCurrentDisks`.

**Cost.** Such a loss stops the whole cluster. The aborted half stays lost.

**What remains.** Another coordinator shard can read the half until the old replicas have heard from the row nodes: for a few heartbeats after those return, or for as long as a partition separates only these two groups. `otherCoordinatorShardServesNoHalfTransactionRightAfterAPartition` is expected to fail. If a prepare named the attempt's other shards, the abort could await only those.
