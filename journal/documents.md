# Documents: storage and intents

## Problem

The store may offer only single-document compare-and-set (CAS), yet a yes vote must mean that the commit cannot fail (R9). So the
participant has to know at prepare that the path is an array and that the result fits the size limit. Reading the document tells
it both, but makes an append cost the document's size, twice. Trips reach 10 KB, and a few reach megabytes.

## Three records for a document

| Record | Holds | Written by |
|---|---|---|
| head | version, size, paths of some arrays | every CAS but a prepare |
| body | a sequence of edits | appended to by a commit |
| attachment | version, intent | put by a prepare, deleted by the commit or abort |

The attachment carries its own version, so a prepare writes one record. It is transient, so it normally dies in the memtable.
An append to the same path as the one before omits the path. With a 100-byte reading and a 10-byte key, both CASes together
write 306 bytes of keys and values.

The first idea for the head was a skeleton of the whole document, with objects' names and each value's type. It proves more,
such as that a member is absent. It was dropped on paper: every append rewrites the head, and a skeleton grows with fields that
appends never touch. A short list of arrays, most recent first, costs one read of the body for each new array.

Bodies stay text. A read parses only the objects on the edits' paths and copies everything else, which also returns numbers
exactly as written. Store code alone, on a hash map in place of the storage engine, three runs each on a loaded AMD EPYC:

| | µs |
|---|---|
| get and both CASes of an append, small document | 0.6 to 1.2 |
| the same, 10 MB document (fewer iterations) | 1.3 to 1.9 |
| read of 100 appended readings | 5.5 to 6.2 |
| put of 10 MB, which scans it for arrays | 15,000 to 41,000 |

## Versions that never repeat (R7)

A counter for each key fails in two ways.

**Lost writes.** A prepare rests on a possibly stale get. That get can show version 8 from a write that a failover then loses, and the next
leader can write another version 8. A CAS expecting 8 would succeed on a body that the attempt never saw. Making stale gets wait for
durability would fix it, at one replication round for each hand-over. Instead each store instance claims an epoch, which forms the version's high
bits. The Raft term would serve too, but starts again after a restore.

**Deletion.** Tombstones keep the counter but never go away, and purging them needs an index and a floor anyway. Instead absent keys share 8,192
in-memory versions, which a deletion raises and a new epoch surpasses. The price is a rare needless retry for a transaction that read an absent key.

## A conflict proves nothing

Over the network a CAS is retransmitted, so it can conflict with itself. The participant therefore reads the document again and looks for its own intent.
Comparing the attempt and the patch is not enough. A second participant can prepare the same attempt on a later version, and the first would then vote with
results read from the earlier one. The intent holds its base version for that reason, at 2 or 3 bytes.

A participant that meets an intent of the attempt that it is running marks the attempt prepared at once. Otherwise a lock timeout would abort it locally and remove
an intent whose vote the coordinator may already have counted (R2).

## Inherited intents are not in the lock table

Giving an inherited intent its lock would show the wait to the deadlock detector. But the finder already holds that lock, others may be queued, and the owner
may need it to repeat its prepare. The finder instead releases the lock and waits for the owner to end. A cycle through such a wait is invisible, so the wait is
limited to 500 ms. It can arise only just after a failover.

## One CAS that resolves an intent and writes the next

A hand-over on a hot document took three replication rounds: prepare, decision, commit. One CAS for a commit and the next prepare would save the third,
but ties the outcome of one attempt's write to another's. The same round is saved by releasing the lock as soon as a stale get shows the commit, since the
next prepare then follows it in the log without waiting. If the commit is lost, so is the version that the next holder read. That is what was built, and the
combined CAS was not: all that it could still save is one 12-byte deletion.

Simulated, 500 appends queued on one document, 0.1 to 0.5 ms one way and fsync up to 1 ms:

| Placement | Uncontended latency | Release when durable | Release when visible |
|---|---|---|---|
| `store` | 3.0 ms | 240/s | 334/s |
| `coordinator` | 4.5 ms | 159/s | 195/s |

The extra get is made only when someone waits.

## Where the participant runs

Three alternating runs of `bin/twofold bench checkin --rate 40000 --warm-up 10 --duration 8 --vehicles 200000 --set document_participant_placement=P`,
on 32 cores of an AMD EPYC that also ran low-priority work. Every audit passed. The runs are too short for the JIT compiler to finish, so they
compare the placements and are no figure for either.

| Placement | p50 ms | p99 ms | CPU µs a commit, coordinator nodes | document nodes |
|---|---|---|---|---|
| `store` | 11.5, 9.8, 10.9 | 35, 34, 34 | 166, 145, 164 | 112, 100, 110 |
| `coordinator` | 15.8, 12.8, 13.8 | 52, 41, 33 | 183, 181, 188 | 96, 89, 102 |

`store` is the default: its median is 3 to 4 ms lower in every pair. The total CPU does not differ beyond the spread.

## Large documents

Trying 16 MiB documents on real processes led to two changes.

- The remote store dropped a response once it had resent the request, first after 100 ms. On a busy machine three reads of one such document did not finish in 30 s. It now accepts
  the response to any copy.
- One 16 MiB write that was still replicating counted as congestion, so the next append was refused. Congestion now needs a backlog of batches as well.

A `set` scanned the document on the shard's loop, to validate and again to commit, and so did a `get`. Three ways to bound that:

- **Storing a tree of records** makes a `set` cheap, but changes the format, the backup and the cost of every append.
- **Scanning in slices between iterations** needs a resumable parser.
- **Parsing on a worker** (chosen). The store computes a patch's records as a pure function of the head and the body, and compares the version
  again before it writes. The participant has the worker expand the paths that its commands use, and then edits the tree on the loop, so a
  request with many edits changes threads once. A shard reads one large body at a time, or 200 readers would queue 2 GB.

CPU time of the longest loop iteration of a transaction on a 10 MB document that is in the memtable. Medians of 9, in three alternating runs:

| ms | Before | After |
|---|---|---|
| `set` | 31, 36, 32 | 5.0, 3.8, 2.6 |
| `get` of one field | 23, 20, 17 | 4.7, 3.4, 3.3 |
| `put` | 24, 25, 14 | 14, 8.2, 11 |

What remains is copying. The simulator runs half of its seeds with `document_inline_size` at 64 bytes.

## CPU of an append

The microbenchmark above suggested 1 µs. A profile of a cluster at 90,000/s showed about 13 µs on the leader, storage lookups included: an attempt is touched
four times, milliseconds apart, and is cold each time. A second microbenchmark ran the whole participant with 200 attempts in flight, flushed the L2 cache
between phases, and created a document in half of the appends. Three alternating runs of three samples:

| | µs | Allocated | Head lookups |
|---|---|---|---|
| before | 4.2 to 5.7 | 6.7 KB | 3 |
| after | 2.8 to 4.8 | 4.3 KB | 2 |

Three changes were measured together: the attachment's entry keeps the head for the commit, an append that creates a document computes its size without a tree,
and records are encoded through one reused buffer.

A later round changed four more things together: a CAS reuses the head that its get has just read, decoded paths are shared objects, an attempt's
single intent needs no map, and the leader applies its writes in bulk. With the real storage layer under the participant, allocation fell from 4.35 to
3.5 KB for each append. The time could not be resolved on a machine with other load: in six side-by-side pairs with flushed caches the old code
took 12 to 17 µs and the new code 9 to 16, and each won some. On a quieter machine the old code took 2.6 µs with a warm third-level cache and 6.3 µs without.

An append logs 303 bytes, of which the reading is 200, because it is in the intent and in the commit. A mutation that moves the intent's value
into the body would save a third. It was not built: replicas would have to keep the values of stored transient records in memory.

## Sweeps that stalled the loop

At 40,000/s the document loops had iterations of 4 to 13 ms several times a second. Reading the code gave a cause: the sweep for intents scanned
a keyspace every 2 s, and the first scan of a new memtable visits all its records. The sweep for dropped collections also sorted the recent heads.
The first now lists the attachments that are in memory anyway, and the second runs only after a drop. The iterations were not timed again.

## Binding

Binding costs 1.2 to 1.7 µs and 2.5 KB. Reading strings as character arrays instead of `String`s changed nothing
measurable and was reverted. A hand-written parser in place of Jackson was not tried.

It was tried later. `JsonValidator` checks the bytes and writes the canonical form in one pass: 0.72 µs and 680 bytes for a reading, against 1.14 to 1.40 µs and
1,616 bytes with Jackson. A cheaper fingerprint was ruled out, since old ones are stored. On a million mutated texts both parsers accepted the same ones and gave the same bytes.

## The append, a third time

These figures are single runs on a loaded machine, where the same code varies by a third.

Attachments now share one transient record for each Raft entry, a committed attempt ends as soon as its write is visible, and heads, intents and callbacks are
preloaded in groups. At 40,000/s on 6 shards, the work after a write became durable fell from 4.1 to 1.7 µs, and part of it moved to the commit. The loops as a
whole took 28 and 30 µs, in a second run in which unchanged roles cost 25 to 35% more. So the gain is not resolved, and the aim of 5 µs is far off: the profile is flat.

Shorter commands and heads were not built. Commands are not logged, and compression of log entries removes the repeated paths: 138 bytes an append remain on each replica.

Checkpoints that never rewrite old readings were not built either. In `aged` at 30,000/s with 300,000 vehicles, the threads that write checkpoints took 1.3 µs for each check-in,
and those that read trips for the 5% of comparing reads took 12.4, since a trip's readings lie in many sorted runs. Less compaction would add runs. That profile
shows no disk read for an append. It is too short to include a large compaction.

## The remote store

Each call was a message with two timers. Calls now travel in one batch for each loop iteration, under one timer, and resends wait for twice the last latency.
At 40,000/s the `coordinator` placement took 308 µs for each check-in, and `store` 258 and 320 in two other runs. At 20,000/s it kept full goodput when a document node was killed.
Overloaded from a cold start it committed 276 a second where `store` committed 13,300. One suspect was the timer, which visited every pending call each 25 ms. It now slows down; the run was not repeated.

## Write groups

A busy document changes hands once for each prepare and decision, so a shorter hold could at best double its rate.

| Option | Verdict |
|---|---|
| Appends share the lock, in order of commit | Not serializable: two transactions can order themselves differently on another key. |
| Appends share the lock, in order of prepare | Needs several intents on one document, and votes that wait for other transactions. It changes R6, R8 and R10. |
| Waiting transactions share one attempt (chosen) | Participants see one ordinary attempt, and no rule changes. |

With 64 callers, `hot-document` went from 166 to 1,158 appends a second, and their median latency from 332 to 53 ms. A group is as large as the waiters on
one coordinator shard, so the gain should grow with the callers and shrink with the number of shards.
