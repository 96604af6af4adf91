# Reads of external databases outlived their requests

`postgres-8`, found by a tester of PostgreSQL, and the remainder of [`transactions-7`](timed-out-document-reads-stay-queued.md).

**How it showed.** A scan with `limit: 10` of a table with 4,000,000 rows in one partition never finished, and scans of other tables timed out behind it.

**Cause.** Each shard read keys until it had filled its own page, so a shard without rows read them all. Nothing told a worker that its request had ended, so each resend added a pass.
The same held for queued reads of rows and of MongoDB documents, for snapshot reads, and for the reads that a participant on a coordinator sends to a document shard. There each resend was queued as well.

**Fix.** A page of keys that ends in another shard's partition continues after that partition. Queued reads are dropped once their attempt has ended.
`ReadCancellation` tells a running scan, which checks it between statements; a snapshot read ends at its timeout and leaves the snapshot usable.
A participant on a coordinator sends `CancelGet`, and the shard ignores the resend of a get that is still pending.

**Tests.** `PostgresDatabaseTest`: `scanSkipsALargePartitionOfAnotherShard`, `cancelledScanReadsNoFurtherPage`. `PostgresClusterTest.readsAndScansEndWithTheirRequests`.
`DocumentStoreContract.queuedReadsOfALargeBodyEndWithTheirRequests`, for each store. `DeferredWritesTest.viewOutlastsAScanWhoseRequestHasEnded`.

**Cost.** A timer for each scan, and a new peer message. A statement that has started runs to its end. A MongoDB shard parses at most four large bodies for reads at a time.
