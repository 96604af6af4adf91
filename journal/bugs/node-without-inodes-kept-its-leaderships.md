# A node without free inodes kept its leaderships

`core6-13`, found by a tester of the core.

**Symptom.** Writes got OVERLOADED, although two replicas were healthy.

**Cause.** The log overwrites its files, so only checkpoints failed, and only the free bytes made a node full.

**Fix.** A node is also full while a checkpoint waits for space.

**Tests.** `FullDiskTest.leaderThatCannotWriteCheckpointsIsFullAndHandsOver`.

**Cost.** None.
