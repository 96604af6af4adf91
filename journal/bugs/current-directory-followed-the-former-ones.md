# A current directory follows the shard that former ones resumed

**Name:** `repairs10-3`. **Found by** a tester of [the fix for former directories](former-directories-served-while-the-moved-nodes-were-stopped.md), which misses this case. Open.

**Symptom.** The former directories of two nodes started beside the lagging third during an outage of PostgreSQL, and were refused the lease. The operator restarted one of them in its current directory. Reads then returned an old value, and an unflushed commit was lost for good.

**Cause.** Only the lease is refused: the shard has already resumed in a higher term. The current directory follows that term, and has the lease by its own record.

**Why it is open.** Keeping the refusal for the life of a process would not help, since the restarted node never saw that majority and can lead. The former replicas would have to stop and store why, on the peers' last answers about their directories. An outdated answer would then stop a healthy shard for good, so that was not built. The refusal now says to stop all nodes first, after which the current directories serve the commit.

**Test.** `IsolatedCopyTest.currentDirectoryThatReturnsBesideAFormerOneServesNoStaleRead`, expected to fail.

**Closed** by [the history of starts](../start-history.md), which replaces the mechanism above.
