# A MongoDB with slow commits hardly flushed

A lead from the work on an overloaded database.

**Symptom.** Once each commit took 1.2 s on an otherwise idle `mongod`, as after the loss of a near secondary, a node with 12 shards committed about 40 of 200 offered writes a second.

**Cause.** `FlushLimiter` took the shortest flush ever for the database's latency, so a later rise looked like an overload. It then ran one flush of 50 documents at a time.

**Fix.** A flush of at most 10 documents that runs alone measures the latency again. The limits on concurrency and on the batch size allow for it.

**Result.** With a proxy that delayed each `commitTransaction` to a real `mongod`, commits returned to 200 a second 10 s after the rise. That is one run of each version, on four cores of a busy machine.

**Test.** `DatabaseOverloadTest.slowCommitsOfAnIdleDatabaseDoNotSerializeTheFlushes`, which had 122 and 87 commits a second before.

**Cost.** A database so overloaded that 10 documents take over 500 ms gets somewhat longer flushes. A call of over 2 s still makes its shard unavailable.
