# A coordinator shard on old images aborted half of a commit, and the rest was served

`core8-2`, found by a tester of the core.

**Symptom.** The rows had applied a commit, and the document was still prepared, when the coordinator shard rebooted on older images while the row nodes were down. It presumed an abort. When the row nodes returned it stopped, but a second coordinator shard served the new row with the old document for good.

**Cause.** The shard presumed an abort before any shard that could have applied the commit had answered it. And only shards with term gaps learned of a coordinator shard's loss.

**Fix.** A prepare record or intent stores the attempt's other voters, and an inquiry names them. A coordinator shard that resumed without proof presumes no abort until a majority of each has answered. A voter that has applied the commit has recorded its position, so the shard stops instead, and its current disks can still complete the commit. A node whose coordinator replica stops for a loss also tells every member. Each stores that, and refuses all transactions until the shard serves again.

**What failed.** The notice alone came too late: another coordinator shard read the half for a few heartbeats, or throughout a partition. Awaiting every shard would keep keys locked for as long as any unrelated shard is down.

**Tests.** In `LateAnswerTest`: `otherCoordinatorShardServesNoHalfTransactionRightAfterAPartition`, `coordinatorShardOnOldImagesAbortsNoInheritedPrepareOfAnAppliedCommit`, `currentDisksCompleteTheCommitThatOldImagesLeftPrepared`, `powerLossLocksOnlyTheKeysOfAttemptsThatWroteToAStoppedShard`, `otherCoordinatorShardServesNothingOnceOneHasLostACommit` and `clusterServesAgainOnceACoordinatorShardHasItsCurrentDisks`.

**Cost.** Such a loss stops the whole cluster. A prepare with two other voters is 5 bytes longer, in cluster version 7. After a reboot of all of a coordinator shard's nodes, an attempt that was in doubt keeps its locks while most nodes of one of its voters are down. That cannot be avoided, since the coordinator's log and the prepare are the same as after a lost commit. An attempt from before the finalization [is not protected](resumed-coordinator-awaited-unrelated-shards.md).
