# Each view built its own table layouts

Entry: `recheck8-core-1`. Found by a tester of the fixes for large schemas.

**Symptom.** Scans of 60 tables of 1,000 columns in three snapshots exhausted the heap of a row node with 16 shards and 384 MiB.

**Cause.** Each view's `TableLayouts` built and kept a layout of 140 KB for each table that it read.

**Fix.** All `TableLayouts` of a process share the layouts of equal tables through a `WeakCache`.

**Test.** `TableLayoutsTest.cachesShareOnlyTheLayoutsOfUnchangedTables`.

**Cost.** A cache's first use of a table hashes its schema under a process-wide lock. A view that has been read still keeps one small index entry for each table, outside `snapshot_memory`.
