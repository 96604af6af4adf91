# Successive idle adders delayed other adds

`recheck-tools-4`, found by a tester of the fixes. The [fix for starvation](overlapping-holders-starve-a-waiter.md) caused it.

**How it showed.** While a reader waited and an interactive adder went idle every 2 s, one-shot adds to the row took 4 s, against 0.02 s on 0.3.0.

**Cause.** Each stalled holder tripled the age at which any request could pass the next one, until that exceeded the lease.

**Fix.** Only a request that can idle in turn prolongs such a succession. `Execute` now says whether the client has asked to commit, and such a request passes an interactive holder
at the first threshold of 250 ms. Committing holders can be slow too, so they have a growing threshold of their own. Idle readers ahead of a writer had the same effect on reads, and have the same fix.

An `execute` step cannot be told from the next idle holder on arrival, so granting it would starve the waiter. Instead, the interactive holders that have passed the waiter are
[preempted](slow-check-ins-delayed-other-adds.md) at the age of 750 ms, once such a step waits. The waiter is then served, and the step after it.

**Tests.** `IdleHolderTest`, and in `LockTableTest` `successiveIdleAddersDelayNoCommittingAdder` and `committingAndInteractiveHoldersTogetherDoNotStarveAWaiter`.

**Cost.** One byte in each `Execute`. A slow interactive transaction among fast ones can get RETRY with `LOCK_LOST` before its lease ends.

**What remains.** Holders are preempted only if most of the recent interactive holders that passed a waiter ended within 250 ms. Otherwise a step still waits until the
slow holders end. Preempting them regardless would abort ordinary transactions of an application in which all are slow, which
`IdleHolderTest.interactiveAddersThatAreAllSlowKeepTheirLocksAndStarveNoReader` forbids. `LockTableTest.successiveIdleAddersDelayNoOtherAdder` has only idle holders before its add, and is still expected to fail.

**No order of the queue avoids it.** Let every adder of a row hold its lock for 2 s, let a new one arrive before each ends, and let a reader wait. If each add is granted within 250 ms, the row always has a holder, and the reader starves,
which `LockTableTest.overlappingHoldersDoNotStarveAWaiter` forbids. Unless a holder is aborted, the reader is served only if some add waits until all holders have ended. A bound on the reader's wait would fail readers whose own timeouts allow it.

**Untried.** A reader could be served beside unprepared adds, whose prepares would then wait for it. That needs a lock with holders of two modes, and helps no exclusive waiter.
