# The delete of a document that a partial index omits ended `mongod`

Entry: `recheck4-db-1`. Found by a tester of the fixes for MongoDB. Fixed. Release 0.3.0 has it too.

**Symptom.** Under a partial wildcard index, a document of 1 MB with 7 GB of paths committed and flushed. The flush of its delete took `mongod` past 4 GiB, again after each restart.

**Cause.** A fix for [`recheck-mongodb-2`](excluded-field-counts-toward-the-wildcard-limit.md) exempted omitted documents from the index limits.
MongoDB 8.3 evidently generates a deleted document's keys whatever the filter says.

**Fix.** That fix is undone: the limits apply to every document.

**Test.** `DeferredWritesTest.documentThatAPartialIndexOmitsCountsTowardItsLimit`, which replaces a test that expected the unsafe exemption.

**Cost.** An omitted document above the limits is TOO_LARGE.
