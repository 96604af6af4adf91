# A node did not recover from a full disk

**Name:** entry 9 of the earlier issues. **Found by** developers, by reading and by filling a `tmpfs`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restart with no free byte exited with 70. | Opening a database writes files, and any failure halted the node. | The replica retries each second. The start repeats its own writes too. | `FullDiskTest.nodeThatRestartsWithoutFreeSpaceRejoinsOnceSpaceReturns`, `NoSpaceRetryTest` |
| A compaction hung for good, with 199 of 200 MiB free. | A deadlock in RocksDB; see below. | Each instance has its own `SstFileManager`. | `RocksFullDiskTest.backgroundErrorClearsAfterAnotherDatabaseClosedWithSuchAnError` |
| A follower accepted more snapshots than fit. | Each could use the whole headroom and the workspace. | `ReplacementSpace` counts them together. | `RocksStorageEngineTest.concurrentReplacementsShareTheHeadroom` |
| A full follower that the quorum needed kept getting new data. | A reachable replica counted toward the quorum, however far behind. | The leader reports the shard as full after 1 s. | `FullDiskTest.shardTakesNoNewDataWhileOnlyAFullFollowerKeepsUp` |

By reading, the log also halted if it found no space to create or rename a segment, or if space returned between a failed write and its
check of the free space. Those now count as a full disk. They have no test.

**The deadlock.** Eight databases were written while another thread filled and freed their disk every few milliseconds, in rounds of 7 s.
Two of two runs hung, in their second and fourth round. A database that closes with a pending error leaves the shared manager's list, while its recovery thread
sleeps on. The next error joins that thread under the database's mutex, which the thread needs to recover that same database. With separate managers, 25 rounds passed.
They also replace the [temporary first database](no-compaction-after-a-full-disk.md).

**The manifest.** No space during a write of the MANIFEST needed no fix of its own. In three such failures, the next checkpoint succeeded within about 5 s of the space's return.

**Cost.** One more sleeping thread for each replica. Deletions of obsolete files are paced for each database instead of for the node.
