# The default of a column that is held as text refused an export of 0.6.0

`operator9-1`, found by a tester of the operator's tools. No release had it.

**Symptom.** An export of 0.6.0 was refused by a table with the same DDL, if an enum, `jsonb` or array column had a literal default.

**Cause.** An attachment records such a default only from cluster version 7 on, and the import compared the defaults.

**Fix.** It ignores the defaults of the columns that the existing table holds as text. Each exported row has all its columns.

**Test.** `AttachedImportTest.exportWithoutTheDefaultOfATextHeldColumnIsImported`.

**Cost.** None.
