# `import --replace` refused a valid file

`imports7-5`, found by a tester of the fixes for values and imports. The fix of `transfer6-22` caused it.

**Symptom.** A file had two versions of a row in different batches. The table's update trigger rejected the second at every run.

**Cause.** Each batch's dry run is abandoned, so the next one sees the rows from before the import.

**Fix.** All lines of one key are checked in one transaction, in their order. A first pass finds the keys that may be repeated, with two bitmaps of their hashes. The lines of those keys are then read in partitions of 32 million characters. So a key that a file repeats without `--replace` also stops the import before its first write.

**What failed.** The first fix ended the dry runs at a rejected line whose key an earlier batch had. It missed a line that suits the old row but not the file's earlier version, so such a file was still imported in part. The second refused a valid file whose lines of one key exceeded a transaction, and held them all in memory.
Those lines now continue in another transaction. Under an update trigger they cannot: only a commit could give the trigger the row of the previous line. So they are then checked when they are written, as in 0.6.0.

**Tests.** `AttachedImportTest.replacementAcceptsALineThatDependsOnAnEarlierBatch`, `replacementWithAnInvalidLineOfARepeatedKeyWritesNothing`, `replacementChecksEveryLineOfAKeyThatSpansSeveralSteps`, `keyThatALaterBatchRepeatsWritesNothing`, `linesOfOneKeyMayExceedATransaction` and `linesOfOneKeyThatDependOnEachOtherMayExceedATransaction`.

**Cost.** For a table with dry runs: 8 bytes of memory for each line, and one more pass over the file, plus one for each partition. About 3% of the keys count as repeated although they are not.
