# A failing backup deleted the files of one that succeeded

`operator-4`, found by a tester of the operator's tools.

**Symptom.** Two `backup` commands named one directory. One exited with 0, and its export reported a missing data file.

**Cause.** The directory was checked to be empty, but not claimed. The loser then deleted the data file of every shard.

**Fix.** `OutputDirectory` creates a marker file exclusively, and checks the directory again afterwards. `export` and `restore` had the same unclaimed check, and use it too.

**Test.** `BackupTest.secondBackupIsRefusedWhileTheFirstAwaitsItsCut`.

**Cost.** A killed command leaves the marker, which the next one names.
