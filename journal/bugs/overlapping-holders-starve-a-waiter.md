# Overlapping holders, or later adds, starved a waiter

Entries: `history-1`, `history-2`. Found by the tester who checked recorded histories.

**Symptom.** With a reader of 400 ms starting every 100 ms, a writer of that key got LOCK_TIMEOUT after 15 s. So did a withdrawal that depended on pending adds, while
over a thousand later adds committed.

**Cause.** A request may pass a waiter that a stalled holder blocks anyway. A holder that had itself passed counted as stalled after a fixed 250 ms, so longer holders
admitted each other for ever. An add that waited for a condition was no waiter at all for that rule.

**Fix.** Each holder that passes a waiter and then stalls triples the threshold of the next (`StallDetector`). The oldest condition waiter conflicts with new adds.

**What failed.** The first fix made the threshold twice the time that the waiter had waited. A tester of the fixes showed that one idle adder, granted 4 s into a reader's wait, then blocked
all other adds until their timeout (`recheck-core-2`; `LockTableTest.idleAdderThatJoinedDuringALongWaitDelaysNoOtherAdder`).

**Options not taken.** If a late holder never admitted others, one idle or in-doubt adder would stop a depot. Retrying the add with an exclusive lock would limit a nearly empty depot to about 100 transactions a second.

**Tests.** `LockTableTest.overlappingHoldersDoNotStarveAWaiter` and `laterAddsDoNotStarveAnAddThatDependsOnPendingAdds`.

**Cost.** While an add waits for pending adds, new adds to its row wait for up to `lock_stall_timeout`, or longer behind a slow add that has passed it.
The growing threshold also [let successive idle adders delay other adds](successive-idle-adders-delayed-other-adds.md).
