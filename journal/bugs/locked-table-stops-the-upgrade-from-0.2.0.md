# One locked table stops all tables at the upgrade from 0.2.0

Entry: `recheck-formats-1`. Found by a tester of the fixes. **Open, and without a test.**

**Symptom.** With a `VACUUM` of one table at the first start, other tables are UNAVAILABLE too. The upgrade from 0.2.0 to 0.3.0 does the same.

**Cause.** `ClusterTables.recordGuardVersions` installs the guards of all tables in one transaction. By reading, a restored dump or a change of owner takes the same path.

**Left to try.** One savepoint with a lock timeout for each table, as the migration from 0.3.0 has.
