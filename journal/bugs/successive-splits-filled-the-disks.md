# Successive splits filled the disks

`growth6-4`, found by a tester of growth.

**Symptom.** `shard split --to 16` of a shard of 200 MB filled disks that had 700 MiB free, and writes stopped.

**Cause.** Each split compared one shard with the space that was free then. A child consists of hard links, so every split passed before any compaction had made its copy.

**Fix.** `SplitSpace` measures the files that the databases still share. While there are any, a split also needs their size, and a margin of twice that size, up to a second copy of its shard and `disk_reserve`.

**Rejected.** Counting the shared files in the disk level: the compactions that separate them would make the node full. Waiting for the cleanup: a pending attempt pauses that of its parent.

**Tests.** `SplitFaultTest.splitsAreDroppedBeforeTheirSharedFilesExceedTheDisk`, `RocksStorageEngineTest.filesOfAPromotedMirrorCountAsSharedUntilTheyAreRewritten`.

**Cost.** On tight disks the remaining splits are dropped, and must be requested again after the cleanup.

**Open.** The fix frees no disk that 0.6.0 has filled. In one run three such nodes stayed full and refused writes for the 96 s after their upgrade. In another, one node stayed full for 24 s, and was clean 8 s after its disk was doubled. The likely cause is that the checkpoints and compactions which drop the foreign keys need space themselves.
