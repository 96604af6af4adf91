# Replay to a promoted PostgreSQL standby

## Problem

A flushed row left the shard, so PostgreSQL had its only copy. Promoting an asynchronous standby, the ordinary failover, lost acknowledged commits.
The fence detected that, and the cluster stopped until a backup was restored.

## Options

| Option | Verdict |
|---|---|
| Require a synchronous standby | Twofold cannot check which server a failover manager promotes. |
| Keep each row's latest image under its key. After a promotion, log the lost rows as dirty again, and flush. | The first plan. It adds a random write for each flushed row, and both expiry and replay scan all retained rows. The dirty set is on the heap, so it cannot hold a gap of minutes. Replaying in pages needs a logged cursor, because the first new batch number hides the gap. |
| Keep one record for each batch, and send the lost batches again **under their original numbers** | Chosen. One sequential write for each flush, expiry by range deletion, and a replay reads only the gap. The disk use follows the flush rate instead of the number of distinct rows. |

With the original numbers, one invariant holds for every state that the database ever had, on any timeline: *at fence f, each row is current unless it is dirty or is in a retained batch above f.*
So the replay has no state of its own. Reads, snapshots and flushes already require a fence at the last cleared batch, and needed no change.
A row that changed during its flush stays dirty and is not retained, so a hot row costs almost nothing.

## Model

`standby_replay_model.py` searches all states of one shard with two rows, three batches and two promotions to any earlier state, abandoned timelines included.
It has leader changes, writes that apply late, expiry, and a table that is created or attached and then detached. Every database state that passes the fence check must be current,
which covers reads and snapshots between a promotion and its detection. All rules: no violation in 3,042,141 states with a created table, and 267,609 with an attached one.

| Rule removed | Counterexample |
|---|---|
| A flush needs the cleared fence | The first flush after the promotion hides the gap. |
| A replayed write needs the fence that it was read for | A second promotion during the replay leaves a gap below it. |
| A write needs a fence below its number | A late write overwrites a newer row. |
| A replayed write sets the fence to its own last batch | Reads pass while later batches are missing. |
| Expiry raises the lowest replayable fence | The replay skips a deleted batch. |
| Reads need the cleared fence, not a replayable one | An outdated read. |
| No replay across an attachment | The standby lacks rows that the attachment accepted, and that no batch has. |
| No replay of a batch with rows of a detached table | The table is handed back without them. |

The model has one shard, checks safety only, and treats a confirmation as durable at once.

## Decisions outside the model

- Lost DDL needs no log. The database goes straight to the current catalog, whose layouts decode older rows as they do dirty ones.
- The attachment rule compares the database's catalog version, not a fence, so all shards reach the same verdict. It is checked in the transaction that writes.
- A restore's load passes through the dirty set, so it is replayed like any batch. We had expected it to need a stop.
- A database at fence 0 is never replayed to. In a young cluster, a wrong URL would otherwise fill an unrelated database.
- Age is the leaders' running time while the database is available. With wall clocks, an outage longer than the window would delete the batches just before the failover needs them.
- The keyspace is excluded from the read cache. Otherwise the range deletions would regularly empty that cache, which holds the rows.

## Runs

A real standby that lacked 1,200,000 rows of 400 bytes had all of them, with an equal checksum, 7.5 s after its promotion (one run; four cores for everything; heaps of 512 MiB).

The first `verify` with both promotions and detachments stopped the row shards: its workload attaches a table every few seconds, so nearly every gap held an attachment.
That is the documented limit, which `DetachTableTest` covers. Both commands now [wait for the standbys](bugs/attachment-ignored-lagging-standbys.md), so `verify` starts them within a gap again.

## What independent tests found

| Loss | Why the model missed it | Fix |
|---|---|---|
| A standby was promoted while a detachment waited for its second shard. The first had answered for the old primary, so the table was handed back without its rows, and that shard stopped. | It has one shard, and counts a stop as safe. | The catalog keeps the fences of the answers and the definitions of the last 16 detached tables. The replay writes their rows, and the guard stays until then. |
| A former primary restarted, and the shards replayed to it and stayed. The operator later rebuilt it from the promoted server. | A return to an abandoned timeline is safe only within the window, and the operator does not know of it. | Shards log the timeline, and a node skips any host with a lower one. |
