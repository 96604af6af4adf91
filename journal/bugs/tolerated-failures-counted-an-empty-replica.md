# `twofold_tolerated_failures` counted an empty replica

`user6-2`, found by a tester who followed the manual.

**Symptom.** The metric was 1 while a replaced disk was still copying. Stopping another node then stopped all writes.

**Cause.** It counted the replicas on reachable nodes.

**Fix.** It omits each replica that reports a stall, or that its leader reports as behind.

**Tests.** `MembershipRepairTest.replicaThatIsStillCopiedToleratesNoFailure`.

**Cost.** None.
