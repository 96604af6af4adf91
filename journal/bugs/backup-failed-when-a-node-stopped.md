# A backup failed when a node stopped

Entry 27 of [the earlier issues](../earlier-issues.md), and row 4.4 of [the limits](../documented-limits.md).

**Symptom.** The stop or restart of any node that held a view ended `backup` with an error, although every shard still served.

**Cause.** Only one replica of each shard holds a snapshot's view, and the command repeated a backup only for a pending change of a table.

**Fix.** `BackupAttempts` takes a new snapshot, up to three times, if a view has ended or stays unreachable. A cluster that gives no snapshot is not asked again.

**Tests.** `BackupAttemptsTest`.

**Cost.** Each attempt copies all shards again, since a backup is one moment.

**What remains.** A client's snapshot is still lost, and `SnapshotTest.survivesTheStopOfOneNode` is expected to fail. A view is a state of the leader's memory and open files, and for an external store a transaction of that node's database session. A follower has neither, so a second holder needs a logged cut and views that the followers open at its entry. That was not tried.
