# An import that could not move a sequence did not report its lock

Entry: `stores8-5`. Found by a tester of the fixes for stores.

**Symptom.** The command printed only "permission denied for sequence", and the table then answered RETRY.

**Cause.** The fix of `operator8-5` moved that step behind the lock, but not into the block that reports the lock.

**Fix.** It runs inside that block.

**Tests.** `AttachedImportTest.importThatCannotMoveASequenceReportsItsLock`, whose role is no superuser.

**Cost.** None.
