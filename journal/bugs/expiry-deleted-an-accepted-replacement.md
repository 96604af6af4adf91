# Expiry deleted a fresh document once its replacement was accepted

`mongodb6-10`, found by a tester of MongoDB.

**Symptom.** A document that another program had replaced was deleted 7 s after its write, under a period of 50 s.

**Cause.** The replacement removed the write time, and such a document counts from the policy's start.

**Fix.** The acceptance raises that start, and every shard has it before the collection resumes. A sweep takes no candidates from a collection with a foreign write.

**Tests.** `AcceptancesTest.documentWithoutAWriteTimeCountsFromTheAcceptance`, `DeferredWritesTest.replacedDocumentHasNoExpiredStampBeforeItsAcceptance`.

**Cost.** Attached documents without a write time start their period again too. Each page of a sweep makes one more read.
