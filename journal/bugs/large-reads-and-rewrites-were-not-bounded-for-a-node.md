# Large reads and rewrites were not bounded for a node

Found by a developer, from the cost noted for `stress-2` and by reading.

**Symptom.** With the other limits below in place, 200 clients that scanned pages of 8 MB from a snapshot still ended a node with 546 MiB.
With PostgreSQL, the pages of scans that had timed out waited for replication, and held 309 MiB when a node ended.

**Cause.** Document reads and rewrites were limited for each shard, and snapshot reads for each view. Nothing limited the pages that scans were filling, or the results
that storage workers had queued for a loop. A view sent up to 32 MiB before the asking node reserved it. That node ignored late answers, and each resend ran the read again.

**Fix.** `ByteWindow` limits such work for a node and makes it wait, so nothing that has voted is refused (R30). Each shard has a share, which ends with its leadership.
Document reads, rewrites, scans of either row store, and views use it. Storage workers pause while 16 MiB of results await their loops, and a batch of point reads ends after 1 MiB.
A view only measures large results until the asking node has reserved them, and a late answer counts. A queued row scan or snapshot read ends with its request.

**Tests.** `BodyRewriteTest.rewritesOfManyShardsShareOneWindow`, `ByteWindowTest`, `LargeReadTest`, `SmallHeapTest`, `ExternalRowsTest.pagesThatAwaitReplicationAreBounded`.

**Cost.** Snapshot results above 2 MiB from one shard, or 256 KiB from each of many, are read twice. A node runs four document reads of snapshots at a time, two for each view.
Shards that have lost their quorum can hold the rewrite window until they step down.
