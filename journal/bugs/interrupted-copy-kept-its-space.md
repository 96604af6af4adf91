# An interrupted copy of a shard kept its space

A lead of a tester of client histories, in the fix of `repairs7-4`. It was shown by a unit test.

**Symptom.** After a crash during a copy of a shard, the next start kept the incomplete copy's table files until the replica had recovered, so the repeated copy needed space beside them. By reading, a start on a completely full disk never freed them.

**Cause.** `UnlistedFiles` linked the files of every generation, in a new directory, before the opening deleted the incomplete ones.

**Fix.** It links only the generation that is opened, after that deletion.

**Test.** `RocksExportTest.incompleteGenerationIsDeletedAtTheOpening`.
