# A file with one invalid enum or JSON value was imported in part

Entry: `transfer6-22`. Found by a tester of imports and restores.

**Symptom.** The import wrote 1,000 rows and then failed. The corrected file could not resume.

**Cause.** The first pass checked only native types. Dry runs first saw a row when its batch was written.

**Fix.** For a table with dry runs, `FileDryRun` first runs each unwritten batch as a step of a transaction that it abandons. That covers types, checks and triggers, and finds existing keys too.

**Tests.** `AttachedImportTest.fileWithOneInvalidValueWritesNothingAndItsCorrectionIsImportedOnce`.

**Cost.** Such a file has two dry runs for each row, and the first ones run one batch at a time. A default that draws from a sequence leaves gaps.
