# A cluster served stale reads after its archive had diverged

`transfer6-11`, found by a tester of transfers.

**Symptom.** A node rebooted on an image that lacked 20 archived commits. The archive was `diverged`, but the cluster was healthy and answered with the old value.

**Cause.** Nothing that serves requests read the archive's state.

**Fix.** A divergence makes the cluster refuse transactions, snapshots and the feed until `archive stop` or a start at another location. A copy can make an original's archive diverge too, so a
cluster keeps serving if a replica of its metadata shard has the incarnation that was recorded with its last point (B10).

That left the requests between the start and the first cut, without a limit while any shard was down. Now a latest point that the metadata shard has not recorded stops the cluster at once, until the logs refute it.
A starting node delays its coordinator shards, snapshots and the feed until it has that verdict (B11).

The wait was at first 5 s, so old disks served while a store was merely slow. Now the leader waits until the store answers or fails, and a node waits for as long as that leader answers. A file system's call has no timeout, so 60 s of silence count as a failure.
Refusing until an operator acts was rejected: a power loss would then need a person whenever the store is down too.

**Impossible.** Take an image at a power loss, and let the store be unreachable at the next start. In one run that start follows the image at once. In another the cluster ran in between, archived commits, and was put back on the image.
The nodes have the same bytes and get the same answers in both, so they act alike. In the first they must serve, since a reboot needs no operator and a failed store stops no commit. So they serve in the second too, for as long as the store fails.
`ArchiveTest.clusterOnOldDisksServesNoStaleReadWhileTheStoreIsUnreachable` shows that, and is expected to fail. A store that hangs is the same case after any finite wait.

**Tests.** `ArchiveTest.rebootedClusterWithADivergedArchiveServesNothingUntilTheLossIsAccepted`, `clusterThatWasNotRebootedServesAfterItsArchiveHasDiverged`, `clusterOnOldDisksAnswersNoRequestBeforeItHasReadTheStore`, `rebootedClusterThatHasAllEntriesOfAnUnrecordedPointServes`, `rebootedClusterServesWhileTheStoreIsUnreachable`, `clusterOnOldDisksServesNoStaleReadWhileTheStoreIsSlow`, `rebootedClusterServesOnceAHungStoreHasTimedOutOrItsArchiveIsStopped`, `restartWithoutARebootDoesNotWaitForAHungStore`.

**Cost.** It needs cluster version 7. With a running archive, a rebooted cluster serves later by one search for the latest point, or by 60 s if the store hangs. While the metadata shard has no leader, a restarted node starts each coordinator shard 5 s later. A copy that writes to the archive while every metadata replica of the original reboots stops the original, until an operator accepts that.
