# An acceptance waited for a linked table that was stopped

`operator9-4`, found by a tester of the operator's tools. A regression from the fix of `transfer6-19`, in no release.

**Symptom.** After a move by `pg_dump`, `table attach --all --managed` accepted the first of two tables with a foreign key, and hung. So did `table attach` of either.

**Cause.** Each acceptance ends by checking its foreign keys, which reads the other table. Only a later step would have accepted that.

**Fix.** A foreign key whose other table is stopped stays pending. That table's acceptance checks it.

**Tests.** `ReattachedConstraintTest.linkedTablesThatAreBothStoppedAreAcceptedInTurn`.
