# Snapshots filled PostgreSQL's lock table

`connectors-6`, found by a tester of connectors.

**How it showed.** With 1,000 tables and 16 row shards, backups failed with "out of shared memory".

**Cause.** Each shard's snapshot locked every table, because a snapshot does not hide later changes of a definition.

**Fix.** A snapshot of over 16 tables holds one advisory lock, for which the rehearsal of a schema change waits. It reads each page in a savepoint, whose rollback frees the table's locks.
There it compares the table's OID, file and column names in the snapshot with the current ones.

**Tests.** `PostgresDatabaseTest`: `snapshotStaysWithinItsShareOfTheLockTable` and the two `snapshotOfManyTables` tests.

**Cost.** Four more statements for each page of such a snapshot. It fails if a table is rewritten before it is read, as by `VACUUM FULL`. [A later fix](snapshot-blocked-a-recorded-column-change.md) gives every snapshot the advisory lock.
