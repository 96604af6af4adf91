# Claims of one unique value in a collection deadlocked on each retry

A lead of a tester of transactions, shown on real processes and in the simulator.

**Symptom.** 128 concurrent puts of one unique value had one winner, but took 2.6 to 5.1 s on shared cores, against 0.8 to 1.7 s in a table. In the simulator 32 claims needed about 400 retries.

**Cause.** A document shard's report of probes had no ordering lock (R167), so the losers met in the same deadlock again.

**Fix.** From cluster version 7 it reports one, and a new command takes it. The 32 claims need under 64 retries.

**Test.** `UniqueDocumentIndexTest.oneOfManyConcurrentClaimsCommits`.

**Cost.** A retried claim takes one more round trip, as in a table.
