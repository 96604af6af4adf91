# The acceptance of all tables waited for one that it accepts later

**Name:** `tables9-2`, the remainder of `operator9-4`. **Found by** a tester of the fixes for PostgreSQL. No release has it.

**Symptom.** With two linked tables and a third one stopped, `table attach --all --managed` did not return, and the third stayed stopped.

**Cause.** Each table's acceptance checked its constraints at once. That needs a snapshot, which any stopped table prevents.

**Fix.** The command accepts all tables first, and then checks all constraints. If it refuses a table, the background check does.

**Test.** `ReattachedConstraintTest.linkedTablesAreAcceptedTogetherWithALaterStoppedOne`.

**Cost.** A violation is named after all tables are accepted, and only the first.

**Open.** The acceptance of one table with a constraint still gets UNKNOWN while an unrelated one is stopped. `acceptanceOfOneTableReturnsWhileAnUnrelatedOneIsStopped` is expected to fail. No fix was tried.
