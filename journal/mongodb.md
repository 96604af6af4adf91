# Documents in MongoDB

The document participant needs only get and compare-and-set (CAS), so MongoDB should be one more `DocumentStore`. Three things
were new: calls fail, the database can be put back to an older state, and BSON is not JSON. All figures here are from
a machine that ran much else. They compare designs and are no benchmark.

## What the server can do

Before writing the adapter we drove MongoDB 8.3.7, a replica set of one member, with raw commands: 32 writers on 18 cores,
each batch with 24 intents (half of them inserts), 24 commits by `$push` and one fence update, after one read. One run each.

| Variant | Check-ins/s | Server CPU for each |
|---|--:|--:|
| Base, twice | 14,200 and 14,900 | 608 and 612 µs |
| With a sparse index on the intent | 14,900 | 661 µs |
| Inserts adjacent in the batch, as in all rows below | 18,700 | 532 µs |
| Clustered collection | 5,700 | 2,538 µs |
| `errorsOnly` in place of verbose results | 14,600 | 589 µs |
| `hint` on the `_id` index | 15,800 | 554 µs |
| Filter on `_id` alone, which is no CAS | 16,400 | 451 µs |
| No read; `find` in place of the aggregation | 13,200; 13,600 | 656; 594 µs |
| Batches of 100 check-ins | 17,900 | 490 µs |
| Snapshot history of 1 s | 15,000 | 591 µs |

Omitting the read came out slower than having it, so differences under about 20% are noise. Only the clustered collection stands out,
and we had guessed that it would win by saving an index. No option changes the main result: two writes cost about half a
millisecond, so 40,000 check-ins a second would need some 20 cores in `mongod` alone.

## One fence answers three questions

Each batch ends by raising a per-shard number in MongoDB, which the shard's log then records.

- **Has the database lost writes?** The fence follows the writes in one ordered command, so any earlier point of the oplog has a lower one.
  That needs one batch at a time for each shard: with two, a copy could have the later fence and lack the earlier batch.
- **Is this leader current?** A replaced leader's CAS can still apply, but its fence cannot, so nobody is told of that write.
- **Is a read linearizable?** We planned the `linearizable` read concern, which serves one key for each call. But writes that nobody
  was told of can be ordered after a read, so a read, even from the cache, is linearizable once the next fence succeeds.

Two holes turned up on rereading. A collection restored alone leaves the fence intact, so every command now names the collection's
UUID. And a new leader on an *older* log would have raised the fence past data that it did not know, so the log also holds an upper
bound, and a leader reads the fence before its first write.

## No tombstones

Other programs should see no trace of an aborted or deleted document. Absence has no version in MongoDB, so a delayed insert could follow
a later deletion. A record is therefore created only with an intent, never with a body. A late one is an intent that no vote names, and
is aborted when found. A restore pays for this with two writes for each document.

## Numbers

Storing every fraction as a double would return `1.50` as `1.5`, and storing every one as a decimal would surprise each reader of
`52.5`. A number gets the first type that returns its digits, so one field can hold both. MongoDB compares and sums across them.

## Types

0.2.0 applied edits to the BSON, because a trip through JSON turned an attached document's small `long` into an `int`. But reads and backups made that
trip anyway, so a restore turned most `decimal` amounts into doubles. A wrapper was typed only if the driver printed it the same way, and the driver prints
`.120Z` as `.12Z`. The text is now lossless: a number has a wrapper exactly if its digits alone would get another type. Edits therefore need only the text,
and the second implementation of them is gone.

| Option | Why not |
|---|---|
| Plain numbers in reads, wrappers only in backups | A get followed by a put would still change the type. |
| A wrapper for every `decimal` | A plain `1.50` would no longer be read as written. The price is that one field can show both forms. |
| The driver's JSON reader | It accepts shell syntax and has no exact range check: `Decimal128.parse` threw the `AssertionError` that halted nodes. |
| Changing the spelling at the flush | A version would read differently before and after it, and an edit that was valid before it could fail after it. The log holds the stored spelling instead. |
| Refusing every malformed wrapper | Exports of 0.2.0 may hold them. Only a `$date` string is refused, since a near miss is common there, and only at the vote, so that old logs and backups apply. |

`$push` took the path `/0/readings` of a top-level array for the field `0.readings` beside `_twofold_value`, and created it. The model test had missed that because it
seldom flushed between two edits. The elements are still in that field, so a read merges them. A test of all wrappers also found that the server replaces a
top-level timestamp of zero, unless the command has `bypassEmptyTsReplacement`.

**Retryable writes.** The change stream's filter omits events with a `txnNumber`, so that the server discards Twofold's own flushes. A driver's `updateOne` with
`bypassDocumentValidation` went undetected too: the server seems to apply a plain filter to the oplog, where a retryable write has that field. An expression with `$getField`
detected it, but not a bypassing write inside a transaction. The last section replaces that filter.

## Deferred writes

The alternative keeps intents in the shard's log, as the PostgreSQL store keeps prepare records, and sends MongoDB one CAS for each committed
change. The record takes the version of the last change in it, so a new leader knows exactly what to repeat. Creating a record with its body in
one write needs tombstones. It is the setting `document_writes=deferred`. It is off because the default should leave MongoDB with the whole
state and no tombstones, and should show the intent protocol on a store that has nothing but CAS.

One run each of `bench checkin` for 12 s, with 500,000 vehicles and the built-in row store. `mongod` had 8 cores, and one unreplicated node of each role
shared 8 others with the generator. Every audit passed.

| Writes | Offered | Committed/s | p50 | p99 | `mongod` cores |
|---|--:|--:|--:|--:|--:|
| `direct` | 5,000/s | 4,485 | 1,204 ms | 3,588 ms | 4 to 5 |
| `direct` | 5,000/s | 5,021 | 109 ms | 453 ms | 5.4 |
| `deferred` | 5,000/s | 4,969 | 7 ms | 26 ms | 3.8 |
| `deferred`, still clearing its backlog from the start | 20,000/s | 22,128 | 223 ms | 1,942 ms | 4 to 5 |

Raw commands reached 7,000 to 8,400 on the same 8 cores, with or without the index, so `direct` is bound by the server, whose profile is flat. Neither mode has been
shown to reach 40,000 a second. `deferred` spends much of its server time on commands, not on documents: a fourth of the rate took nearly the same CPU. The next step
is one read and one write for all shards of a node. With nine nodes and both servers on about 12 busy cores, `mongod` got under 2 of them, and neither mode held 5,000.

## Small batches and overload

At 3,000 check-ins a second, 32 shards that each called as fast as they could sent tiny batches, and `mongod` used about 1,400 µs for each
check-in. A shard with concurrent callers now starts a round every 10 ms. A lone caller does not wait.

Batches of 1,000 took a starved server over a second, and some passed the 5 s timeout, after which the shard discards its cache. Batches now have
250 writes, and a shard refuses new work once another full batch is queued. Neither change was measured alone.

## One write path, and other writers

0.3.0 deletes `direct`, which the sections above call the default; it is in the history up to the commit "Make write-behind the only way to write to MongoDB".
We first planned a migration that copies intents from MongoDB into the log. None is needed: a document without changes in the log is its record, attachment
included, and the flush that follows a commit or an abort removes the intent. Only the sweep had to list the old index, until it once finds it empty.
Two clusters of 0.2.0, killed under load, test this.

Flushes became transactions for two reasons of correctness. A stale leader now writes nothing, so a deleted document needs no tombstone, which users of `direct`
would have found in their queries. And once the fence has matched, an update that matches nothing proves that another program wrote. Without a tombstone there is no version to say which
edits were flushed, so a replay skips all before the last delete or put. We kept the filter on the version, although `_id` alone is cheaper. None of this was timed.

A dead leader's transaction holds the fence. Its session id could be logged, but the fence document is a simpler place: a leader always raises the fence alone before its first transaction.

Deletes pass the validator. The options were:

| Option | Why not, or why |
|---|---|
| Only an update that matches nothing | A deleted document that is not cached reads as absent, and the next append starts it again. |
| A count of documents in each fence | An exact count scans the collection, and names no document. |
| A change stream for each shard | Each scans the whole oplog. |
| A change stream for each node | Chosen. Its position and findings are in MongoDB, so they outlast every leader and roll back with the data. |

Our own deletes must not count. Reporting every fence update would identify our transactions, but would send each flush to each node. Only a flush that deletes sets a
field that the filter passes. For the same reason the filter drops inserts and updates in transactions, which leaves one gap: a privileged user who bypasses the validator in one.
A finding has a time and a flag, and is not deleted, since a node that lags would report it again.

`status` used to flap under a revoked privilege: the flush failed, the fence alone then rose, and that counted as recovery. A problem now belongs to its document until that document's call succeeds.

The first run of `verify --databases` left three shards unavailable after a failover, each failing with "Remaining timeoutMS is less than or equal to the server's minimum round trip time".
The driver keeps a transaction's deadline in its session until it sends the next command, which it never does once that has passed. Taking a new session after a failed
transaction was not enough, as the second run showed: a successful one just before an outage does the same. The fence alone is now raised outside the session.

## Recognizing flushes, and the window before detection

The filter above missed an insert or update that bypassed the validator in a transaction. A flush is now recognized by its first event, the fence's update.

| Option | Why not, or why |
|---|---|
| Send every flush to every node | The traffic grows with the load times the number of nodes. |
| Store the ids of all sessions that ever flushed | The list needs a rule for deletion, and must roll back with the data. |
| Let the server omit the sessions that the fences name, and recognize any other flush by its fence update | Chosen. It needs no new state, and covers earlier leaders. A node that receives a flush reopens its stream. |

The saved position is a cluster time, taken from the resume token, because a token can name an event that the next filter omits.

Detection was periodic, and tests showed three faults in the half second before it. A read that missed the cache returned the foreign state, beside cached documents
in the old one. A flush appended to a changed document whose version was intact, so the commit left the log and the repair erased it. And a shard that polled only after
an operator had accepted the finding kept its cache for ever. Now a read returns, and a flush commits, only after the stream has been checked up to the time that it saw.
A flush waits inside its transaction, where its writes exclude other writers. A node's shards share each poll. Each shard is told of each finding at least once.

The cost of that wait is not resolved. These are three alternating runs of `bench checkin` at 3,000/s for 10 s, with one MongoDB member, on 32 cores with a load average
near 60. Every audit passed. Higher rates were not measured.

| Version | p50, ms | p99, ms |
|---|--:|--:|
| Before | 8.1, 15.2, 6.8 | 416, 1,065, 161 |
| After | 20.5, 9.3, 6.6 | 1,171, 471, 56 |

Two runs of `verify --databases` had no violation. Their 22 faults included three failovers of MongoDB and one older copy of a database.

A bypassing `$set` keeps a document's version, so an interactive transaction that stayed open across the finding and its acceptance could commit with one document's
old state and another's new one. Each lock now records the store's invalidation count, which a confirmation and a prepare compare. A finding raises the count of its
collection. A restart of the shard's session raises all counts, because the session is then not told of accepted findings. For the same reason a shard neither
confirms nor prepares during an outage. One window remained, and [was closed later](bugs/mixed-reads-after-an-accepted-mongodb-write.md): across shards, a write that was accepted and read on one before the other's next periodic check.
