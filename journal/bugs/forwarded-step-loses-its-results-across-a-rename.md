# A forwarded step that waited across a rename lost its results

Entry: `recheck2-locks-1`. Found by a tester of the fixes to locks.

**Symptom.** A step was sent once, through a node that did not lead its coordinator shard. It waited for a lock, a column that it named was renamed, and
the wait lasted past the gateway's next resend. With an id, `commit` got COMMITTED with `results_omitted`, and `execute` got RETRY. Without an id,
both got INVALID although they ran. No data was lost. Release 0.3.0 has the bug too.

**Cause.** `Forwarder` resends after 500 ms without a reply. The coordinator answered the copy with `STALE_CATALOG` before it looked for the
original. The gateway then dropped the original's reply, and could not bind the request again. Without an id, it did not ask whether the step had started.

**Fix.** A step's transaction checks its catalog version, after any running call has ended. A repeat of the last step under the catalog that it ran with
gets that step's reply, whose column names the transaction has already recorded. A client's own repeat that no longer fits the schemas
ends the attempt with RETRY, now also without an id.

**Tests.** In `ColumnChangeIsolationTest`: `forwardedStepThatIsResentAfterARenameKeepsItsResults`, `forwardedStepWhoseReplyIsLostBeforeARenameKeepsItsResults`,
`forwardedStepThatTimesOutAfterARenameGetsItsRefusal` and `stepWithoutAnIdThatIsRepeatedAfterARenameEndsItsTransaction`.

**Cost.** Without an id too, a step that does not fit the schemas gets UNKNOWN instead of INVALID while its coordinator shard has no leader.
