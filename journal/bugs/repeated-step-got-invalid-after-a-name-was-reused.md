# A repeated step got INVALID after one of its names was reused

**Name:** `recheck-links-2`, the remainder of [`core2-3`](resend-of-committed-work-got-invalid.md). **Found by** a tester of the fixes.

**Symptom.** After a commit, a table, collection or column of a step was dropped and created again. A repeat of that step got INVALID without the outcome.

**Cause.** The step was bound to the new ids, so its digest differed, and each unmatched step counted as a step after the commit.

**Fix.** An unmatched step whose number has run gets ID_CONFLICT with the outcome. For an outcome of an earlier release, the number of its digests shows which numbers have run.

**Test.** `UncomparableResendTest.stepWhoseCollectionWasRecreatedReportsTheCommit`.

**Cost.** Different operations under a used step number cannot be told from such a repeat, so they also get ID_CONFLICT instead of INVALID. They do not run.
