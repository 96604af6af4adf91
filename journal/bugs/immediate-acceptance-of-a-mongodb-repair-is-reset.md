# An acceptance immediately after a repair in MongoDB is reset

**Name:** `recheck-mongodb-3`. **Found by** a tester of the fixes for MongoDB.

**Symptom.** Another program's delete stops a collection. A script inserts the document again and sets `accepted: true` without a pause. Within a second `accepted` is false again,
the collection stays stopped, and `status` shows the command again. The tester saw it in 4 of 4 attempts, and in 0 of 3 with 3 s between the steps. 0.3.0 has it too.

**Cause.** The repair is itself a foreign write. `ForeignWriteDetector` reads it up to 1 s later, and `Findings.recordWrite` sets `accepted: false`, although the write precedes the acceptance in the oplog.

**Fix.** For a write to the finding's own document, `Findings.recordRepair` reads the finding in a snapshot at the write's cluster time. If it was not accepted then,
any acceptance has followed the write, and is kept. `time` and `pendingShards` are still renewed. A write to another document, or one whose snapshot has expired, needs a new acceptance.

**Tests.** `acceptanceImmediatelyAfterTheRepairResumesTheCollection` and `writeImmediatelyAfterTheAcceptanceStopsTheCollectionAgain` in `DeferredWritesTest`.
`acceptanceImmediatelyAfterTheRepairOfAnotherDocumentResumesTheCollection` is expected to fail.

**Cost.** Up to two more reads and one more update for each recorded write of another program.
