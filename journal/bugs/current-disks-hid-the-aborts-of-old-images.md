# A coordinator shard's current disks hid the aborts of its old images

`repairs8-3`, found by a tester of the fixes for repairs. It is a case that the fix of `core8-2` missed.

**Symptom.** A coordinator shard ran on old images, aborted a prepared half, and got its current disks back before the row nodes returned. It did not start, but another coordinator shard served the half for good.

**Cause.** Only a replica that had resumed and then found its loss sent a notice. The current disks merely waited, since a participant had recorded the images' term.

**Fix.** A coordinator replica whose probe lacks a recorded term for 1 s sends a notice too. A probe's answers can be outdated, so it counts only on nodes that know no leader of that shard.

**Test.** `LateAnswerTest.clusterStopsIfACoordinatorShardGetsItsCurrentDisksAfterItsOldImagesHaveServed`.

**Cost.** Old images of a coordinator shard from before its last election stop the whole cluster until the current disks serve, although they have aborted nothing.

**What remains.** While that shard's nodes stay down, nobody sends a notice. Old images [no longer abort](coordinator-on-old-images-aborted-half-a-commit.md) a half whose other part was applied, so such a loss is of whole transactions.
