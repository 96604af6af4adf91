# A dry run checked a key's later line as an insertion

`tools9-4`, found by a tester of the fixes.

**Symptom.** `import --replace` refused a valid file with 44 MB of lines of one key, since an insert trigger rejected line 85. Nothing was written. 0.6.0 imported it.

**Cause.** Lines that exceed a transaction [continue in another](dry-run-refused-a-valid-replacement.md). The row was absent there, so the next line ran as an insertion.

**Fix.** Each further transaction starts with the key's first line.

**Test.** `AttachedImportTest.onlyTheFirstLineOfAKeyThatExceedsATransactionIsAnInsertion`.

**Cost.** One more line is checked in each such transaction.
