# A full shard accepted document writes with a condition

`reports6-13`, found by a tester who checked the reports of earlier bugs.

**Symptom.** Conditional puts used up the disk reserve, until deletions were refused too.

**Cause.** `DocumentParticipant.addsData` tested `isWrite()`, which is false for a `RuleWrite`.

**Fix.** A `RuleWrite` adds data unless its change is a delete.

**Tests.** `RuleWriteTest.onlyAConditionalDeleteAddsNoData`.

**Cost.** None.
