# The archive could use a base of a lost history

Found by reading the code behind `archive6-8`, and shown in the simulator.

**Symptom.** A base followed the last point, and the disks were then rolled back to that point. The cluster continued its chains, and its new points named the base, which had other commits.

**Cause.** A new writer trusted each shard's newest base, although the logs confirm only the last point.

**Fix.** It uses a stored base only if that precedes the last point, and otherwise uploads another when one is due.

**Test.** `ArchiveTest.baseOfAnotherHistoryAfterTheLastPointIsNotUsed`.

**Cost.** A change of leader between a base and the next point repeats that base, which reuses its parts.
