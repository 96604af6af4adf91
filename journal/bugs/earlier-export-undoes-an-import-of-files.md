# An earlier export undoes an import of files

Entry: `tools3-3`. Found by a tester of the operator's tools. Open, with no attempt at a fix.

**Symptom.** With `--replace`, an export overwrites a later one that differs only by the import of a file.

**Cause, by reading.** Exports omit the ids of an import's batches, and the comparison of commits has replaced that of backup times.

**Test.** `ImportLockTest.earlierExportDoesNotUndoAFileImportOfALaterOne` is expected to fail.
