# The removal of a trial dropped the tables that it had attached

`transfer6-17`, found by a tester of the transfers.

**Symptom.** A user's table was attached to a running `bench`. The next `local start` on that database dropped it, and printed nothing.

**Cause.** The removal dropped every table that the trial managed.

**Fix.** It drops a table only if no attachment has left its comment on the guard, or if the table's own comment says that this cluster created it. It hands the others back as a detachment does, and prints both. Release 0.6.0 left the first comment too.

**Tests.** `AttachedOriginTest.removalOfATrialDropsOnlyTheTablesThatItHasCreated`. A test in `AttachTableTest` had asserted the drop, and now asserts that only the trial's guard is removed.

**Cost.** Each table that Twofold creates has a comment.
