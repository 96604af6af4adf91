# Replicas that were copied by snapshot forgot an unproven start

`repairs7-5`, found by a tester of the fixes of repairs.

**Symptom.** A shard resumed on old images, and two of its disks were then replaced. When the other nodes returned, only the third replica stopped, and reads showed half a transaction.

**Cause.** The fix of `history6-1` recorded a gap only in the replicas that appended the entry after it.

**Fix.** A leader sends its gaps before a snapshot and at each tick of it. A shard makes no split until a majority of every shard has answered, since its child would not stop.

**Rejected.** Letting a stopped replica stop its peers: one old directory would then stop the current ones that an operator has put back.

**Tests.** `LastCopyTest.replicasThatWereCopiedBySnapshotAlsoStopOnceAnotherShardReturns`.

**Cost.** A new Raft message, in cluster version 7.
