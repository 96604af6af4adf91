# Timed-out reads of a large document stayed queued

Entry: `transactions-7`. Found by a tester of transactions.

**Symptom.** A batch of 3,000 reads of one 9 MB document was answered in 5 s, mostly with RETRY. Another large document of that shard was then unreadable for 128 s.

**Cause.** `RecordReader` reads large bodies one at a time, from a queue. The participant checked whether the attempt still ran only after its body was parsed.

**Fix.** The participant reads with `DocumentStore.getIfNeeded`, and the queue drops a read whose attempt has ended. A commit's read is never dropped.

**Test.** `BodyRewriteTest.queuedReadsEndWithTheirRequests`.

**Cost.** One check for each large read. [Another fix](database-reads-outlived-their-requests.md) covers external databases and a participant on a coordinator.
