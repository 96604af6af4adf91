# A dropped row trigger went unnoticed

`recheck4-core-2`, found by a tester of the fixes.

**How it showed.** A table's owner dropped `twofold_guard_delete`, and [wrote through a temporary parent table](writes-that-bypassed-the-postgres-guard.md).
One transaction then read a row as 10 and as 1000, and `status` exited with 0.

**Cause.** The guard's version covered only `twofold_guard`.

**Fix.** It also has the transactions that last wrote the two row triggers, so any change of them refuses the table until `table attach`, which installs them again.
That part is empty for a table of 0.2.0 or 0.3.0, which therefore stays in use. The transaction that adds its row triggers adds them to the recorded version,
and keeps the version's other parts. They precede the slash, because only the part before it is compared after a change of ownership.

**Tests.** `ForeignChangesTest`: `updateThroughATemporaryParentIsDetected`, `changeOfOwnershipDoesNotAcceptAnUpdateThroughATemporaryParent` and `temporarilyDisabledRowTriggerIsDetected`.

**Cost.** One more lookup in `pg_trigger` for each table of a read; not measured. A table that an earlier build of 0.4.0 recorded needs `table attach`.

**Left.** A move with `pg_dump` accepts the triggers as they are. A row trigger that was dropped between the cluster's stop and the dump stays missing.
