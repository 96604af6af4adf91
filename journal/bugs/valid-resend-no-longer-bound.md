# A valid resend no longer bound after an upgrade or a restore

**Name:** `operator-10` and `transfer6-7`. **Found by** testers of upgrades and of transfers.

**Symptom.** The resend of a commit got ID_CONFLICT if release 0.2.0 had accepted its timestamp past the year 9999, or if it omitted a column whose default PostgreSQL had computed before a restore.

**Cause.** A request that does not bind was never compared with its id's outcome. Release 0.4.0 respelled such timestamps, but a later change removed that and inverted its test.

**Fix.** Such a one-shot request is bound again with those timestamps accepted and all value columns optional. It is sent only once the id has a final outcome, so it never runs. Imported outcomes are compared in the same way, and so is a request that a later feed would refuse as too large. A value that a `real` column rounded is [still open](resend-after-a-drop-or-rename-conflicted.md).

**Test.** `ExtendedYearResendTest.resendIsADuplicate`, restored; `ComputedDefaultTest.resentInsertIsADuplicateAfterARestore`.
