# Deadlock probes multiplied without a bound

Found by the simulator: seed 810001723 at `8cf21139`. It is open, and was not seen on real processes. The probes' code is that of 0.6.0.

**Symptom.** The simulated clock nearly stopped, and probes filled a heap of 10 GiB. The seed had lowered `deadlock_probe_visits` from 4,096 to 16.

**Cause, by reading.** `DeadlockProber` passes a probe on once for each lock queue, and remembers that many visits. Once they are evicted sooner than a probe returns, it follows every path of the wait-for graph, and its copies evict further visits.
A run of the seed with the real limit passed, but it took another course before the failure, so it confirms nothing.

**To try.** Drop a probe while the visits are full of recent ones, since a lock's timeout ends a missed deadlock.

**Test.** None has been written. The seed shows it, in minutes.
