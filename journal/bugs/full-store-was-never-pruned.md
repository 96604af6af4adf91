# A full store was never pruned

`archive6-3`, found by a tester of the archive.

**Symptom.** After the store had filled, a shorter retention deleted nothing, and the archive stayed `behind`.

**Cause.** Only a published point started a pruning.

**Fix.** Any round does, once the shards have confirmed their chains (B3).

**Test.** `ArchiveTest.fullStoreIsPruned`.

**Cost.** Points expire during an outage of writes too, down to half the retention's count.
