# The participants' side of cohorts

## Problem

In 0.7.0 a check-in cost 9.0 µs in the row participants and their store, and 8.7 in the document participants and theirs. In the [prototype of cohorts](cohorts.md) all members shared one branch,
and rows took 5.0. But its members were decided together and could not wait for a lock, and the product's must do both separately.

## Decision

A batch is a compressed list of ordinary requests. `ExecuteBatch` extends `Execute`, and `Votes` extends `Executed`: each shows one member at a time. A member keeps its branch, its locks and its prepare record,
which already shared one stored segment with the others of its Raft entry. So recovery, cuts, splits, indexes and both external databases needed no change, and no stored format is new.

**The gain is small.** The last run without overload had 7.8 µs for rows and 7.5 for documents, at 200,000/s against 150,000/s for 0.7.0, and before R222 and the removal of the voter lists. The shared branch was not built. I estimate its further gain at 2 µs from the table below.

## Method

Two kinds of runs, on a machine whose other cores were busy:

- **Cluster:** nine processes on 14 cores, 1,000,000 vehicles, 150,000 to 220,000 check-ins a second, with a sampling profiler. Figures are µs for each check-in in the named frames, from one run each. Two of the four runs were overloaded.
- **Node:** five row shards on the real store and inbox, without Raft or sockets, with 900 adds for each shard and tick. Variants ran at the same time. Equal code differed by up to 14%.

## Each change

| Change | Before | After | Evidence |
|---|--:|--:|---|
| The clocks, the shard's state and the header once for a batch | 0.6 | 0.4 | Cluster, rows: decoding, the clock and admission |
| Long messages are preloaded in windows; only 128 commits of a group were | | −7%, −14%, −7%, −13% | Node, four pairs |
| `SeenSequences` | 1.1 | 0.1 to 0.2 | Cluster: the lookups of new attempts. The first figure is overloaded and has both stores; the second is of rows, overloaded or not. |
| A vote is encoded with its prepare (R222) | 0.53 | 0.28 | Cluster, rows |
| The same for documents, whose commits no longer have a callback either | 0.69 | Not shown | The later run was overloaded, so most requests came alone. Their votes are now collected too. |
| No lists of other voters, with the restart epoch | 0.36 | 0 | Cluster, rows |
| A lingering branch keeps its number | 0.26 | Not measured | Cluster, overloaded: after 250 ms each commit needed a lookup by id, and was not preloaded |
| The acknowledgements of a loop's shards share a timer | | Not measured | |

A participant proved an attempt new by its sequence number being the highest. Members and other attempts count in two series, so each read made it link every branch into the hash chains.

## What failed

I expected cache misses to dominate, since a branch is 260 bytes and 30 ms old at its commit. One overloaded cluster run switched among six variants every 310 ms. Each figure is a variant's part of the request handlers' time:

| Variant | Rows | Documents |
|---|--:|--:|
| Unchanged | 1.25 | 0.94 |
| Commits preloaded in one pass for each reference | 1.18 | 0.90 |
| The same, and no preloading of lock buckets for new requests | 1.22 | 0.90 |
| No preloading of commits at all | 1.21 | 0.88 |
| The reused views are replaced often, so that G1 needs no fence for them | 1.21 | 0.89 |
| 208 more bytes for each row branch (documents unchanged) | 1.23 | 0.86 |

All are within the 9% by which equal code differed. So smaller branches would gain nothing, and I did not build them. Compiled code was not the cause either: 3% of the loops' time was interpreted or in C1 code.

| Node runs | Result |
|---|---|
| A row that is written twice in one Raft entry is replaced in place | The applier fell from 200 to 165 ns for each add, and log bytes by 10%. The leader rose by 2 to 10%, which cancels that for three replicas. |
| The parallel collector | −6% and −20% on shared cores; +7% and +12% on idle ones |

## Where the time goes

The cluster at 200,000/s without overload, before R222 and with the lists of voters. No method has over 0.6 µs of its own.

| µs for each check-in | Rows (three adds) | Documents |
|---|--:|--:|
| Decoding, and creating and finding branches | 0.9 | 0.5 |
| Preloading | 1.7 | 1.0 |
| Taking locks | 0.4 | 0.3 |
| Reading the row or head | 0.3 | 0.4 |
| Escrow, or the edit | 0.2 | 0.2 |
| The prepare record or intent | 0.5 | 0.4 |
| Votes, and the callbacks of durable writes | 0.5 | 0.7 |
| Applying the commit, with the cache | 1.1 | 1.8 |
| LZ4 | 0.5 | 0.6 |
| The 5% of reads | | 0.3 |
| Resuming waiters, and probes | 0.1 | 0.4 |
| Other | 1.6 | 0.9 |
| **Total** | 7.8 | 7.5 |

## What to cut next

All are estimates.

1. **One lock owner for the members of a batch that only add,** from which a member is split off when it waits, is probed or stays in doubt: 2 µs. It saves instructions, not misses, and merges a busy row's holds.
2. **Log an appended value once,** not in the intent and again in the body: 1 µs with the followers, and 40% of the documents' log bytes.
3. **Write a document's head with every 16th append:** 0.7 µs; see [flat-document.md](flat-document.md).
4. **Probe later while few probes find a cycle.** Nearly every wait outlasts the 2 ms, and a probe promotes the holder out of its cohort. Starting probes took 0.5 µs under overload.
5. **Fewer inquiries under overload.** Each shard sends 640 a second once branches are 250 ms old, which cost the coordinators 0.3 µs.

## Tests

`LoggedReplyTest` fails if a vote, a repeated vote or an acknowledgement does not await the log, or if a document's early report counts as durable.
`ParticipantProtocolTest` fails if a vote outside a batch does not, and `SeenSequencesTest` if a number is not recorded.
