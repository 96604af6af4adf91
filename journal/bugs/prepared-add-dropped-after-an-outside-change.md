# A committed add was dropped after an outside change and a change of leader

`known-8`, found by a review of the documentation and reproduced by a tester of PostgreSQL.

**How it showed.** An add of 25 was prepared, its leader died, and someone set the column to 90 in PostgreSQL, with a bound of 100. The transaction committed its document, but not the add.

**Cause.** A prepare logs only an add's deltas. The old leader had the row in memory, but a new one read it from PostgreSQL, and left out what no longer fitted.

**Fix.** `PinnedRows` logs a row with its first prepared add, rewrites it with each commit, and deletes it with the last. Recovery reads that record, so every leader writes the same value.
The record is never flushed, so an aborted add does not overwrite the accepted row. Prepares that an earlier release logged keep the old rule.

**Tests.** `ForeignChangesTest`: `newLeaderAppliesAPreparedAddWhateverValueWasAccepted` and `newLeaderAppliesAPreparedAddToTheRowOfLaterCommitsEvenIfItWasDeleted`.
The first, and `snapshotNeverDiffersFromAnAddThatWasPreparedAcrossAnAcceptedUpdate`, had demanded the dropped add.

**Cost.** With PostgreSQL, about one more logged row for each add; not measured. A new leader no longer needs the database to recover.

**Left.** An outside change still overwrites a commit that was flushed before it, since PostgreSQL has the only copy.
