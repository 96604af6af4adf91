# A view's slow connection delayed all flushes

The remainder of [`connectors4-3`](failed-cuts-stop-postgres-flushes.md), found by a tester of the connectors.

**Symptom.** While PostgreSQL took seconds to accept a connection, each snapshot request stopped the flushes for up to 5 s.

**Cause.** The database's snapshot must have no row that is newer than the view, so flushes paused until it was open.

**Fix.** After 1 s the view reads the rows that a batch overwrites, on a pooled connection, and lets that batch pass. They replace the snapshot's rows, like the dirty ones.

**Rejected.** Failing the view instead, which could starve a backup under load.

**Tests.** `ExternalRowStoreTest`: `viewThatWaitsForItsSnapshotDelaysNoFlushForSeconds`, `viewHasNoRowThatWasFlushedWhileItWaitedForItsSnapshot`. The simulator lowers that time.

**Cost.** Such a view holds those rows, up to half of its shard's share of the memory for unflushed rows and beside that pool. Past that, or if the read fails, flushes pause as before.
