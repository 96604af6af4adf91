# A refused import moved a sequence

`operator8-5`, found by a tester of the tools.

**Symptom.** An import ended with "Nothing was imported", but had moved the sequence of a table in use to its maximum.

**Cause.** It moved the sequences before the check for empty tables.

**Fix.** It moves them once it has locked the tables, before their first row.

**Test.** `AttachedImportTest.refusedImportMovesNoSequence`.
