# A forwarded step that waits across a rename loses its results

Entry: `recheck2-locks-1`. Found by a tester of the fixes to locks. Open, with no attempt at a fix.

**Symptom.** A step is sent once, through a node that does not lead its coordinator shard. It waits for a lock, a column that it names is renamed, and
the wait lasts past the gateway's next resend. With an id, `commit` gets COMMITTED with `results_omitted`, and `execute` gets RETRY. Without an id,
both get INVALID although they run. No data is lost. Release 0.3.0 has the bug too.

**Cause.** `Forwarder` resends after 500 ms without a reply. `Coordinator.handleUndecided` answers the copy with `STALE_CATALOG` before it would be
deferred behind the original. The gateway then drops the original's reply and cannot bind the request again. Also, `Coordinator.checkId` tests
`running`, which is null without an id, instead of the attempt's owner.

**Suggested fix (untested).** Defer a `Step` whose attempt has an active call before the `admits` check, and give a copy with the same `callId` the
original's reply. In `checkId`, use `owner` for `isCommitting` and `hasStartedStep`.

**Test.** `ColumnChangeIsolationTest.forwardedCommitThatIsResentAfterARenameKeepsItsResults` is expected to fail. It covers only `commit` with an id.
