# An import missed a sequence with a range, and that of a `numeric` column

`tables7-2`, found by a tester of the fixes for tables.

**Symptom.** After the keys 1, 1000, 1001 and 2000 were imported under a sequence from 1000 to 1999, `next-values` returned 1000. The sequence of a `numeric` column did not move either.

**Cause.** The [first fix](sequence-returned-imported-keys.md) sent only the two extremes, which were outside that range, and skipped columns in text form.

**Fix.** `AdvanceSequence` returns the sequence's range. The import asks for it at a column's first value, and notes the extremes within it. It parses the text of a `numeric`.

**Tests.** `PostgresCommandsTest.importMovesTheSequencesPastItsValues`.
