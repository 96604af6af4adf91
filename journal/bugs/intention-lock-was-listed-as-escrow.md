# An intention lock was listed as escrow

A lead without an entry, confirmed by a developer.

**Symptom.** The dashboard and `inspect` showed a writer that waited for a scan with the mode "escrow", whatever it wrote.

**Cause.** `LockMode.INTENTION` is an alias of `ESCROW`, and the report used the constant's name.

**Fix.** `LockReports` reports `INTENTION` for that mode on a table, partition or range.

**Test.** `DashboardDataTest.intentionLockIsNotListedAsEscrow`.

**Cost.** The string `mode` of an inspection has a fourth value.
