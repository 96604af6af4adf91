# An import left a lock that it did not report, or that no drop ended

`recheck-imports-3` and `recheck-imports-4`, found by a tester of [the import's lock](import-overwrote-concurrent-commits.md).

**Symptoms.** An import failed while a coordinator shard had no leader. It wrote nothing and named no lock, but its stores refused all writers.
After a SIGTERM before the stores were created, their drops were INVALID, and a new table of that name refused all writers.

**Cause.** A node commits the lock before it fences the shards, so a failed request may have applied. The command cancelled only a lock whose request had succeeded. `Catalog.apply` refused the drop of an absent store before it removed its lock.

**Fix.** `ImportLock.runCheck` cancels the states that it has requested. Unless the cluster has confirmed that no lock remains, the command reports it, also from a shutdown hook. The drop of an absent store removes its lock, and adds nothing to the change feed.

**Tests.** `ImportLockFailureTest`, `ImportLockTest.dropEndsTheLockOfAStoreThatTheImportHadNotCreated`.

**Cost.** With a coordinator shard down, the command waits for a second timeout before it fails.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
