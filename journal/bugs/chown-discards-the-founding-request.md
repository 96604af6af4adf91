# `chown` discards the founding request of a restore

Entry: `recheck2-core-4`. Found by a tester of the fixes to the core.

**Symptom.** A backup is restored to three founders of five listed nodes, and `chown -R` runs on the directories. 45 s after the founders start, 0 of
7 shards have a leader (2 of 2 runs). The status names the awaited nodes. This is a remainder of [an earlier
fix](restore-awaited-nodes-that-were-no-members.md).

**Cause.** `DataDirectory.activateFoundingRequest` compares the lock file's ctime, which `chown` changes, and deletes the request without a message.

**Fix.** The request records the lock file's inode number and birth time, and a node logs a request that it ignores.
A file system without birth times still uses the ctime, because a copy can reuse an inode number.

**Test.** `InitFoundingTest.requestOfARestoreSurvivesChown`.

**Cost.** None.
