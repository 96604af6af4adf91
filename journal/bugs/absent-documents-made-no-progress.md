# Transactions on absent documents made no progress

Found by the simulator, when the restore checks' transfers still named three absent documents.

**Symptom.** 3 of 900 seeds timed out, and 2 of 400 once that workload was put back (110 and 395). Each had `document_participant_placement=coordinator` and a lowered `absent_version_count`.

**Cause.** A store remembers 48,000 deletions, and then raises the version of all absent keys. The removal of an aborted intent counts as one. A transfer read its absent journal, waited for a document that all of them deleted,
and failed its compare-and-set on the journal. Its abort raised the version for the next one. At the real limit, any 48,000 deletions on a shard failed every insertion that was in progress there.

**Fix.** If a document was absent and still is, its intent is written on the new version. The intent keeps it absent until the decision, and all other reads are confirmed after the last vote, so the transaction is serializable there.

The first form of this fix repeated without a limit, and a simulated run spun on a dropped MongoDB collection, whose every read shows a new version. It now tries four times.

**Tests.** `AbsentDocumentsTest.deletionsOfOtherDocumentsFailNoInsertion`, `prepareOfAnInsertionEndsAfterItsCollectionIsDropped`. The restore checks' transfers name three absent documents again.

**Later.** A transaction that only reads an absent document got [another fix](deletions-failed-a-read-of-an-absent-document.md). Accepting "absent again" is unsound without an intent: the document may have existed in between, at the only time at which the other reads held.

**Cost.** One more compare-and-set in that case.
