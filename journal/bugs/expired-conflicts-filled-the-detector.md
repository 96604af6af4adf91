# Expired conflicts kept filling the deadlock detector's limit

Entry: `core7-1`. Found by a tester of [that limit](deadlock-detector-accepted-unbounded-reports.md), which caused it. No release has it.

**Symptom.** A shard's leader changed while it had reported 100,000 waiters and holders. Long after they had ended, a cycle on another busy shard ended by LOCK_TIMEOUT.

**Cause.** The detector ignored an expired participant's conflicts, but kept counting them. A new leader without conflicts sends no report that would replace them.

**Fix.** A report that does not fit first removes the conflicts of expired participants. One that was only late restores them with its next complete report.

**Test.** `ReportedConflictsTest.expiredBacklogFreesTheLimit`.

**Cost.** None below the limit.

**Later.** [Probes](../deadlock-probes.md) replaced the detector, and its tests were deleted with it. `DeadlockProbeTest.cyclesAreBrokenWhileACoordinatorShardHasNoLeader` passes.
