# Unique indexes and foreign keys

A duplicate plate committed, and no table of Northwind could be attached, because its 13 foreign keys would have failed the flush of shards that write independently.
Indexes are local, so both constraints need reads on other shards.

## Who computes the probes

| | The gateway, from the request | The written shard, at the commit |
|---|---|---|
| Rounds | None more | One or two more, without a disk write |
| An expression, an add, or one column of a composite index | INVALID, since the value is unknown | Checked |
| A put that keeps its value | Probes every shard | Probes nothing |
| `A := v`, then `A := w`, then `B := v` | The gateway must replay the request, or rejects it falsely | Only the final state is seen |
| A swap over two interactive steps | Rejected | Accepted |

The first was the plan, and was dropped on paper: its restrictions would have been the user's problem. The second is one more command, whose result lists the probes.
The list holds routing keys, not shards. My first sketch let each shard route its own probes, and during a split two shards could then have used different maps under one catalog version.

On four shared cores, with one replica, 16 row shards and one HTTP caller, the median insert took 2.1 ms with a plain index, 2.1 ms with a foreign key and 3.3 ms with a unique index.
One transaction with 10,000 unique values took 1.1 s.

## The parent's lock

A lock on a separate "existence" key would conflict with nothing but inserts and deletions of the parent. But a deletion that was decided before the constraint was added holds no such lock,
and its commit can still be undelivered when the first child probes. The row's own lock has no such gap. Escrow leaves adds alone, and since probes run last, an attempt that already holds the row needs no upgrade.

## Many claims of one value

Each claim holds an intention lock on its own shard and asks for a shared one on all others, so any two deadlock. The losers did so again on each retry, although they were about to be rejected.
Time until all of N concurrent inserts had their outcome, on the same four cores, over five or seven races:

| Design | 8 | 32 | 128 |
|---|--:|--:|--:|
| Retry at once | 61 to 129 ms | 577 to 983 ms | 1.5 to 5.2 s, once with 68 RETRYs |
| Exponential backoff | 89 to 298 ms | 396 to 1,268 ms | 2.3 to 3.2 s |
| A retry first queues for one lock (R167) | 48 to 86 ms | 166 to 357 ms | 0.55 to 0.75 s |

I expected backoff to suffice, and it gained nothing. Taking the ordering lock before every claim would also spare the first deadlock, but costs each uncontended write a round.

## The addition

Probing from the start of the build would give every write of the columns RETRY until it ends, so enforcement starts after the build. The check of the rows reads the index on snapshots, one row at a time:
400,000 rows took 15 s for a unique index and 19 s for a foreign key on those cores, against 1.5 s for the build. After 5 s the metadata leader starts the same check, in case the requesting node has failed.

## Found late

A node of 0.5.0 ignores unknown fields of a schema change. During an upgrade it would have answered `--unique` with a plain index and success. A constraint is therefore another case of the message.
That release would also have restored a backup without its constraints, which the catalog's format 7 prevents.
