# An export listed the ids of an unfinished import as COMMITTED

`export-1`, found by a tester of open leads.

**Symptom.** `ids.jsonl` said COMMITTED for ids whose documents the export lacked.

**Cause.** The status was derived from the outcome's error alone, without its pending flag.

**Fix.** The export says UNKNOWN, as the cluster does. An import keeps such ids pending, counts them on standard error, and says which export completes them.

**Test.** `ImportedOutcomeTest.committedIdIsUnknownUntilItsImportHasFinished`.
