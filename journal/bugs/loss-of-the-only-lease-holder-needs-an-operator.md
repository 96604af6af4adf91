# The loss of a lease's only holder needs an operator

Found by the simulator: seed 800004823 at `4da71e18`. It is open, and was not run on real processes. It is a cost of [the fix for copies](copy-took-the-database-of-a-stopped-cluster.md).

**Symptom.** After a reboot of all nodes, node 0 began a new generation of the lease, and stopped before a peer had joined it. Its log was damaged, and it was expelled. The row shard then answered RETRY for good: "node 1 reaches no holder of the cluster's lease". Nothing was lost, and the error names `accept-move`.

**Cause.** A takeover needs a record of the latest generation from the node's own directory or a peer's. The survivors' records are of the generation before.

**Why it is open.** No fix was built. Ignoring a generation whose holders are all expelled would let old directories, which can expel any node, take the database from a cluster that has moved to that node.

**Test.** `NodeLeaseTest.survivorAcquiresAfterTheOnlyHolderOfAGenerationIsExpelled` is expected to fail.
