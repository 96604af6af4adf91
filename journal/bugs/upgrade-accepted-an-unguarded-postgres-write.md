# The upgrade from 0.3.0 accepted an unguarded write

`recheck-databases-3`, found by a tester of the database fixes. No release has it.

**How it showed.** A database had been moved with `pg_dump`. Later someone bypassed a table's guard, and 0.3.0 stopped the table. After the upgrade, the committed value 10 read as 1000 without `table attach`.

**Cause.** The [fix for changes of ownership](writes-that-bypassed-the-postgres-guard.md) gave `creation_xid` a second part, without a migration. The old value then looked like a restore, after which every enabled guard is recorded as unchanged.

**Fix.** A stored value that equals the first part is completed, and the guard versions stay as they are.

**Test.** `ForeignChangesTest.migrationFromFormat2AfterAChangeOfOwnershipDoesNotAcceptAnUnguardedUpdate`.

**Cost.** One more statement for each schema change.
