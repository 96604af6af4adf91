# A VACUUM of one table during the upgrade stopped every table

`recheck-databases-1`, found by a tester of the database fixes. No release has it.

**How it showed.** While a `VACUUM` of one table ran, `local start` did not return after the upgrade from 0.3.0, and writes to other tables got `RETRY`.

**Cause.** The migration that [adds the row triggers](writes-that-bypassed-the-postgres-guard.md) needed a lock on every table in one transaction, and no call was served before it.

**Fix.** Format version 2 is served. Each table gets its triggers in a savepoint, failures are retried after a second, and version 3 is recorded once none fails.

**Test.** `ForeignChangesTest.migrationFromFormat2ServesALockedTableAndAddsItsRowTriggersLater`.

**Cost.** Each attempt can delay flushes by its lock timeout of 100 ms for each locked table. Until a table has its triggers, a parent or a subscription is detected while it exists, but not prevented.
