# A commit lost its results after an addition and a rename

Entry: `recheck-schemas-5`. Found by the tester who rechecked the fixes of schema changes. No release had it.

**Symptom.** A commit step waited for a lock while one column was added and one that it named was renamed. It got `results_omitted`, or INVALID if it only read.

**Cause.** The reply needed the newest catalog, under which the request no longer bound, so the gateway treated the call as a resend.

**Fix.** The gateway decodes it with the request's names and the added columns. If a column was also dropped, or a name reused, it still counts as a resend.

**Test.** `ColumnChangeIsolationTest.commitThatWaitsAcrossAnAdditionAndARenameKeepsItsResults`.
