# The shared write-ahead log

## Problem

A node holds 16 to 50 Raft groups. With a file for each, 168 writers on one disk get 25,000 syncs a second at 6.5 ms each; one
writer gets 0.18 ms. So all groups share one file and one sync. That raises three questions which a log for each group does not have,
or has in an easier form.

## Telling a torn tail from damage (R19)

A recycled file has no meaningful end, and a power failure can persist a later block without an earlier one. "Stop at the first bad
checksum" would silently drop synced data after a flipped bit.

| Option | Why not |
|---|---|
| A separate file with the synced length | A second sync for each batch. |
| Any valid record after a bad one means damage | Reordered blocks of one unsynced write look exactly like that. |
| **One frame for each sync, numbered; frame n + 1 is written only after frame n is synced** | Chosen. A valid header with a higher number proves that the bad frame was durable. |

That leaves the last frame unproven for as long as the log is idle. So when the writer runs out of work it writes a *seal*, an empty
header with the next number, without a sync; the next frame overwrites it. A first design gave the seal a number of its own. That
breaks the rule above, because the seal is unsynced when the next frame is written, and recovery then needs a second number in each
header and a fresh segment at each start. Overwriting needs neither.

Headers carry the log's random id, so a stored value that contains a copy of a header cannot pass for one. `LogDamageTest` flips a
bit in every byte of a log: each flip is either harmless or reported.

Damage stops the node with a message. Discarding the log and letting R18 repair it would need no operator, but the log cannot know
whether its shards have other replicas.

One case remains: a frame that is synced, not yet sealed on disk, then damaged, across a power failure. It is dropped as torn. The
witness is gone after a power failure, so the replica treats its disk as possibly old and recovers the entry from its peers.

With one replica there are no peers, and that case changed an answer: a flipped bit in the last header dropped an ABORTED outcome, and the
resent id committed. The witness check missed it even without a power failure, because it needed a readable header.

| Option | Verdict |
|---|---|
| Correct one flipped bit by trying all 288 | Covers neither two bits nor the body. |
| Trust the witness alone | It is gone after a power failure. |
| Write each frame twice | Doubles the bytes, and both copies of a small frame share a block. |
| Sync the seal before reporting the frame | Chosen, for one replica only, where it costs a second sync for each frame. |

That seal first followed its frame, so a zeroed block took both, and after a reboot the log looked as if the write had never begun.

| Where the only copy's seal goes | Verdict |
|---|---|
| Into the block after the frame | Survives one zeroed block, but not two, nor a truncated or missing last segment. |
| Into another block, under the frame's own sync | Proves nothing: a power failure can persist the seal without the frame. |
| Over the start of the file `log/seal` | Chosen. The number of writes and syncs is unchanged, and a replicated log has no such file. |

One slot is enough, because the seal is written only after its frame is synced: a torn or damaged seal loses no data, and the next start rewrites it.
Two cases leave no evidence on the disk. One is the loss of both the log's end and the seal, as in an older copy of the whole directory; until a reboot,
the witness refuses such a copy from the same run. The other is the end of a log that an earlier release wrote last.

A missing `fdatasync` is invisible to a process, so `SystemDiskTest` looks for the JDK's `FileForce` event. It fails when the call is removed.

## The witness (R18)

The first idea, to keep the last synced frame number in shared memory, has two holes:

1. A node comes back with an old disk, is correctly distrusted, writes a few frames, and restarts before it has caught up. Disk and
   witness now agree.
2. A disk is restored from a history that was abandoned but is longer than the current one.

For 2, each process run has a random id, in every header and in the witness. For 1, each group has a durable flag that Raft sets once
it has recovered, and an unproven start clears all flags in the frame that it syncs *before* it touches the witness. Leaving that to
Raft would leave a gap between the two writes. A new group starts without the flag, which covers a disk that came back empty.

## Reclaiming space

A segment can go once every group has logged a state record (hard state, base, and flag) that needs nothing in it. The writer posts
its request to the loops behind its sync reports, so a group never overlooks a write that is still in flight.

A group without a quorum can neither commit nor checkpoint, and would hold the oldest segment until the log is full and every other
group stops. At twice the retention size such a group copies its few entries to the end of the log, in one frame.

Two mistakes showed only in the cluster simulator:

- A segment grows when its successor is late or a frame is huge. An oversized *active* segment could never be reclaimed, and the log
  stayed congested. An overdue log now forces a switch.
- Each relocation grew the log and so requested the next. Relocation now runs once for each poll.

## Speed

The loops copy nothing: they hand record objects to the writer once in each iteration. The writer copies each payload into the
frame, and the JDK copies the frame to a direct buffer.

With 32 groups on 2 loops, 4 entries of 4 KiB in flight in each, and buffered writes, three runs of 4 s gave 452, 595 and 704 MB/s at
0.8 to 1.0 cores, on a machine that was busy with other work. Opening a full log of 512 MiB took 1.0 to 1.2 s, and a new one 51 ms.

Spare segments were first zeroed in writes of 1 MiB. Linux then cached them in folios of that size, and a row node that wrote 59 MB
was charged 8.4 GB of dirtied pages. Writes of 16 KiB reduced that, and [direct I/O](disk-bytes.md) ended it.
