# A restore into MongoDB gave attached documents a write time

A lead of a tester of MongoDB.

**Symptom.** A document without a write time counts from the start of its collection's expiry policy. After a restore into MongoDB it counted from the restore: too late under an existing policy, and too early under a later one. The built-in store was right.

**Cause.** The restore writes each document by an edit, and an edit without a time gets the present one.

**Fix.** Such an edit carries `WriteTimes.UNSTAMPED`, which the flush stores as no time.

**Test.** `DeferredWritesTest.restoreGivesNoWriteTimeToADocumentWithoutOne`.

**Cost.** None.
