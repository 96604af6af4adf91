# The acceptance of all tables waited for one that it accepts later

**Name:** `tables9-2`, the remainder of `operator9-4`. **Found by** a tester of the fixes for PostgreSQL. No release has it.

**Symptom.** With two linked tables and a third one stopped, `table attach --all --managed` did not return, and the third stayed stopped.

**Cause.** Each table's acceptance checked its constraints at once. That needs a snapshot, which any stopped table prevents.

**Fix.** The command accepts all tables first, and then checks all constraints. It does so [if it refuses a table](refusal-hid-a-violated-constraint.md) too.

**Test.** `ReattachedConstraintTest.linkedTablesAreAcceptedTogetherWithALaterStoppedOne`.

**Cost.** A violation is named after all tables are accepted, and only the first.

**One table.** Its acceptance got UNKNOWN for the same reason while an unrelated table was stopped. If the check fails and another table is stopped, the command now succeeds. Its constraints stay pending and enforced, and the background check settles them once no table is stopped, or logs their violation. The test is `acceptanceOfOneTableReturnsWhileAnUnrelatedOneIsStopped`.
