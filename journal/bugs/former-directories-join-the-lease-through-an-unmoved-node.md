# Former directories join the lease through an unmoved node

`history7-3`, found by a tester who checked recorded histories. It is the remainder of `repairs7-1`.

**Symptom.** Two of three nodes on PostgreSQL have moved to new directories and run, and the third stops. All three former directories then start, and reach only each other and the database. No node halts, and a read there commits with a document that lacks an acknowledged commit. They raise the fences, and the real cluster answered `RETRY` for the 25 s that the tester waited. It showed in 2 of 2 runs.

**Cause.** `NodeLease.pollStore` joined the generation as soon as any peer had a record, and overwrote this node's record although another holder renewed it. Foreign renewals were counted only while no peer had a record.

**Fix.** A process whose node's record names another directory observes it for the lease's timeout before it replaces it, and halts if it is renewed. Meanwhile none of its replicas ends a probe without a recovered majority. Without that second part, the former directories elected the unmoved node, which has the lease by its own record. The same holds for a node that is dead or drained.

**Tests.** `NodeLeaseTest.formerDirectoryOfARunningNodeHaltsAlthoughItReachesAnUnmovedPeer` and `IsolatedCopyTest.formerDirectoriesElectNoNodeThatARollingMoveHasLeftBehind`.

**Cost.** A node that has moved, or has a new disk, uses the database 3 s later, or 15 s after a failed call. After a reboot of all nodes, a database that does not answer delays the shards until 2 s after the start.

The case in which every moved node is stopped has [its own fix](former-directories-served-while-the-moved-nodes-were-stopped.md).
