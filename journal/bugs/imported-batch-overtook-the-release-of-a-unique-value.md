# An imported batch could overtake the one that freed its unique value

Entry: a lead on imports. Found by a tester's reading of the code, and then shown by its test.

**Symptom.** With `--replace`, a file that is valid in its order could stop with a duplicate in a unique index.

**Cause.** Sixteen batches run at once, and only equal keys ordered them.

**Fix.** Such a batch is repeated once, after all earlier ones have committed.

**Test.** `FileImportTest.batchThatOvertookAnotherIsRepeatedAfterADuplicateValue`.

**Cost.** A true duplicate is sent twice.
