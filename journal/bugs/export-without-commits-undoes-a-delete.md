# An export without commits undoes a later delete

Entry: `tools3-2`. Found by a tester of the operator's tools. Open, with no attempt at a fix.

**Symptom.** An export holds only data from files. A later one adds a commit that deletes a key. Importing the later and then the earlier one restores the key, while the commit stays COMMITTED.

**Cause, by reading.** `ImportRun.isReload` is false without commits, so `CommitCheck` does not run.

**Test.** `ImportLockTest.exportWithoutCommitsDoesNotUndoTheDeletesOfALaterOne` is expected to fail.
