# Check-ins that awaited a document delayed other adds

`recheck-locks-2`, found by a tester of the fixes. It remained after the [fix for idle adders](successive-idle-adders-delayed-other-adds.md).

**How it showed.** A reader waited for a depot, and every 2 s a check-in added to it and waited for a locked document. All other adds stopped for 4 s, and the reader waited 14.6 s.

**Cause.** Each such check-in tripled the age at which adds could pass the next. Only keeping all adds out ended the succession.

**Fix.** Once slow committing holders that have passed a waiter keep compatible requests waiting, the participant sends their coordinators `Preempt`. An attempt whose step is still
running aborts. A one-shot transaction or a write group runs again, behind the waiter. The slowest add took 0.04 s, and the reader 10.6 s.

**Test.** `IdleHolderTest.successiveAddersThatAwaitADocumentDelayNoAddAndStarveNoReader`.

**Cost.** A preempted one-shot repeats its work within its timeout, and at first [lost its position in other queues](preempted-check-in-loses-its-queue-position.md). A preempted `commit` step gets RETRY with `LOCK_LOST`.
A holder that is already decided, or whose `Preempt` is lost, keeps its lock, and the growing threshold applies to it.
