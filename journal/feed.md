# The change feed

## Problem

Nothing could reach a queue or a warehouse. The decisions are spread over the coordinator shards, and their logs share no order:
two appends to one document may be decided on different shards, whose clocks disagree.

## Order

| Option | Verdict |
|---|---|
| Wall clocks alone | Wrong as soon as the skew exceeds one commit's latency. |
| Sort by the vote tokens | Document versions give an order, but a row's token is drawn on arrival, not at the grant. |
| One sequencer shard | Adds a round to each commit, and its outage stops all writes. |
| Stamps through the participants, stored in each document | Changes the document format, tombstones and MongoDB's reserved field. |
| **Stamps through the participants, one stored for each shard** | Chosen. One small record for each Raft entry, and neither store changes. |

Only the last was built. It needs care where writes bypass the log of the participant's host: with participants at the coordinators, and with direct writes to
MongoDB. A stale participant can apply a commit whose stamp its successor never learns, or prepare on top of the successor's commit. So there a commit waits until
its stamp is durable, and a reply until the host's term is confirmed. That costs two rounds under the lock, in those modes only, and only while the feed is enabled.

A stamp's time stays within 2 s of the cluster's median clock. Otherwise one clock that is a year ahead would suspend retention for a year.

Entries are deleted by a stored clock that follows the median at no more than twice the speed of monotonic time. It first advanced only at each deletion, every
ten minutes, so a shard whose leader changed more often deleted nothing. Now it advances every ten seconds, and a new leader deletes at once.

## Watermarks

A timer that advances idle shards writes forever, and lags by the clock skew. Here the reader raises them, to the highest watermark of any shard.
A read takes two rounds, but an idle cluster logs nothing, and an empty page proves that the reader has caught up.

## Entries

Bound commands are smaller than requests, but decoding them needs every past catalog. So the gateway encodes the writes with their names and
converted values, and an entry stands alone. The catalog says whether to do so, which lets the existing rebinding of stale requests fence the start of the feed.
The price is that an entry must lie on the right side of each schema change.

Disabled, the feed adds one zero byte to each vote, commit message and forwarded request, and nothing to any log.

## Schema changes

Release 0.2.0 left them out. A replay kept the rows of a dropped table, and a writer that was open during a rename was fed under the old name.
The hard part is the time between the metadata's commit and the last shard's fence, when one shard commits old names and another new ones.

| Option | Verdict |
|---|---|
| Each shard admits only the version that it has logged | One shard without a leader stops all writes. |
| Readers translate old entries through a history of changes | No write waits. But the history and the cursor need versions and their own retention, and partitions disagree on a change's position. |
| **The change is pending in the catalog, and gateways hold back writes to its table** | Chosen. One record, no translation, and the commit path is unchanged. |

Only the last was built. It costs a second metadata update, and a pause of that table's writes. A failure in those few rounds prolongs the pause,
so a change first checks that all shards answer.

With the feed enabled, a rename ends the table's open transactions, as a dropped column does. That alone missed the sequence write, disable, rename, enable, commit.
So disabling ends them too, and enabling raises the fence.

## Rolled-back clusters

Refusing a cursor above the highest watermark is not enough: stamps follow the clock, so the first commit after the rollback passes the cursor.
Raft terms repeat too. So each leadership draws a random id, and the cursor has the sum of the ids under which the shards reached its stamp.
That is a function of the history alone, so cursors stay equal across failovers. Stamps of 0.2.0 have the id 0, which keeps its cursors valid.

## Measured

One run each of `bench checkin` and `bench feed` at 40,000/s with 200,000 vehicles, on a machine so loaded that both had a p99 of seconds.
Only the bytes are dependable. The highest rate, the lag on a quiet machine and the cost of a disabled feed are not measured.

| For each check-in | Feed disabled | Enabled, with one reader |
|---|--:|--:|
| Log bytes of the coordinators, all replicas | 223 | 568 |
| Network bytes | 1,488 | 2,097 |
| KiB allocated by the coordinators | 10.7 | 21.7 |
| CPU µs of the coordinators; of all processes | 119; 313 | 142; 333 |

The reader lagged by 2.6 s at p50 and 4.9 s at p99. A node decodes each entry and encodes it again for gRPC, although the stored bytes
are already in that format. Passing them through is the first thing to try.

## Mutations

`FeedTest` fails under each of these: ignoring the participants' stamps, no stamp on a read, a stamp taken before the lock is granted, a participant
that does not log its stamp, no wait before a remote commit, none before a remote vote, a read that raises no watermark, a watermark that is not logged,
a cut that raises none, a group's members in reverse, and a merge up to the highest shard's page in place of the lowest.
