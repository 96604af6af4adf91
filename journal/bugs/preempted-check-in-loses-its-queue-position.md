# A preempted check-in lost its position in its document's queue

Entry: `recheck2-locks-3`. Found by a tester of the fixes to locks. [Preemption](slow-check-ins-delayed-other-adds.md) caused it.

**Symptom.** Check-ins with a timeout of 5 s waited about 4 s for their documents while one client read their depot. 50 of 252 check-ins failed with a
retryable error. Without the reader, none of 271 failed.

**Cause.** A holder is preempted only after the stalled blocker has left, when it has waited for seconds. Its rerun went to the end of the
document's queue, with too little of its timeout left.

**Fix.** The rerun of a preempted one-shot or write group inherits its position in all queues. `Execute` carries the time already waited as a
duration, so no clock affects it. The estimate of the queue's length does not refuse such a request. Only finitely many requests are older than a
waiter, so none starves. A deadlock victim still goes to the end.

**Test.** `IdleHolderTest.checkInThatDelaysAReaderKeepsItsPositionInTheQueueOfItsDocument`.

**Cost.** One varint in each `Execute`.
