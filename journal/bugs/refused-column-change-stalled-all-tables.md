# A column change that a snapshot refused stalled all PostgreSQL tables

`core3-4`, found by a tester of the core.

**How it showed.** With a snapshot open, `table add-column` cut the inserts into another table from 232 to 50 a second, and 24 of them timed out.

**Cause.** The rehearsal queued for the table's lock for 1.5 s. Reads of that table queued behind it, and a shard sends one batch of reads at a time for all tables.

**Fix.** Every view holds an advisory lock, which the rehearsal tries before it locks a table. It polls for up to 1.5 s outside any transaction, and its error names the snapshot or backup.
In one run of the same case, the other table went from 214 to 186 inserts a second, and none failed or took over 0.5 s.

**Test.** `SnapshotSchemaChangeTest.changeThatASnapshotRefusesQueuesForNoLock`.

**Rejected.** Queueing for the advisory lock: a change that is retried during a backup would keep new snapshots from opening.

**Cost.** A change gets RETRY for as long as snapshots overlap without a gap.

[A later fix](column-change-queued-behind-a-long-query.md) covers another program's long query.
