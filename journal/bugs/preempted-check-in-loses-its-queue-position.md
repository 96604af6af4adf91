# A preempted check-in loses its position in its document's queue

Entry: `recheck2-locks-3`. Found by a tester of the fixes to locks. Open, with no attempt at a fix.

**Symptom.** Check-ins with a timeout of 5 s wait about 4 s for their documents while one client reads their depot. 50 of 252 check-ins failed with a
retryable error, and 12 of 30 reads timed out. Without the reader, none of 271 failed. Before [preemption](slow-check-ins-delayed-other-adds.md), none
of 259 check-ins failed, but 18 of 22 reads did.

**Cause.** `WaitQueue.listHoldsToPreempt` selects holders only after the stalled blocker has left, when they have waited for seconds.
`Attempt.executeIfLeadersAreKnown` gives the rerun a new `stepStartTimeMs`, so it goes to the end of the document's queue with too little of its
timeout left.

**Suggested fix (untested).** Keep the first `stepStartTimeMs` of a preempted one-shot transaction on the shards other than the preempting one;
`MAX_CLOCK_SKEW_MS` must not clamp it. Or ignore a `Preempt` once the step has used over half of its timeout.

**Test.** `IdleHolderTest.checkInThatDelaysAReaderKeepsItsPositionInTheQueueOfItsDocument` is expected to fail.
