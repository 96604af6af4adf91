# An empty CSV field ignored a computed default

Entry: `transfer6-21`. Found by a tester of imports and restores.

**Symptom.** An empty field of `token text NOT NULL DEFAULT gen_random_uuid()::text` became the empty string.

**Cause.** `FieldParser.getEmptyFieldValue` knew only constant defaults.

**Fix.** The operation omits such a column, and its dry run computes the value.

**Tests.** `AttachedImportTest.emptyFieldTakesTheComputedDefault`.

**Cost.** The catalog does not tell a computed default from a column that an insert trigger may set. In such a table, an empty field of a `NOT NULL` string column is now refused unless the trigger sets it; `""` still gives the empty string.
