# An acceptance immediately after a repair in MongoDB is reset

**Name:** `recheck-mongodb-3`. **Status:** open. **Found by** a tester of the fixes for MongoDB.

**Symptom.** Another program's delete stops a collection. A script inserts the document again and sets `accepted: true` without a pause. Within a second `accepted` is false again,
the collection stays stopped, and `status` shows the command again. The tester saw it in 4 of 4 attempts, and in 0 of 3 with 3 s between the steps. 0.3.0 has it too.

**Cause.** The repair is itself a foreign write. `ForeignWriteDetector` reads it up to 1 s later, and `Findings.recordWrite` sets `accepted: false`, although the write precedes the acceptance in the oplog.

**Suggested fix.** Include updates of `changed/NAME` in the change stream, and keep an acceptance whose cluster time is later than the recorded write, at least if that write has the finding's `documentId`.
Still advance `time` and reset `pendingShards`.

**Test.** `DeferredWritesTest.acceptanceImmediatelyAfterTheRepairResumesTheCollection`, expected to fail.
