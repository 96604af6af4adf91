# The deadlock detector accepted any number of conflicts

Part of entry 16 of [the earlier issues](../earlier-issues.md), confirmed by a developer who read the code.

**Symptom.** On 96 machines the heap of the detector's node grew from 0.1 to 1.7 GB. That run was not repeated. Fed directly with two-transaction cycles from 100 shards,
the detector's graph kept all of them:

| Conflicts | Heap | CPU time of one search, which is one loop callback |
|--:|--:|--:|
| 100,000 | 46 MiB | 73 ms |
| 1,000,000 | 447 MiB | 909 ms |

**Cause.** A loop's inbox bounds the unread reports, but the graph grew with the waits of the whole cluster.

**Fix.** `ReportedConflicts` takes 100,000 waiters and holders from any shards, and then only from shards with fewer than an equal share of that number. So it keeps at most 200,000.

**Tests.** In `ReportedConflictsTest`: `backlogIsBoundedAndHidesNoCycleOfAnotherParticipant` and `removalsAndCompleteReportsFreeTheLimit`. Both fail without the check.

**Cost.** An ignored conflict is unknown until its shard's next complete report, so a cycle through it can end with LOCK_TIMEOUT.

**What remains.** Nothing shows that the graph caused the collapse on 96 machines, where one loop also decodes all reports. While coordinator shard 0 has no leader, no cycle is broken:
`DetectorOutageTest.cycleIsBrokenWhileTheDetectorsShardHasNoLeader` was expected to fail.

**Later.** [Probes](../deadlock-probes.md) replaced the detector, and its tests were deleted with it. `DeadlockProbeTest.cyclesAreBrokenWhileACoordinatorShardHasNoLeader` passes.
