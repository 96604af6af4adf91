# The rerun of an interrupted import skipped a pending unique index

Entry: `operator7-9`. Found by a tester of the operator's tools.

**Symptom.** An edited export had a duplicate, and the command was interrupted while it added the index. The rerun exited with 0, and the cluster then dropped the index unreported.

**Cause.** `IndexImport` skipped each index whose name existed.

**Fix.** An import now adds its indexes before its publication, and a rerun repeats each addition and awaits its result.

**Tests.** The script passes. `ImportIndexesTest` covers that order, but no test interrupts an addition.

**Cost.** None.
