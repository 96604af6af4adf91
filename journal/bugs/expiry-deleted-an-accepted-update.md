# Expiry deleted a document soon after another program's update

`stores7-6`, found by a tester of the stores. It is the remainder of [`mongodb6-10`](expiry-deleted-an-accepted-replacement.md).

**Symptom.** Another program's `$set` was accepted, and the document was deleted 13 s after it, under a period of 40 s.

**Cause.** The update kept `_twofold`, and so the time of the last committed write.

**Fix.** The change stream names each written document, so `ForeignWriteDetector` raises their write times before it advances its position. No sweep reads beyond that position.
The update is a transaction that starts like a flush, so no node takes it for another program's, and it needs no version gate. Backups and exports get the new time with the document.

Counting every document from the acceptance was rejected: a collection that is accepted once in each period would never lose a document. A write that the oplog no longer shows cannot be dated.

**Test.** `DeferredWritesTest.onlyTheUpdatedDocumentCountsFromAnotherProgramsWrite`. It replaces a test that demanded the acceptance's time through the policy, which only the rejected design gives.

**Cost.** One transaction for each 500 documents that another program has written. Reads of the database wait for those, as they do for the stream.
