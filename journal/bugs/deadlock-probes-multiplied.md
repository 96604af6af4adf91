# Deadlock probes multiplied without a bound

Found by the simulator: seed 810001723 at `8cf21139`. It was not seen on real processes. The probes' code is that of 0.6.0.

**Symptom.** The simulated clock nearly stopped, and probes filled a heap of 10 GiB. The seed had lowered `deadlock_probe_visits` from 4,096 to 16.

**Cause.** `DeadlockProber` passes a probe on once for each lock queue, and remembers that many visits. Once they are evicted sooner than a probe returns, it follows every path of the wait-for graph, and its copies evict further visits.

**Fix.** `ProbeVisits` keeps two tables. Paths of up to two members evict the oldest visit, since such a probe has few copies. A longer path is dropped while its table is full of visits from the last 250 ms, and its queue probes again later. So a shard passes at most 16,384 long probes a second, and cycles of up to three transactions are found as before.

**Rejected.** Dropping every probe while one table is full, which would delay the common short cycles under contention. A budget in each probe, which needs a new format and halves at every fan-out.

**Test.** `DeadlockProbeTest.probesDoNotMultiplyOnceTheirVisitsAreEvicted` counted 69,272 messages in 100 ms without the fix, and allows 3,000. At `ebec4f86`, seeds 810001723 and 810009918 exhaust a heap of 400 MiB, and pass in it with only this fix. Their runs diverge at the first dropped probe, so the test is the stronger evidence.
