# An acceptance immediately after a repair in MongoDB is reset

**Name:** `recheck-mongodb-3`. **Found by** a tester of the fixes for MongoDB.

**Symptom.** Another program's delete stops a collection. A script inserts the document again and sets `accepted: true` without a pause. Within a second `accepted` is false again,
the collection stays stopped, and `status` shows the command again. The tester saw it in 4 of 4 attempts, and in 0 of 3 with 3 s between the steps. 0.3.0 has it too.

**Cause.** The repair is itself a foreign write. `ForeignWriteDetector` reads it up to 1 s later, and `Findings.recordWrite` sets `accepted: false`, although the write precedes the acceptance in the oplog.

**Fix.** A finding lists, in `idHashes`, the last 1,000 documents that other programs have written since the previous acceptance. An acceptance covers any content of those anyway.
For inserts, and for writes to those documents, `Findings.recordRepair` reads the finding in a snapshot at the last write's cluster time. If it was not accepted then,
any acceptance has followed the writes, and is kept. `time` and `pendingShards` are still renewed. So putting back deleted documents, reverting changed ones and deleting inserted ones needs one acceptance.

**Tests.** In `DeferredWritesTest`: `acceptanceImmediatelyAfterTheRepairResumesTheCollection`, its variants for another document and for several, `acceptanceCoversAnOverwriteOfDocumentsOnlyIfTheyCausedTheCurrentStop`, `writeImmediatelyAfterTheAcceptanceStopsTheCollectionAgain` and `acceptanceDoesNotCoverAnUnreportedDeleteOfAnotherDocument`.

**Cost.** Up to two more reads and two more updates for each recorded write of another program. A finding grows by up to 26 KB; one without `idHashes` remains valid.

**Second fix.** An acceptance also covers every earlier update and replacement. Those need `bypassDocumentValidation`, as an insert does, so they are an operator's. `acceptanceImmediatelyAfterAnUpdateOfAnotherDocumentResumesTheCollection` is no longer expected to fail.

**Left.** A delete of a document that no foreign write had touched or that is not among those 1,000, or a write whose snapshot has expired, needs a new acceptance. Any program can delete, the change stream does not tell a repair from further damage, and keeping the acceptance would hide a loss that `status` has never named.
This is no bug: the collection stays stopped, its unflushed commits stay in the log, and a second acceptance resumes it.
