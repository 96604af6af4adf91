# A planned handover dropped the large results of a commit

Entry: `core4-3`. Found by a tester of histories.

**Symptom.** A transaction read 70 KB and wrote, and was sent once through a healthy node. If the leader of its coordinator shard got SIGTERM just then,
the reply was COMMITTED with `results_omitted`. Release 0.3.0 does the same.

**Cause.** A handover ended the leadership while logged commits awaited their quorum. The gateway resent them, and the successor answered from the stored outcome, which keeps 64 KiB.

**Fix.** Raft asks the state machine before it ends a leadership for a handover. While such a commit is unanswered, `HandoverDrain` refuses and delays further decisions.

**Tests.** `ForwardingTest.handoverKeepsTheLargeResultsOfLoggedCommits`, which failed first, and `HandoverDrainTest`.

**Cost.** Only a handover that meets such a commit waits: for one replicated write, or 500 ms if the leader's disk has stalled. If it is then abandoned, the shard decides no commit for 500 ms.

**Limits.** The results are still omitted after those 500 ms, after an election, and if their reply is lost. That is the documented limit of 64 KiB for a resend, and the reply says so.
Repeating them after an election needs up to 32 MiB in the coordinator's log for each such commit, which no replica could refuse. It was not built.
