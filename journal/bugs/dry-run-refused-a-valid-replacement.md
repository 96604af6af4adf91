# `import --replace` refused a valid file

`imports7-5`, found by a tester of the fixes for values and imports. The fix of `transfer6-22` caused it.

**Symptom.** A file had two versions of a row in different batches. The table's update trigger rejected the second at every run.

**Cause.** Each batch's dry run is abandoned, so the next one sees the rows from before the import.

**Fix.** After a rejected replacement, the file is read once more. If an earlier batch has that key, the dry runs end, and the writes check the remaining lines. A set of all keys would need memory in proportion to the file.

**Tests.** `AttachedImportTest.replacementAcceptsALineThatDependsOnAnEarlierBatch` and `replacementWithAnInvalidLineOfAnUnrepeatedKeyWritesNothing`.

**Still open.** If `--replace` repeats a key in a later batch, a line that PostgreSQL rejects can stop the import after earlier batches are written, as on 0.6.0. `replacementWithAnInvalidLineOfARepeatedKeyWritesNothing` is expected to fail.
