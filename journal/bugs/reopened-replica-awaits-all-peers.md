# After a quota error, a replica waits for all of its peers

Entry: `recheck2-core-5`. Found by a tester of the fixes to the core.

**Symptom.** Three nodes are in their first run, one is stopped, and RocksDB's writes on another get `EDQUOT` for about 2 s. The shard still has no
leader 25 to 40 s later (3 of 3 runs), and a restart of the process does not help. It waits for the stopped node or a vouch. After `ENOSPC` it
resumes.

**Cause.** `HostedReplica.onStoreFailed` starts a new `DiskRecovery` on the same `SharedGroupLog`. Its `provenIntact` is set when the process starts,
so it is false throughout the first run after a founding or reboot, even after `markRecovered`, and `isProbeWaived` fails. Why the wait survives a
restart was not traced.

**Fix.** A group that has recovered in this process counts as proven intact when its log is reopened, as it would after a restart of the process.

**Test.** `FullDiskTest.shardResumesAfterAQuotaErrorWhileOneFollowerIsStopped`.

**Cost.** None.
