# A damaged and an empty replica let a shard serve half a transaction

`core6-12`, found by a tester of the core.

**Symptom.** With one checkpoint damaged, one disk replaced and the third replica behind, a read returned half of an acknowledged transaction, and the quarantined files were deleted.

**Cause.** The damaged replica did not tell the empty one where its log had ended. That one elected the lagging replica, whose new term passed every floor. An empty replica also skipped the survey of recorded positions.

**Fix.** An answer to a probe names the end of a lost log, and an empty or damaged prober takes it into its floor unless a majority has answered as recovered. An empty replica of an existing shard runs the survey too, which also works before the upgrade is finalized. Its answers now expire, since a replica may probe long after its node started.

**Tests.** `LastCopyTest.shardWithADamagedAndAnEmptyReplicaStops`, also while the other shards are down. `DiskRecoveryTest.emptyReplicaElectsNoPeerThatLacksTheLogOfADamagedOne` covers the probe's answer without the survey.

**Cost.** A new kind of probe answer, in cluster version 7. With two damaged replicas of three, a shard also stops if the lost entries were never committed.
