# Library assumptions and fuzzing

Two questions, asked of code that already passed its tests. Does it assume anything of a library
that the library does not promise? And can a client's input throw on an event loop, which halts the
node, or go unanswered?

## What the libraries promise

| Assumption | What the documentation or issue tracker says | Result |
|---|---|---|
| An ingested checkpoint is durable and atomic | With `move_files`, RocksDB syncs the file, then the directory, then the manifest. One call installs all its files. | Holds. The header with the applied index is one of the files. |
| `deleteRange` need not be atomic with the ingestion | It is not. | Holds, because the log replay deletes the range again. |
| `deleteFilesInRanges` only frees space | It ignores snapshots, and deleted keys can reappear (RocksDB pull request 3059). | Snapshots were handled. But files were dropped *after* the range tombstone was written, so a compaction in between could put part of the tombstone in a dropped file. The order is now reversed. Found by reading; not reproduced. |
| A full disk is temporary | After `ENOSPC`, a flush leaves the database read-only until it resumes by itself. Meanwhile ingestion returns the same status. | Holds: the status becomes `DiskFullException`, and the checkpoint is retried. |
| Jackson accepts only RFC 8259, so `JsonScanner` need not check | | Holds against an independent grammar. |
| Jackson's limits are ours | Its default limits on the length of numbers and names are far below 16 MiB. | They were raised already. Numbers are kept as text. |
| A `StreamConstraintsException` means too deep | The symbol table also throws it for colliding names (jackson-core issues 187 and 191). It also keeps names after the parser closes. | **Wrong.** A flat document with 1,024 colliding names got "more than 100 levels of nesting" over HTTP. The HTTP parser now has no symbol table. |
| An error fits gRPC's trailers | Netty limits a header list to 8 KiB. | Holds by calculation: 500 characters take at most 6.5 KB. |
| A reply fits a gRPC message | A message over the limit ends the whole stream. | **Wrong** in two ways; see below. |
| Netty's idle timeout only closes unused connections | It counts reads and writes, not pending requests. | **Wrong.** It was 5 minutes, and `timeout_ms` can be 10. It is now 11. |
| A renamed or new file is durable | Only after `fsync` of the file and of its directory. | The log, metadata, checkpoints, backups and secrets did both. The configuration file lacked the directory sync, and `export` synced nothing. Both are fixed. |

## PostgreSQL and pgJDBC

Read by a model that did not write `modules/postgres`. Experiments ran on PostgreSQL 15.18 with pgJDBC 42.7.15.

| Assumption | What the documentation or an experiment says | Result |
|---|---|---|
| Only constraints, indexes, triggers and rules can reject a flush | A publication's row filter may use only columns of the replica identity. With such a filter, and with `REPLICA IDENTITY NOTHING`, an `UPDATE` failed. | **Wrong.** `table attach` accepted such a table. Fixed. |
| An `ENABLE ALWAYS` statement trigger sees every writer | The apply process of logical replication fires only row triggers (manual, "Logical Replication: Architecture"). | **Wrong** for a subscribed table. Not reproduced. Fixed. |
| 8,000 bytes of values fit a heap page | Dropped columns stay in the null bitmap. 1,000 `int8` columns and 100 dropped ones took 8,168 bytes; the limit is 8,160. | **Wrong** for such a table. Fixed. |
| The session's settings disable the server's timeouts | `transaction_timeout`, new in 17, also ends a session. | A role's value could fail a backup, with an error. Fixed. |
| A cancelled wait for a standby is visible | The commit succeeds with a warning, which pgJDBC adds to the connection. | Holds. |
| Values survive the driver's switch from text to binary | Nine executions returned the same years 1, 1582 and 9999, -0.0, subnormal doubles, 18-digit decimals, empty and null elements, and text with array syntax. | Holds. |
| Two keys are never one row | PostgreSQL holds -0.0 and 0.0 equal. | Holds: the key encoding does too. |

## Fuzzing

The fuzzers are ordinary seeded tests. The suite runs them briefly; `-Dfuzz.iterations`,
`-Dfuzz.seeds` and `-Dfuzz.requests` run them for longer.

| Test | Property | Longest run |
|---|---|---|
| `WireFuzzTest` | A mutated request is INVALID, or generated protobuf code reads the same request | 100,000 requests and 100,000 batches |
| `JsonFuzzTest` | A mutated HTTP body binds, or gets a well-formed INVALID reply | 100,000 transactions and 100,000 schemas |
| `JsonGrammarFuzzTest` | The document parser accepts exactly the grammar, and the scanner and tree reproduce the text | 100,000 texts |
| `InputFuzzTest` | A mutated CSV, JSON Lines or configuration file is read, or refused by name | 20,000 of each |
| `RequestFuzzTest` | A simulated node answers overlapping requests with extreme values, altered cursors and handles and repeated steps while schemas change, and has the same data after a power loss | 200 seeds of 1,000 requests |

We expected the hand-written decoders to throw on an event loop, and none did. Fuzzing found two
small defects. An error message that quoted a client's text could hold half a surrogate pair;
`TransactionError` now repairs the message, and limits it to 8,192 characters. And a backup request
with a shard code out of range threw an index exception where INVALID is right.

## Small requests with large costs

The serious defects came from asking what the limits do *not* limit. Random input does not find
them, because each needs one thing repeated thousands of times.

- **Results grow when decoded.** The 32 MiB limit counted stored bytes, but a reply repeats each
  column's name in each row and fills in defaults. One scan of a wide table could pass gRPC's 64 MiB.
  A page is now shorter for wide rows, and the gateway stops decoding at 24 MiB of such overhead.
  Counting this on the shards would reject before the commit, which is better, but the count would
  have to travel in every response and prepare record. Refusing at bind time by the worst case would
  refuse many small scans.
- **Checks cost the size of the value and return nothing.** A request may hold 10,000 checks of a
  16 MiB document, and ran them in one iteration of the event loop. Rather than add a limit, a shard
  now returns to its loop after each MiB examined (`ExecutionBudget`), and the timeout does the rest.
  The first version waited on a 1 ms timer, which slowed large requests for nothing.
- **A document's record grew without limit.** Appends did not count toward a rewrite, but each
  change of path stores the path. 200 one-byte appends to two long paths made a record of 801,404
  bytes for a document of 8 KB. Paths now count, and a record whose edits pass both 1 MiB and the
  document's size is rewritten even if that needs a read.
- **Defaults and schemas had no limit,** though the catalog travels in one message. They now have.

## What remains

- Removing elements from the front of an array of millions takes time linear in its length, and a
  commit replays a transaction's edits in one iteration.
- A 64 MiB gRPC message of tiny columns is decoded in full before it is bound. Only each request's
  reply is limited in a unary or HTTP batch, not the sum of them.
- If RocksDB's manifest write fails during an ingestion, its effect after a crash is RocksDB's to
  get right. `RocksManifestFailureTest` injects a full disk there, but no failed sync.
- Backup files are protected by checksums. One that is altered *and* given a matching checksum is
  not validated entry by entry.

## MongoDB and its driver

Read by a model that did not write `modules/mongodb`. Experiments sent raw commands to MongoDB 8.3.7 with the Java driver 5.15.0.

| Assumption | What the documentation or an experiment says | Result |
|---|---|---|
| A read notices a dropped collection | `find` on a missing collection returned an empty batch, even with a hint. | **Wrong** for key scans, which sent no `collectionUUID`. A backup could omit such a collection. Fixed. |
| Only an index with `unique` rejects duplicates | So does one with `prepareUnique` (manual, "Convert an Existing Index to a Unique Index"). Reproduced. | **Wrong.** `collection attach` did not test for it. Fixed. |
| An ordinary index on one field rejects nothing | `{"a.0": 1}` rejected `{a: [{"0": 1}]}` with error 16746. A wildcard index, 200,000 keys in one document and a key of 15 MB passed. | **Wrong** for a path with a numeric part. Fixed. |
| A misspelt URL option is an error | `?tsl=true` connected without TLS. | **Wrong.** Fixed. |
| `runCommand` adds no concern and never retries | Both are required by the drivers' specification "Run Command". | Holds. |
| An ordered `bulkWrite` stops at its first error, and takes `collectionUUID` | The manual lists the field in `nsInfo`. The command succeeded, and the error was its last result. | Holds. |
| A `snapshot` read is majority-committed and of one moment | Yes, but of a "recent" moment, which need not be the latest (manual, "Read Concern snapshot"). | Holds, because the fence shows an older one. |
| `$replaceWith` with `$literal` stores a document as given | It kept a change from 1 to 1.0, and empty, dotted and DBRef names. It accepted 100 levels, 16 MiB less 64 KiB, and 1,200,000 elements. | Holds. |

Tests show that `$unionWith` reads at the outer query's snapshot, and that the role `readWrite` suffices.
