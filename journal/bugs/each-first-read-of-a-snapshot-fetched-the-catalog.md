# Each concurrent first read of a snapshot fetched the catalog

Entries: `recheck8-core-3` and `recheck9-resend-2`. Found by two testers of other fixes, whose scripts both pass now.

**Symptom.** With 4 MiB of schemas, 30 of 32 concurrent first reads of an intact snapshot got SNAPSHOT_LOST.

**Cause.** Until one fetch had ended, `SnapshotService` fetched and decoded the whole catalog for each read.

**Fix.** A read that finds a fetch of its version under way renews its own lease, which detects a lost view, and then waits for that fetch until its own deadline.
If the fetch fails or takes over 1 s, one waiting read starts another.

**Test.** `SnapshotTest.concurrentFirstReadsShareOneCatalogFetch`.

**Cost.** Such a read takes one more round trip, and waits up to 1 s behind a fetch from another snapshot's lost view.
