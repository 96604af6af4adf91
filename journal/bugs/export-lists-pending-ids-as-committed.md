# An export listed the ids of an unfinished import as COMMITTED

`export-1`, found by a tester of open leads.

**Symptom.** `ids.jsonl` said COMMITTED for ids whose documents the export lacked.

**Cause.** The status was derived from the outcome's error alone, without its pending flag.

**Fix.** The export says UNKNOWN, as the cluster does. An import keeps such ids pending, counts them on standard error, and says which export completes them.

**Test.** `ImportedOutcomeTest.committedIdIsUnknownUntilItsImportHasFinished`.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
