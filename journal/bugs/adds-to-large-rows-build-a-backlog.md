# Acknowledged adds to large rows build a backlog

Entry: `recheck9-rows-1`. Found by a tester of the memory charges for locked rows. **Open:** no fix was tried. `LargeRowBacklogTest.readAfterAddsToLargeRowsGetsItsLock` shows it with a small window, and is expected to fail.

**Symptom.** 100 clients added to 200 rows of 1 MiB in the built-in store, with three replicas, heaps of 384 MiB and saturated cores. A minute after the load,
the row nodes still held 16 to 64 MB for them, and in one run a read got no lock for 30 s.
In two reruns, with and without a kill, the backlog drained in 16 and 23 s, and all sums were right. It was not compared with 0.3.0.

**Cause,** by reading. An add's prepare is small, but its commit logs the whole row, and waits for the window of large writes.
A row is charged once for all its adds, so `buffer_budget` does not limit how many wait.
