# Acknowledged adds to large rows build a backlog

Entry: `recheck9-rows-1`. Found by a tester of the memory charges for locked rows.

**Symptom.** 100 clients added to 200 rows of 1 MiB in the built-in store, with three replicas, heaps of 384 MiB and saturated cores. A minute after the load,
the row nodes still held 16 to 64 MB for them, and in one run a read got no lock for 30 s.
In two reruns, with and without a kill, the backlog drained in 16 and 23 s, and all sums were right. It was not compared with 0.3.0.

**Cause,** by reading. An add's prepare is small, but its commit logs the whole row, and waits for the window of large writes.
A row is charged once for all its adds, so `buffer_budget` does not limit how many wait.

**Fix.** `LargeAddQueue` admits the prepare of an attempt that adds to over 64 KiB of rows only while the admitted ones, prepared or awaiting the log, have under 16 MiB or are fewer than 8.
The others wait unacknowledged until their timeout, and leave the queue when they end. An add that stays undecided for 250 ms stops counting until its commit arrives, so an attempt in doubt, or two that wait for each other on two shards, block nothing for longer.

**Not chosen.** Reporting the shard as congested would queue its small writes behind those adds. Passing each prepare through the window of large writes leaves all commits behind all prepares.

**Tests.** `LargeRowBacklogTest.readAfterAddsToLargeRowsGetsItsLock`, `LargeCommitTest.addsWaitForEarlierCommitsButNotForUndecidedAdds`.

**Measured.** 100 HTTP clients added to 60 rows of 1 MB for 8 s, on nine nodes with 512 MiB and four busy cores, in one run each. With 0.6.0, 4,511 adds were acknowledged, and all rows were readable 12.7 s after the last.
Now 1,298 were, and 0.3 s after it. That is 218 and 156 applied adds a second.

**Cost.** One comparison for each prepare. A waiting add keeps its escrow locks, so during an overload a read of its row waits for it. While decisions take over 250 ms, a shard admits 16 MiB of such adds in that time.
