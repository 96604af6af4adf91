# An accepted spelling escaped a restored column's index

`stores8-4`, found by a tester of the stores.

**Symptom.** Another program wrote `5` to a restored `numeric(20,2)`, which is `text` in PostgreSQL. After the acceptance a lookup missed the row, and a unique index admitted a duplicate.

**Cause.** Lookups rely on the text `5.00`, which only Twofold's writes ensured.

**Fix.** An acceptance reads each such column, and is refused for any other text.

**Test.** `TextHeldEqualityTest.acceptanceRefusesAnotherSpellingInARestoredColumn`.
