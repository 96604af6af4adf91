# Former directories joined the lease after a rolling move

`repairs7-1`, found by a tester of the fixes of repairs.

**Symptom.** After all nodes had moved one at a time, their former directories got the lease at once, served stale data, and halted the running cluster.

**Cause.** The generation's record names the process that started it, for good, and admitted that process and its peers. So did the record of a removed node.

**Fix.** That record admits a process without the lease only while the generation has no node's record. Holders set the generation in a former member's record to 0.

**Tests.** `NodeLeaseTest.directoryThatStartedTheGenerationIsKeptOutOnceItsNodeHasMoved` and `imageOfARemovedNodeIsKeptOut`.

**Cost.** An expelled node that still runs loses the lease.
