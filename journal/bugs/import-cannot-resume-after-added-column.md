# A stopped import could not resume after a column was added

`tools-12`, found by a tester of the operator's commands.

**Symptom.** The rerun failed with "already exists with a different definition", and its ids stayed UNKNOWN.

**Cause.** Each run created the tables again, which needs an equal schema.

**Fix.** An existing table is accepted if it has the export's keys and all of its columns.

**Test.** `ImportedOutcomeTest.stoppedImportResumesAfterAColumnIsAdded`.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
