# An import omitted a unique constraint if a plain index had its name

Entry: `transfer6-2`. Found by a tester of transfers.

**Symptom.** The import exited with 0, the index stayed plain, and a duplicate committed.

**Cause.** `IndexImport` skipped an index whose name existed.

**Fix.** Before it begins, the command applies every index to a copy of the catalog, so another definition, a 17th index or a foreign key with other types refuses it. It also names a foreign key that it omits because the parent is in neither the export nor the cluster.

**Tests.** `ImportIndexesTest.indexWithAnotherDefinitionRefusesTheImportBeforeItBegins`.

**Cost.** None.
