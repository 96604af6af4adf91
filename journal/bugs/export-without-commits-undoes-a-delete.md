# An export without commits undoes a later delete

Entry: `tools3-2`. Found by a tester of the operator's tools.

**Symptom.** An export holds only data from files. A later one adds a commit that deletes a key. Importing the later and then the earlier one restores the key, while the commit stays COMMITTED.

**Cause.** `ImportRun.isReload` was false without commits, so `CommitCheck` did not run.

**Fix.** Every export with outcomes and without an unseen commit is a reload, and [changes no used store](earlier-export-undoes-an-import-of-files.md).

**Tests.** `ImportLockTest.exportWithoutCommitsDoesNotUndoTheDeletesOfALaterOne`. `exportWithoutCommitsFillsEmptyStoresOfAClusterWithCommits` shows that a first import needs no option.

**Cost.** The import of such an export into existing stores reads the cluster's outcomes. It cannot be told from an independent export without commits, which now merges into stores with imported commits only without its `outcomes`.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
