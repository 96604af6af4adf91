# A scoped token learned another table's name and keys

Entry: `clients6-12`. Found by a tester of the clients.

**Symptom.** Writes of a column with a foreign key committed exactly for the keys of a table outside the scope. The status and the catalog named that table.

**Cause.** The scope covered only the stores that an operation names.

**Fix.** `ForeignKeyCheck` refuses a write that sets a reference to such a table, or deletes a row that it could reference. It runs under the catalog of the binding, so a resend still gets its outcome. The status, the catalog and the feed omit the name.

**Tests.** `TokenIsolationTest.foreignKeyShowsNothingOfATableOutsideTheScope` and `statusNamesNoStoreOutsideTheScope`.

**Cost.** A token that makes such writes needs both tables in its scope.
