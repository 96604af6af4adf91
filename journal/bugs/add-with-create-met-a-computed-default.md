# An add with create met a computed default

**Name:** `postgres6-13`. **Found by** a tester of PostgreSQL.

**Symptom.** On a column with `DEFAULT 0::numeric`, a `row.add` with `create` aborted for good, "because it is null".

**Cause.** The default counted as computed, and the add ran on its placeholder before any dry run.

**Fix.** An add with `create` to a computed default is INVALID, which names the cause and leaves its id open. Two ways to serve it were rejected. A first dry run without the delta could violate a check that the sum satisfies. Evaluating more defaults at the attachment changes the schema that nodes of two releases derive from one table, and they would stop it.

**Test.** `ComputedDefaultTest.addThatWouldCreateARowFromAComputedDefaultIsInvalid`.

**Cost.** Such an add is INVALID on an existing row too.
