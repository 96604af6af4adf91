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

## A single full follower

It accepted entries until its disk had no byte left, and could then never append the log up to the drop.

| Option | Verdict |
|---|---|
| The follower refuses entries early | When all replicas are full, the drop itself cannot commit |
| It discards its state and copies the shard | Not tried. It spends the one damaged disk that R18 allows, and works on a disk with no free byte |
| The leader withholds entries while it has a quorum without the follower, and offers snapshots | Chosen. No replica gives anything up, so no safety argument changes |

Withholding begins half a reserve after `FULL`, so equal disks become full before any replica lags. The follower keeps its workspace, which holds one
snapshot that is no larger than the state it replaces. A follower that the quorum needs still gets entries, unless it lacks more than 8 MiB.

**A wrong assumption.** The first version limited a snapshot's size only while entries were withheld. The first shard to shrink ended that state, and
the next one then installed a checkpoint from before the drop, which filled the disk. Now every snapshot may grow the state only by the node's headroom,
and a leader whose snapshot was not installed writes a new checkpoint and starts again from it.

One run with three nodes, one of them on a 1,500 MiB tmpfs, and 2,000 MiB of documents in two collections: every write committed, and the small disk
kept 190 MiB or more free in the logged samples. After the drop of the larger collection, that node was no longer full in 24 s and led its shards in 30 s.
In a second run those took 20 s and 28 s, but the free space fell to 98 MiB. The likely cause is that a node with some headroom accepts several snapshots at once.

The workspace was measured only after a checkpoint or a manual compaction, so it stayed too high on an idle shard after a background compaction.
Reclamation now measures it at each poll.

A full follower that the quorum needs for long, because the third replica is reachable but far behind, could still fill its disk completely. Such a shard now refuses new data after 1 s (`FullDiskTest.shardTakesNoNewDataWhileOnlyAFullFollowerKeepsUp`).
