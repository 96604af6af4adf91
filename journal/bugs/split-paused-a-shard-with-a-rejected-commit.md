# A split kept pausing a shard whose database rejected a commit

`values7-6`, found by a tester of expressions and unstorable values.

**Symptom.** With one document that MongoDB rejected, a split paused the other collections of its shard 46 times in 120 s, each time for longer. A row that PostgreSQL rejects had the same effect.

**Cause.** A seal needs every commit flushed, so each drain ran until its timeout.

**Fix.** `SplitDriver` starts no drain while its shard reports a problem of its database and a flush lag of 2 s. That counts as a failed drain, so the splits are dropped after ten attempts, with the database's problem as their reason. A detachment that waits for a rejected row names its cancellation, without which the row cannot be written.

**Tests.** `RejectedFlushTest`: `splitOfAShardWithARejectedRowPausesNoWriteAndNamesTheRow`, `detachmentThatARejectedRowDelaysNamesItsCancellation`.
