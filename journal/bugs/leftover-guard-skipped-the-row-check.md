# `table attach` skipped the row check of a table with a leftover guard

`connectors3-1`, found by a tester of connectors.

**How it showed.** A table that was renamed before `table drop` kept its triggers. Its owner disabled them and inserted NaN. The attachment succeeded, and reads then got RETRY.

**Cause.** Any guard of the cluster counted as that of an interrupted attachment, which has already checked the rows.

**Fix.** The check stores a digest of the table's OID, its guard's version and its columns in the trigger's comment. Only an attachment that computes the same digest skips the check.

**Test.** `AttachTableTest.attachmentChecksTheRowsUnlessALeftoverGuardIsUnchanged`.

**Rejected.** Checking on every call: each resend would scan a large table again, under the lock that the first request needs to finish.

**Cost.** An attached table's guard has a comment. An attachment that an earlier release left unfinished scans its table again.
