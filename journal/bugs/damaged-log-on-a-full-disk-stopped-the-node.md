# A damaged log on a full disk stopped the node

`core6-4`, found by a tester of the core.

**Symptom.** The start exited with "No space left on device", instead of waiting.

**Cause.** Only the steps before the opening of the log were repeated while the disk was full.

**Fix.** `Disk.runStartStep` also repeats the markers and renames of a repair, and the recovery or creation of the log.

**Tests.** `FullDiskStartTest.repairOfADamagedLogWaitsForSpace`.

**Cost.** None.
