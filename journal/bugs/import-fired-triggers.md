# An export's import fired triggers, and refused generated columns

Entry: `transfer6-23`. Found by a tester of imports and restores.

**Symptom.** A `BEFORE INSERT` trigger replaced each exported `created_at` by the time of the import. An export could not go into a table with a generated column at all.

**Cause.** A batch consisted of ordinary inserts, whose dry runs fire triggers and keep their results.

**Fix.** The node marks an export's rows (`InternalArgument.ExportedRow`). Their dry runs skip triggers, and still check types and constraints. A generated column's value is compared with the one that PostgreSQL computes, and a difference stops the import before its publication. A single file omits generated columns, as `COPY` does, or is told that their values are ignored.

**Tests.** `AttachedImportTest.exportKeepsItsValuesInATableWithATriggerAndAGeneratedColumn`, which replaces a test that was expected to fail, and `exportIsNotPublishedIfTheTableGeneratesOtherValues`.

**Cost.** The mark is a peer format of cluster version 7. Until finalization, an export is refused for a table with a generated column, a trigger or a check on its key.
