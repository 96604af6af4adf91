# One locked table stops all tables at the upgrade from 0.2.0

Entry: `recheck-formats-1`. Found by a tester of the fixes.

**Symptom.** With a `VACUUM` of one table at the first start, other tables are UNAVAILABLE too. The upgrade from 0.2.0 to 0.3.0 does the same.

**Cause.** `ClusterTables.recordGuardVersions` installed the guards of all tables in one transaction. By reading, a restored dump or a change of owner took the same path.

**Fix.** Since `1e0dbde0`, only the locked table is pending until its lock ends.

**Test.** `migrationFromFormat1DelaysOnlyALockedTable`.
