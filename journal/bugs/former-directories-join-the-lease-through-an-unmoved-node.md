# Former directories join the lease through an unmoved node

`history7-3`, found by a tester who checked recorded histories. **Open.** It is the remainder of `repairs7-1`.

**Symptom.** Two of three nodes on PostgreSQL have moved to new directories and run, and the third stops. All three former directories then start, and reach only each other and the database. No node halts, and a read there commits with a document that lacks an acknowledged commit. They raise the fences, and the real cluster answered `RETRY` for the 25 s that the tester waited. It showed in 2 of 2 runs.

**Cause.** `NodeLease.pollStore` joins the generation as soon as any peer has a record, and overwrites this node's record although another holder renews it. Foreign renewals are counted only while no peer has a record.

**Fix.** None was tried, for lack of time. Proposed: if this node's record names another directory, observe it for `NodeLease.TIMEOUT` first, and halt if it is renewed. That would delay a moved node by 3 s.

**Test.** `NodeLeaseTest.formerDirectoryOfARunningNodeHaltsAlthoughItReachesAnUnmovedPeer`, expected to fail.
