# A column change queued behind another program's long query

Entry: row 3.25 of [the documented limits of 0.6.0](../documented-limits.md). Found by reading, as the remainder of [`core3-4`](refused-column-change-stalled-all-tables.md).

**Symptom.** While another program's transaction read a table, each try of `table add-column` kept a request for that table's lock queued for 1.5 s. The test observes the request. Its effect, stalled reads of all tables, was measured only for `core3-4`.

**Cause.** The dry run avoided the queue only for Twofold's own snapshots.

**Fix.** `TableLockHolders` first polls `pg_locks` until the table's present users have ended, for up to 1.5 s. The dry run requests the lock only then.

**Not chosen.** `NOWAIT` or a short lock timeout would refuse the change whenever flushes overlap without a gap.

**Test.** `SnapshotSchemaChangeTest.changeThatAnotherProgramsTransactionRefusesQueuesForNoLock`, which failed first.

**Cost.** One more query, and 50 ms on a busy table. The request can still queue behind a `VACUUM`, a query of one partition, or one that starts during the wait.
