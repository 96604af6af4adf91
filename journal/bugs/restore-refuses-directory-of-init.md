# `restore` refused the directory that `init` had written

`operator-2`, found by a tester of the operator's tools.

**Symptom.** The documented `init`, then `restore`, failed on the first node with "not an empty directory".

**Cause.** `init` leaves a founding request and a lock file in that node's data directory.

**Fix.** `restore` accepts those two files, and nothing else.

**Test.** `BackupCommandsTest.restoreAcceptsTheDataDirectoryThatInitLeavesOnce`.
