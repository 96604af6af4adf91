# A shard without a quorum filled its node's log

**Name:** `core-4`. **Found by** a tester of the core.

**Symptom.** After a restart, the log grew to 1,113 MiB, and 100 of 100 transactions on other shards got OVERLOADED.

**Cause.** A replica that cannot checkpoint copies its entries to the end of the log. That took one atomic frame, and was skipped above 128 MiB.

**Fix.** Entries are copied in chunks of 16 MiB, as records that have no effect until the last chunk's frame adopts them. A crash or a
truncation discards the copies. A long copy starts only if the disk has room for it. The same run now keeps the log at about 400 to 500 MiB, and commits every transaction.

**Tests.** `LogRelocationTest` and `LogCrashTest.recoversFromRelocationsOfSeveralChunks`.

**Cost.** The log has format version 4, which adds two kinds of record. Older logs are read as they are.
