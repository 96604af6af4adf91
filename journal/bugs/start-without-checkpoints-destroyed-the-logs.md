# One start without `checkpoints/` destroyed the logs

`core6-6`, found by a tester of the core.

**Symptom.** All nodes started once before the volume of `checkpoints/` was mounted. With the volume back, no shard had a leader again, and everything since the last checkpoints was gone.

**Cause.** `ReplicaState.restore` durably reset a log that did not continue its checkpoint, before any peer had answered.

**Fix.** The log only hides its entries, in memory. They are discarded, and the loss is recorded, when a leader sends the first entry or has a snapshot installed. The base of the hidden log was committed, so it always counts toward the floor.

**Rejected.** Refusing to start: an unmounted volume looks like a replaced one, which must repair itself.

**Tests.** `LastCopyTest.startWithoutTheCheckpointVolumeLosesNoCommit`, with one and three replicas. The simulator has the fault `UNMOUNTED_CHECKPOINTS`.

**Cost.** The hidden entries keep their space until the replica is repaired. A salvage still discards them. Logs that 0.6.0 has reset are gone.
