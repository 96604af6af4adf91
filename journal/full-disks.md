# Full disks

Release 0.2.0 refused every write below `disk_reserve` and then waited for space that nothing freed. On 1,500 MiB file systems it stopped after
433 MiB of documents. A restart, a drop of the collection and 60 s of waiting freed nothing, and `/health` answered 200 throughout.

| Cause | Change |
|---|---|
| Checkpoints follow the volume of writes, so deletions stayed in the memtable | `SpaceReclaimer` requests them |
| Tombstones are small and start no universal compaction; `deleteFilesInRanges` skips level 0 | It compacts each shard whose files count a tombstone |
| The log kept 594 MiB, more than the data | It shrinks to an eighth, with one spare segment |
| The reserve ignored what a checkpoint and a compaction write | It includes the memtables and the largest shard |
| Deletions were refused like any write, and expiry paused | Participants refuse only commands that add data, down to half the reserve |

Reclamation begins one reserve before the refusals, so that ordinary garbage causes none. It lasts a minute longer than its cause,
or it would end after the first few shards. Compacting after every large deletion was rejected without a trial: transient records
produce tombstones all the time, so a count cannot tell a drop from normal load.

The gateway cannot refuse for a full shard, because a resent id must get its outcome. The coordinator does not interpret commands. So the
participant checks both its own shard and the coordinator's. A shard counts as full when every quorum includes a full node. Checking the
leader alone would let it fill both followers.

Single runs, with three 1,500 MiB ext4 file systems for the role that fills, on a machine with a load average of 60 to 100:

| Action on the full cluster | Stored | Writes resume after | Free before, after |
|---|--:|--:|--:|
| Restart, drop the collection | 769 MiB | 2.3 s | 530, 1,256 MiB |
| Drop the table, kill all nodes, restart | 736 MiB | 0.3 s | 539, 1,235 MiB |
| Delete every document | 761 MiB | 3.2 s | 528, 1,247 MiB |
| Restart, disable the feed | 728 MiB | 1.3 s | 554, 1,244 MiB |

**A wrong assumption.** A compaction without room was expected to fail with `NoSpace`. With one disk half the size of the others, that
node halted instead: RocksDB refuses with `kCompactionTooLarge`, which RocksJava reports as `Undefined`.
It then halted on creating a database for a snapshot, where RocksDB wraps the error and drops its subcode. Both now count as a full disk.

**Open.** A single full follower keeps accepting entries until its disk has no byte left. Refusing them earlier would also refuse the drop.
