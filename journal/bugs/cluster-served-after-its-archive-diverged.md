# A cluster served stale reads after its archive had diverged

`transfer6-11`, found by a tester of transfers.

**Symptom.** A node rebooted on an image that lacked 20 archived commits. The archive was `diverged`, but the cluster was healthy and answered with the old value.

**Cause.** Nothing that serves requests read the archive's state.

**Fix.** A divergence makes the cluster refuse transactions, snapshots and the feed until `archive stop` or a start at another location. A copy can make an original's archive diverge too, so a
cluster keeps serving if a replica of its metadata shard has the incarnation that was recorded with its last point (B10).

Requests between the start and the first read of the store are still served. `ArchiveTest.clusterOnOldDisksServesNoStaleReadWhileTheStoreIsUnreachable` shows that, and is expected to fail. Waiting would make an unreachable store stop every rebooted cluster.

**Tests.** `ArchiveTest.rebootedClusterWithADivergedArchiveServesNothingUntilTheLossIsAccepted`, `clusterThatWasNotRebootedServesAfterItsArchiveHasDiverged`.

**Cost.** It needs cluster version 7. A copy that writes to the archive while every metadata replica of the original reboots stops the original, until an operator accepts that.
