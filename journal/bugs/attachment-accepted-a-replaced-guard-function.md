# `table attach` recorded a replaced guard function as intact

`recheck8-db-2`. **Found by** a tester.

**Symptom.** An operator replaced `twofold_internal.reject_other_transactions` with a function that rejects nothing. The table stopped, and `table attach` resumed it.
A later foreign `DELETE` passed unnoticed, and one transaction got the row from `row.get` but not from `row.scan`.

**Cause.** `TableGuard.install` replaced only the triggers, and the foreign function's version was then recorded.

**Fix.** `TableGuard.install` first restores the function if its body differs. The other tables stay stopped until each is attached.

**Test.** `ForeignChangesTest.attachmentRestoresAReplacedGuardFunction`.

**Cost.** One more catalog query for each installation of a guard.

**Left.** If the replacement also rejects flushes while a row is unflushed, the tester saw `table attach` get RETRY until the trigger was dropped.
`ForeignChangesTest.attachmentRestoresAGuardFunctionThatRejectsFlushes` showed this, and passes since [a later fix](../managed-services.md).
By reading, a function that is replaced while the cluster is stopped is not detected if the database is then moved with `pg_dump`.
