# Successive idle adders delayed other adds

`recheck-tools-4`, found by a tester of the fixes. The [fix for starvation](overlapping-holders-starve-a-waiter.md) caused it.

**How it showed.** While a reader waited and an interactive adder went idle every 2 s, one-shot adds to the row took 4 s, against 0.02 s on 0.3.0.

**Cause.** Each stalled holder tripled the age at which any request could pass the next one, until that exceeded the lease.

**Fix.** Only a request that can idle in turn prolongs such a succession. `Execute` now says whether the client has asked to commit, and such a request passes an interactive holder
at the first threshold of 250 ms. Committing holders can be slow too, so they have a growing threshold of their own. Idle readers ahead of a writer had the same effect on reads, and have the same fix.

**Tests.** `IdleHolderTest`, and in `LockTableTest` `successiveIdleAddersDelayNoCommittingAdder` and `committingAndInteractiveHoldersTogetherDoNotStarveAWaiter`.

**Cost.** One byte in each `Execute`.

**What remains.** An `execute` step behind successive idle holders still waits. On arrival it cannot be told from the next
slow holder, so granting it would starve the waiter, unless slow holders were aborted, as [committing ones now are](slow-check-ins-delayed-other-adds.md). `LockTableTest.successiveIdleAddersDelayNoOtherAdder` is still expected to fail.
