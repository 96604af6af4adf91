# A restored cluster founded empty shards

`tools-11`, found by a tester of the operator's tools.

- **Symptom.** `checkpoints/` was empty on the three row nodes at the first start after a restore. The cluster was healthy, and had the documents and outcomes but no row.
- **Cause.** A shard could start empty until its creation was recorded, also in a restored cluster.
- **Fix.** In a restored lineage only a replica with a checkpoint may found its shard (`Topology.mayFound`). A majority without one reports the shard as lost. A minority copies it.
- **Tests.** `RestoreTest.shardWithoutItsRestoredCheckpointsIsLost` and `oneReplicaWithoutItsRestoredCheckpointCopiesTheShard`. The restore of `OperatorMistakeTest` wrote only the lineage, which is this bug's trigger, so it now writes checkpoints too.
- **Cost.** With one restored replica of three, the shard waits for the operator.
