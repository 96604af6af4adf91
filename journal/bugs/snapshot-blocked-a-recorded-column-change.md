# A snapshot that opened during a column change stopped its PostgreSQL table

`core3-2`, found by a tester of the core.

**How it showed.** A column was added while a snapshot opened. Both succeeded, and all requests for the table got RETRY until the snapshot closed.

**Cause.** Only the rehearsal excluded snapshots, and its rollback freed the locks. A snapshot that opened before the change was recorded blocked the DDL.

**Fix.** In `ViewExclusion`, the rehearsal takes an advisory lock that lasts until the change ends, and a view does not open while that is held. A cut waits for its views to open in PostgreSQL, and is repeated if a change refused one.
So either the change gets RETRY, or the snapshot follows it. The lock ends with its session, or after 5 s, so that a paused node blocks no snapshots. The DDL of a change that lost it terminates the views that lock its table.

**Tests.** `SnapshotSchemaChangeTest`: `snapshotThatIsRequestedAfterTheDryRunBlocksNoWriteAndIsNotLost`, `recordedChangeEndsASnapshotThatOpenedAfterItsLockWasLost`.

**Rejected.** Always terminating the views, or locking tables only during reads: both lose snapshots without any fault.

**Cost.** Opening a snapshot waits for PostgreSQL, with two more statements for each row shard, one of which reads `pg_locks`. It gets RETRY if table changes run without a gap for over 1 s. A node keeps one connection while its changes run.
