# A repaired log entry emptied its node at the next start

`core6-8`, found by a tester of the core.

**Symptom.** A running node repaired a damaged entry, and the cluster was settled. At its next start it found the same bit and discarded the logs of all its shards, so one later disk failure lost commits.

**Cause.** The repair only appended a record that removed the group. The bad frame stayed until its segment was recycled. The repair also dropped applied entries that no checkpoint held, and remembered no position.

**Fix.** `SpaceManager` reclaims the damaged segment at once, ending it first if it is active, and the node warns until the file is gone. The replica writes a checkpoint and drops only the log before it, so it stays intact. Only for an entry that it has not applied does it discard its log, and it then remembers the end.

**Tests.** `LastCopyTest.logThatWasRepairedWithoutARestartSurvivesTheNextDiskFailure` and `damagedEntryCostsNoCommitOfItsReplica`. The simulator has the fault `DAMAGED_LOG_ENTRY`, after whose repair other disks may fail.

**Cost.** All shards of the node checkpoint, and a peer that needed the reclaimed entries gets a snapshot.
