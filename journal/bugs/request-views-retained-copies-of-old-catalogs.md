# Request views retained whole copies of old catalogs

Entry: `recheck8-core-5`. Found by a tester of the fixes for large schemas.

**Symptom.** With 4 MiB of schemas, a client alternated between creating a collection and sending another kind of operation. A coordinator node gained 20 MiB in each round, and exhausted its 384 MiB.

**Cause.** `NameView` keeps the last catalog for each kind of operation in each thread, and each decoded version had its own tables.

**Fix.** [Versions share their unchanged tables](snapshots-retained-a-copy-of-each-catalog-version.md). In the same case that node ends with 18 catalogs in 43 MiB of live heap.

**Test.** `SchemaProtosTest.decodedCatalogsShareOnlyUnchangedTables`.

**Cost.** None beyond that of the shared fix.
