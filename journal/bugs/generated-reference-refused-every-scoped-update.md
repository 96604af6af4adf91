# A generated foreign key refused every update of a scoped token

Entry: `clients8-13`. Found by a tester of the clients.

**Symptom.** A token without the referenced table could add to no column of the table.

**Cause.** A generated column counted as written by every update.

**Fix.** It counts only if the update gets a dry run, which alone can change it.

**Tests.** `ScopeTest.generatedReferenceRefusesOnlyAWriteThatMayChangeIt`.

**Cost.** None. An update that gets a dry run for another reason is still refused, since the catalog does not record a generated column's inputs.
