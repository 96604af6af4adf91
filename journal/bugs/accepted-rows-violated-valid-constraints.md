# Accepted rows violated constraints that were listed as valid

**Name:** `transfer6-19`. **Found by** a tester of transfers.

**Symptom.** `table attach` accepted another program's duplicate and orphan, and exited with 0. Both constraints stayed listed without `pending`.

**Cause.** The acceptance rebuilt the indexes, but kept their phase.

**Fix.** From cluster version 7 it moves the constraints of the table or collection, and the foreign keys to it, to `REVALIDATING`. The command checks them and names a violation. Such a constraint stays pending and enforced; `VALIDATING` would have dropped it. A refusal before the acceptance is not possible, since a stopped table cannot be read or corrected.

**Test.** `ReattachedConstraintTest.acceptedDuplicateKeepsItsConstraintPendingUntilItIsCorrected`, `ConstraintRepairsTest`.

**Cost.** The command waits for the rebuild and one scan for each constraint. A violated one is scanned again every 10 minutes.
