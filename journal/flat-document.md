# The flat document participant

An append made about thirty objects on its document leader: the command, its edit, three drafts and outlines, two heads, the intent in three forms, tokens, lists and
countdowns. Figures are from `bin/experiment CheckinCost` on four cores of a busy machine. Bytes repeat there; a whole run took 76 to 130 us for each check-in with like code.

## Edits stay encoded

An edit has the same bytes in a command, in an intent and in a body record, so a `Patch` is now a range of an array and an `EditCursor` reads it in place. An edit
becomes an object only when a body must be parsed. The lock table's hold is the attempt's only record of a document, and is the callback of its get and of both CASes.

| Step | Bytes for each check-in in `document.*` on the loops |
|---|--:|
| before | 2,366 |
| encoded edits, reused heads, one hold | 1,032 |
| a document's only edit is stored behind its intent's header, so the draft, the attachment and the commit share one array | 901 |

What remains outlives a message: the branch (230 B, mostly the fields of `Branch`), the intent (115), the hold, draft and patch (150), the key (50), the store's entry for the
attachment (80) and the durability batch (50). The 5% of transactions that read a trip add about 150. The aim of 600 B is missed.

The packages' own CPU time did not fall: it was 2.6% of a run's total before, and 3.8% and 3.4% after the two steps, of a total that other changes had lowered meanwhile. It is the first read of each
record after a round trip. The earlier code preloaded those records, and these runs did not. The largest single item is the lookup of the attachment, about 0.6 us in two cache misses.

With preloading, a last run gave 3.7% (4.6 of 123 us) and 948 B.

Reused views are replaced after 64 KiB, which bounds what they keep alive and keeps them in the young generation. That was not measured by itself.

An intent that the participant did not write itself is now read again at its commit, instead of being kept decoded. That costs one linearizable get after a failover,
and leaves one rule: a vote token that equals the branch's own is applied from memory, and any other from the store.

## Preloading

The hooks of [the row participant](flat-row.md#preloading) also load heads, and the intent and attachment that a commit will use. One run switched variants every 17 ms
and timed each message that a document participant handled. Each figure is 600,000 messages:

| Variant | ns for each message |
|---|---|
| no preloading | 4,311; 3,829; 3,932; 3,645; 3,839 |
| heads only | 4,191; 3,754; 3,917; 3,709; 3,894 |
| commits only | 4,103; 3,934; 3,923; 3,832; 3,783 |
| **both** | 4,090; 3,775; 3,707; 3,750; 3,625 |

That is 3%, in four windows of five, and it was kept. Many appends in this experiment create their trip, and preloading does not cover the lookups that prove a head absent.

## Logging the reading once, and the head's write

To bound the gains, one run switched every 40 or 60 ms between variants. One logged intents without their bytes, which is wrong after a failover. Another wrote each head twice.

| Variant | Document loops, us for each check-in, two runs |
|---|---|
| unchanged | 17.5; 19.3 |
| intents are not logged | 16.5; 19.2 |
| a second head is written | 18.1; 20.2 |

Windows of one variant differ by 1 us and more, and checkpoints are not separated by variant. So each is worth at most about 1 us on the loops. Neither was built:

- **A commit that moves the intent's value into the body** makes each follower find the intent when it applies the commit, on the disk if a checkpoint came between.
- **A prepare that appends to the body, with a commit that only marks it** needs a third mutation, since scans and backups read bodies without heads. That trades one of these costs for the other.
- **No head for a repeated append** derives the size and version from the body record. After a failover the first append to each trip would then read the whole trip, and even short ones took 40 to 70 us on the reader threads.
- **A shorter head** saves nothing that compression does not: its path is the only large part.

## One busy document

One CAS that resolves an intent and writes the next was considered again, and not built. The lock is released when the commit is visible, so the next intent is already in the same
Raft entry as that commit; see [documents](documents.md#one-cas-that-resolves-an-intent-and-writes-the-next). The two rounds that remain are the prepare and the decision.

## Reading a trip

A profile of real processes at 340,000/s gave the document nodes 11.9 us on their loops and 3.2 us on their readers for each check-in. The 5% of transactions that read a trip took about 5.5 us of that,
or 110 us each: 65 in RocksDB, and the rest in wake-ups, in applying and indexing the leader's batches for the lookup, and in walking the memtable's chain twice. Folding the edits into JSON took only 4 us, and the
confirmation 2. Nearly every read missed the cache, because an append dropped the cached body.

**An append now extends the cached body.** [An estimate](flat-storage.md) had promised 30% fewer reads. It assumed that a trip enters the cache when it is read, but it enters when it is created.
`ApplyBenchmark DOCUMENTS 400000 75`, one run of each side by side, in nanoseconds of one node for each check-in:

| Seconds | Disk reads a second | Readers | Loop |
|---|--:|--:|--:|
| 15 to 30 | 5,445 : 2,808 | 725 : 431 | 1,148 : 1,248 |
| 30 to 45 | 5,532 : 3,338 | 811 : 592 | 1,072 : 1,160 |
| 45 to 60 | 6,365 : 3,037 | 1,125 : 730 | 1,074 : 1,073 |
| 60 to 75 | 5,617 : 3,157 | 1,019 : 781 | 939 : 998 |

So reads halve, the readers gain 23 to 41%, and the loop pays up to 100 ns. The reads that remain are of idle vehicles, whose trips outgrow any cache, and each costs 60 to 130 us.

Bodies have a table of their own. In one table an idle vehicle's head is used no more often than its body, so the clock would evict both alike, and a missing head costs every append a disk read.
An append, unlike a removal, must not apply twice. The first version did that when a disk read completed while an append to its key was pending, which `ReplicatedStoreModelTest` found.

The remaining reads did not get cheaper. Single runs side by side, in nanoseconds of the readers:

| Variant | Against the default, in two periods |
|---|---|
| One reader thread and the clock cache | 358 : 359, and 562 : 562 |
| One level with pinned filters and indexes, and no cached data blocks | 440 : 359, and 542 : 562 |
| Blocks of 4 KiB | 567 : 578, and 713 : 711 |
| Blocks of 2 KiB | 547 : 578, and 681 : 711, with 60 to 75% more compaction |

A get probes each run's filter, and for each fragment an index and a block. Loading the blocks is about half of it, and smaller ones did not shorten that.

In `aged`, folding a trip takes about 1 us for each check-in. Most of it scans the stored text, once for each level of the path. That is unchanged.

## The append's cache misses

The largest frame on the loops was the `HashMap` of attachments, 0.7 us. Its table never shrank after a backlog, and its `equals` and collision branches kept the preloading loop from overlapping anything.
It is now an open-addressed table by hash. The callbacks of durable writes are preloaded too. `CheckinCost`, one run of each, scaled so that the row loops take 12 us:

| Frames | Before, us | After |
|---|--:|--:|
| Attachments | 0.84 | 0.50 |
| Callbacks of durable writes | 0.80 | 0.38 |
| Document loops in all | 14.6 | 12.8 |

**Overwriting the cached head through its read's hint,** as rows do, lost 0.2 us in both of two alternating pairs (commits, preloading and cache updates took 2.57 : 2.78 and 2.81 : 3.03 us, with 6 shards). The body's append
still needs the grouped update, which hid the head's misses for free. Not kept.

**A document shard gets only three messages in a sender's run,** so preloading overlapped almost nothing. The inbox now sorts its runs by address, and a group spans senders. One run chose the order at random for each drain.
In its last five periods, nanoseconds of CPU for each message:

| Node | Messages in a group | In arrival order | In order of address |
|---|--:|---|---|
| Document | 2.8 : 10.7 | 3,605; 3,989; 4,398; 3,751; 3,624 | 3,415; 3,742; 4,143; 3,518; 3,388 |
| Row | 8.5 : 21.4 | 1,714; 2,016; 2,146; 1,813; 1,791 | 1,633; 1,950; 2,095; 1,742; 1,752 |
| Coordinator | 20 : 27 | 483; 528; 583; 495; 501 | 488; 527; 577; 500; 495 |

That is 6% on documents and 3% on rows.

**Writing the head only with every 16th append** was bounded again, now with the workers of all replicas. In `ApplyBenchmark` a node's appliers fell from 350 to 255 ns, and its checkpoints by 20 to 260 ns. That is about
0.7 us for each check-in on three replicas, and some compaction. The stored head would give only bounds on the size and the version. An eviction would then change a version under a reader, and the size limit would need the body. Not built.

## The `coordinator` placement

`CheckinCost 3000 500000 1000000 document_participant_placement=coordinator` committed 62,000/s where the default committed 57,000, in single runs. The total CPU time is about the same, and about 4 us move to the coordinators' loops.
With `LoadCurve` on four cores it sustained 35,000/s and not 45,000, which the default did. Beyond saturation it kept 27,000 to 34,000/s, and it recovered at once.
A later pair, after gains in all parts, sustained 50,000 against 60,000/s. That is 83%, in steps of 6 s on a busy machine and without a limit on latency. The first pair gives at most 78%, since it did not find the default's limit.

The worst gap was the three remote calls, each with its first touches on both sides. They had their own batches, so the inbox could preload nothing. Each call is now a message, and the pending ones are in a ring.
Scaled as above, the caller's frames fell from 3.5 to 2.25 us and the server's from 5.4 to 4.5, which includes the attachments' gain.

**Caching each committed version and outline on the participant** removes the next write's get, and R8 allows it. It cost 1.6 us in cache misses. The coordinators' loops rose from 14.4 to 15.2 us and the document loops fell from 11.3 to 10.5,
at the same rate. That moves work to the busier nodes, so it was not kept. Its effect on latency was not measured.
