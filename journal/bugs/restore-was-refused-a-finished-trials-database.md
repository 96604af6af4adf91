# `restore --dir` was refused the database of a finished trial

Entry: a lead without a script. Found by a tester of transfers, by reading.

**Symptom.** The restore said that MongoDB "belongs to another cluster", although the manual has the next new local cluster drop a trial's data.

**Cause.** Only `local start` and the trials removed earlier trials.

**Fix.** `restore --dir` does too, once the backup is open.

**Test.** `MongoRestrictionsTest.restoreOfALocalClusterRemovesAFinishedTrial`.

**Cost.** None.
