# Expiry of rows, documents and stored results

At 40,000 check-ins a second the fleet stores 34 TB in 35 days, and nothing was ever deleted.

## How a deletion is made safe

The design had the participant compare a document's write time with the cutoff under the lock. That would have put the time into every `Document`,
into the remote store's replies, and into the logged changes and the cache of a MongoDB shard. Versions never repeat (R7), so the transaction checks
the scanned version instead. The check-in's path then only stores four bytes in the head, and a MongoDB shard keeps the times of unflushed edits in memory. Stamping at the flush was simpler, but an outage of 20 s then delayed the deletion by as much.
A row needs nothing new: its batch is a `row.check` with a `max`, and a `row.delete`.

| After a batch fails | Result |
|---|---|
| Halve the page, and double it after a success | With the participant on a coordinator, the sweep cannot see locks. One locked document among 40 cost a 2 s timeout at each halving, and its neighbours missed the 10 s bound. |
| One transaction for each record of the page (chosen) | One timeout. Halving remains for failures that no record explains. |

## Clocks

The design took the cutoff from `Retention`, which trusts a clock reading only after a whole period of monotonic time. A new policy of 180 days
would then delete nothing for 180 days. The median alone would let one bad time server delete every record at once. So each shard replicates a slewed time that
starts at the operator's command and runs at most twice as fast as monotonic time. Its cost: after a downtime, expiry needs as long again to catch up.

The existing median counts an unreachable node as 0, which is safe for a cutoff and wrong for a write time: one slow clock and one stopped node of three would stamp
documents in the past. Write times therefore use the upper median. In return, one fast clock and one stopped node stamp documents in the future, and those stay too long.

The slewed time existed only under a policy, and each new policy set it. So nodes that booted a year behind stamped documents a year old, and a later policy deleted them at once.
A policy that was set while the clocks were ahead did the same.

| Option | Result |
|---|---|
| A durable floor under write times | A machine without a clock battery boots at its last known time, which passes the floor. The correction then ages its documents by the downtime. |
| Keep the slewed time without a policy too | Catching up at twice the rate still ages documents by up to the duration of an error, and a shard founded in 1970 never catches up. |
| Record the lowest write times by monotonic time, and cut off below those of the last period (chosen, R86) | No wall clock is trusted. A correction cannot be told from downtime, so downtime delays deletions. |

A user's id under `twofold-expiry/` disturbs nothing: no code tests the prefix, and a batch's id has 64 random bits.

## Pace

There is no `expiry_rate`. A pass spreads the previous pass's record count over 40% of the promised delay, and runs without pauses when it is behind or has no count yet.

## Results of ids without a time

Outcomes are keyed by id, so an index by time would cost each commit a write, and would miss the outcomes of earlier releases. A read filters by the watermark instead,
and a pass rewrites the stored outcomes 20 times in each retention. An abort's message can quote a column, and an abort has no time, so the first pass stamps it.
With a retention of 300 ms, 11 of 240 simulator seeds then failed, because the checker expected every commit's results. It now accepts `results_omitted` in runs with a short retention,
under [the conditions of R17](bugs/simulator-excused-clock-faults.md).

## Disk space

Universal compaction frees deleted data only once a shard has tripled, and an idle shard never does. A replica now counts the deletions that it applies, and forces a checkpoint
and a full compaction. The delay is proportional to the shard's size, so short periods cannot make it rewrite without pause. The count is not stored: after a restart the next deletion starts the slower rule.

On four shared cores, 200,000 documents of 1.5 KB on three shards were deleted within 8 s of `set-expiry`. The three document nodes' tables went from 1,131 MB to 0 within 46 s.

## A sweep that stopped

Random seeds found rows that were never deleted: 3 of 400, all on a row database. The first guess was that the workload's reads kept them locked. In fact that store drops a failed scan,
because it refuses the transactions that wait for it, and the sweep is none of them. A sweep now repeats a scan after a timeout.

## Cost

On 32 cores, `bench checkin --rate 200000 --duration 15 --warm-up 22 --vehicles 1000000`, alternating, without a policy:

| Commit | CPU for a commit, in µs | Of that on document nodes | p99, in ms |
|---|---|---|---|
| `fe8b5f23`, before write times | 90.2, 82.4, 78.6 | 28.7, 26.8, 26.3 | 45, 28, 31 |
| `bdc542e0` | 85.3, 90.2, 74.4 | 27.5, 27.5, 25.3 | 40, 29, 26 |

One run of `bench soak --rate 200000 --duration 240` at `ee00ceb9` passed its audit and deleted 3.7 million trips, but missed its targets.
In the three thirds p99 was 733, 975 and 243 ms, and the tables took 3.2, 5.8 and 8.1 GB; 0.07% of check-ins failed. The cause is not known: that run also has the archive, and deletes seven times as many trips as a fleet with full ones.
On four shared cores, at 15,000/s with one replica and 32 MiB of memtables, documents and outcomes were level after a minute, at 27 to 41 MB and 17 to 37 MB.

## Records that are often read

In seed 230003487 at `541181cb` a document was never deleted, although each pass scanned it: the reader that watched it seems to have held its lock at each of those moments.
A page with locked expired records is now scanned up to ten more times, 20 ms apart. Waiting in the lock's queue was not chosen, since a long reader would then block all later ones.
