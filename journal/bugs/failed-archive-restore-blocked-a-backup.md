# A failed restore from an archive blocked one from a backup

`imports7-4`, found by a tester of the fixes for values and imports. The fix of `operator7-8` caused it.

**Symptom.** After `restore --archive` had failed on a wrong location, `restore --backup` refused the node's directory as not empty.

**Cause.** The first command marks the directory before it opens the archive, and the second did not accept that marker.

**Fix.** Once the backup is open, its restore deletes a marker that no command has locked, if the directory has no data.

**Test.** `ArchiveCommandsTest.backupRestoresIntoTheDirectoryOfAFailedArchiveRestoreUnlessItHasData`.

**Cost.** None.
