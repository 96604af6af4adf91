# An add with create met a computed default

**Name:** `postgres6-13`. **Found by** a tester of PostgreSQL. A tester of values found that the first fix refused too much (`values7-3`).

**Symptom.** On a column with `DEFAULT 0::numeric`, a `row.add` with `create` aborted for good, "because it is null".

**Cause.** The default counted as computed, and the add ran on its placeholder before any dry run.

**Fix.** If the row is absent, a first dry run computes the defaults, without the table's checks and triggers, which the default alone may violate. The usual one then checks the sum.

**What failed.** The first fix made such an add INVALID, also on an existing row, which 0.6.0 had served. Evaluating more defaults at the attachment changes the schema that nodes of two releases derive from one table, and they would stop it.

**Test.** `ComputedDefaultTest.addCreatesARowFromAComputedDefault`.

**Cost.** Creating such a row takes two dry runs. The constraint of a domain, and the expression of a generated column, must also accept the default alone.
