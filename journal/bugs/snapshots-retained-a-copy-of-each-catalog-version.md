# Snapshots retained a whole copy of each catalog version

Entry: `recheck8-core-4`. Found by a tester of the fixes for large schemas.

**Symptom.** With 100 tables of 1,000 columns, a node of 384 MiB exhausted its heap after about 40 rounds of opening a snapshot and creating a collection.

**Cause.** A view retains its catalog, and a node decoded each version into new tables and columns.

**Fix.** `SchemaProtos` interns decoded tables in a `WeakCache`, so versions share their unchanged tables.

**Test.** `SchemaProtosTest.decodedCatalogsShareOnlyUnchangedTables`.

**Cost.** Decoding a catalog also hashes and compares each table. Each retained version still has its own maps of names, outside `snapshot_memory`.
