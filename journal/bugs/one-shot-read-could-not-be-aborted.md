# `transaction abort` could not abort a one-shot read

`user-2`, found by a tester who followed the documentation as a user.

**How it showed.** The command said that the attempt no longer ran, while that kept its locks.

**Cause.** The coordinator passed a rollback only to interactive transactions.

**Fix.** A rollback aborts a one-shot transaction that has no id. A gateway resends a slow read, and each copy takes locks, so the rollback aborts every running copy with the same call id.

**Test.** `PreemptionTest.rollbackAbortsAOneShotReadAndTheCopiesThatItsGatewayResent`.

**Cost.** Such a rollback visited every running attempt of its coordinator shard, until [copies came to wait for the original](resends-behind-a-running-copy.md).
