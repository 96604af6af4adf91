# Rows in PostgreSQL

Users have their rows in PostgreSQL, with reports that read them. The goal was the same promises on ordinary tables, at 40,000 check-ins a second.
All figures here are from a loaded 32-core machine with PostgreSQL 15.18, and guided the work only.

## Native prepare, or a dirty set

| Design | Check-ins a second | Server CPU for each |
|---|--:|--:|
| Three updates and `PREPARE TRANSACTION`, 400 depots | 7,575; 7,679 | 1,116; 1,100 µs |
| The same on one depot | 178; 165 | 14 ms |
| Locks and prepares in the shard, batched flushes | 40,000 as offered, p99 66 ms, in one run of 12 s | 39 µs |

The first two rows are `pgbench` for 5 s with 128 clients, unprepared statements, 2,000,000 vehicles and a pause of 2 ms for the decision, and no Twofold at all.
A native prepare holds the depot's row lock across two syncs and the decision, and has no escrow. Its one advantage is that other programs may keep writing.
We did not build it. The last row is the whole product with the built-in document store; plain SQL then summed to the audit's 1,038,808 readings.
In its profile the dirty set, the cache and the driver took 13 of the row nodes' 105 µs.

We expected `MERGE` to beat `INSERT ... ON CONFLICT`, which locks each row first. For 250 random rows, in three alternating runs:

| Statement | Server CPU, ms |
|---|---|
| `MERGE` | 4.7; 4.8; 4.8 |
| `INSERT ... ON CONFLICT` | 5.0; 5.0; 4.3 |
| `UPDATE ... FROM` | 5.1; 4.6; 3.4 |

They do not differ. `MERGE` stayed because it also deletes, so a table needs one statement. With `fillfactor = 90`, at least 98% of the updates stayed in their page.

## The fence has no term

The first design had a fence of (lineage, term, batch), which a new leader claims. It leaves two cases open. A batch that is repeated under its number can carry
other rows, so two states of the database share a fence. And a cluster that is put back to an older state holds elections until its term passes the fence's.

So every try takes a new number, and the number is durable in the shard's log before it is sent. That costs nothing, since a flush waits for its rows to be durable anyway.
Numbers are then unique across terms, and one rule remains: the database is intact if *cleared* ≤ fence ≤ *issued*. A stale leader's batch either lands
before its successor's, with rows that are still dirty, or finds a higher fence. No number is issued while the fence is wrong, or an old cluster would catch up with it.
A schema change flushes an empty batch, so that an attached table that nobody has written is covered too.

A read whose fence is below the current one was to be repeated. A slow read would then never finish under load. Instead a write marks the pending read of its key.
A scan copies the dirty rows of its range when it starts.

The fence does not see `pg_restore --table`, or the restore of one schema. Each table is therefore recorded as a `regclass`, which a whole dump carries by name and a partial one leaves stale.

## Smaller choices

| Question | Choice | Rejected |
|---|---|---|
| How does a shard find its rows in a shared table? | It reads all keys from the index, and fetches its own rows. A backup of 2,000,000 rows on 16 shards took 41 core-seconds. | A shard column, which needs an index, shows in `SELECT *`, and makes attaching rewrite the table |
| Which definitions does PostgreSQL accept? | Run the change and roll it back. Only what it accepts silently is checked by hand: long names, and rows that exceed a page. | A list of its limits |
| Nanoseconds | The transaction aborts. | Rounding, after which the cache and the table disagree |
| A connection pool | A stack of idle connections, since the worker threads bound them | A pool library, whose callers wait for a timeout while the server is down |
| A paused leader holds the fence's row lock | Its successor terminates that session. | Waiting for the idle timeout alone |

## Defects that tests found

- A backup's views were opened on the replica's own store, beneath the external rows, and so the backup had no rows. The backup simulation found it once its seeds drew an external store.
- Deleting a key that contains U+0000 passed the check of values, which saw only written rows. PostgreSQL rejected that flush for ever.
- [The review of assumptions](library-assumptions.md) found that publications can reject a flush, that subscriptions pass the guard, and that dropped columns take room in a page.
  Attaching now refuses the first two, and the page limit allows for the third. `transaction_timeout` is reset too.

To see whether the simulator notices faults in this code, we broke it in three ways, and ran 30 seeds each with external rows and both database faults forced on. Unbroken, 100 such seeds passed.

| Mutation | Seeds that failed |
|---|--:|
| Serve a fence below the cleared batch | 9 |
| Clear the rows of a failed flush | 5 |
| Clear a row that changed during its flush | 2 |

## Changes outside Twofold

Release 0.2.0 checked only that the guard was enabled at the moment of a database read. `ALTER ... TYPE ... USING` passed it, as did a guard that was disabled and enabled
again, and the cache then disagreed with the table. A disabled guard also stopped flushes, so the documented repair, `table drop` and `table attach`, discarded the dirty rows.
What could reject a flush was checked only when a table was attached.

| Question | Choice | Rejected |
|---|---|---|
| Refusing a column's rewrite | The guard is a trigger on `UPDATE OF` every column, so PostgreSQL's own dependency check refuses. | An event trigger, which needs a superuser; a view, which a release would have to drop too |
| Seeing a guard that was off for a moment | The `xmin` of its `pg_trigger` row is recorded, and each read compares it in its own statement. After `pg_dump`, the `xmin` of an internal type differs too, and all are recorded again. | The table's file, which `VACUUM FULL` changes and an update does not |
| What stops | One table. Its dirty rows stay out of batches, unless only its guard changed. | The shard, which would make each release of a table an outage of all |
| The repair | `table attach` keeps the table's id, and so its dirty rows. It alters the table in the catalog, and the table stays unreadable until PostgreSQL has that version. | A generation that each read returns; see below |
| Finding what could reject a flush | The inspection of `table attach`, every 500 ms and in each flush, but only if the `xmin`s of the table's catalog rows have changed | Waiting for a flush to fail, when the row that it rejects has committed |

Between a change and the next inspection, cached rows are still served with Twofold's last committed values, and writes commit and wait in the dirty set.

The first repair raised a generation in PostgreSQL, because a catalog version seemed to need a new kind of schema change. But a shard learnt the generation only from its next read.
A test that attached the table at once read 10.55 from one shard's cache and 1055.00 from another shard in one transaction. A row that a prepared attempt had locked also kept its old value,
and the feed's readers were told nothing. The catalog already has the barrier that was missing: a shard holds a request of a newer version, and refuses one from before a table's alteration.
So `table attach` now is such an alteration, caches and locked rows follow it, and the generation is gone. Waiting out a lease on the caches would have depended on clocks.

A new leader applied a prepared add to the accepted value. With 4999.50 under `CHECK (amount <= 5000)`, or 99999999.50 in `numeric(10, 2)`, the shard's flushes then failed for ever.
Recovery now drops an add that would pass a bound. It must not use the bounds that writes are checked against: those are narrower while new bounds are being checked, and would
drop a valid commit. It uses the bounds that every row is known to satisfy, and a scan returns only once the commits that it saw are durable.

A snapshot settled such an add on the accepted value, and read 5000.50 where the live row became 11.55, or stayed 4999.50 under a new leader. The prepare record has neither the old row
nor a catalog version, so only the leader's memory can tell. A view that is opened while such an add is prepared now fails, which is brief and simpler than copying locked rows into it.
A later add also shared the old row with an earlier one. When that one rolled back, the later one wrote 11.55 over the accepted 1055.00. It now takes the exclusive lock and reads the row again.

The guard compared a setting with the founding id, so `ALTER ROLE ... SET` or a pooled session could keep it open unnoticed. The value now includes the transaction's id.
The cost of the additional checks was not measured.
