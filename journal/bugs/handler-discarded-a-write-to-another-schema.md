# A handler discarded a write to another schema of the search path

`tables7-1`, found by a tester of the fixes for tables.

**Symptom.** With `search_path = public, logs`, a default or a trigger inserted into a table of `logs` under an exception handler. The transaction committed without that row.

**Cause.** A dry run had only the table's schema in its path. The statement failed in the parser, which leaves neither a lock nor a count.

**Fix.** The path continues with the role's schemas, so the write is found and aborts the transaction.

**Tests.** `UserCodeTest.writeToAnotherSchemaOfTheRolesSearchPathIsNotDiscarded`.

A write that fails for Twofold's role in PostgreSQL itself needed [other evidence](handler-hid-a-failed-write.md).
