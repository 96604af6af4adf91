# A transaction saw the states before and after an accepted MongoDB write

`known-1`, noted by the developer of the MongoDB store and reproduced by a tester.

**Symptom.** Another program changed documents on two shards, and an operator accepted that at once. A transaction then committed with the old value from one shard's
cache and the new value from the other shard.

**Cause.** Each shard resumed as soon as it saw the acceptance, even if another had not yet seen the finding.

**Fix.** A finding lists `pendingShards`. A leader removes its shard once it has stopped the collection, has raised its fence since, and holds no intent in it. The last
condition matters because a prepared read is never confirmed again. Until the list is empty, an accepted collection applies and flushes decided transactions,
but confirms and prepares nothing. A barrier in the catalog, as for PostgreSQL, would have needed a new catalog format.

**Tests.** `acceptedWriteIsServedOnlyOnceEveryShardHasStoppedServingTheEarlierState` and `acceptedWriteIsServedOnlyOnceEarlierIntentsAreResolved` in `DeferredWritesTest`.

**Cost.** A stopped collection resumes only after every shard of its database has had a leader. A finding of an earlier release has no pending shards.
