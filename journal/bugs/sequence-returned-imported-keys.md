# A sequence returned imported keys

`transfer6-25`, found by a tester of the transfers.

**Symptom.** After an import into an attached table, `next-values` returned an imported key, and a put overwrote its row.

**Cause.** Only a detachment moved sequences.

**Fix.** The import's first pass notes the range of each numeric column of an attached table. Before it writes, the new call `AdvanceSequence` moves the column's sequence past that range, so clients that draw during the import are safe too. Reading the highest stored key in `next-values` was rejected: it misses unflushed rows, and reads the whole table for a column without an index.

**Tests.** `PostgresCommandsTest.importMovesTheSequencesPastItsValues`.

**Cost.** Such an import needs `SELECT` and `UPDATE` on the sequence, and a gateway of 0.7.0. An import that is refused or aborted leaves a gap in the sequence.
