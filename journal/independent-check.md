# Independent check

The simulator, the history checker and `verify` share their authors' assumptions with the code. This check took its promises from the
requirements, the README, [the guarantees](../docs/guide/guarantees.md) and [the API](../docs/reference/api.md), and tested them from outside: over HTTP,
with a Python client and checker that share no code with Twofold and are not in the repository. For 0.1.0 it ran twice: first on nine processes of
`local start`, then on the final code, also on separate machines. The checks of [0.2.0](#release-020) and [0.3.0](#release-030) are at the end.

## Method

Forty sessions work on 1,500 skewed keys. Each key has a counter row, a document with a list of ids, and a partition with one row for
each id. A write changes all three for one to three keys, so any read tells exactly which writes it saw. The sessions mix one-shot and
interactive transactions, reads, scans, bounded adds, failing checks, rollbacks, abandoned leases, 5 ms timeouts, concurrent and late
duplicates, outcome queries and resolves. Every call is recorded with its send and receive times.

The checker resolves every open id, reads everything, and builds one graph of write, read and real-time dependencies. To test it, one
recorded read was made stale by two writes; it reported the cycle.

One damaged disk proves little, because the two intact replicas outvote it. So most disk faults ran as a **stale majority**: pause
replica B for 3 s, pause C, damage A's disk, then resume B and start A. A and B form a majority that lacks acknowledged writes, and must
refuse to serve until C resumes 8 s later. The damage was an empty or old directory (with and without the shared-memory witness), an old
or missing log, old or missing checkpoints, or one flipped bit in the log.

The second check added table scans against writers. Sessions page through the partitions' table, one page or three in a transaction, and
each key inside a page counts as a read, also an absent one. Forty token rows move by a delete and an insert, and a paged scan in one transaction
must see each exactly once. Half of the ids have no time. After the load, every one-shot request that returns no results is sent again.

In each run of the second check, three recorded reads were in turn made stale by one acknowledged write: a row, a page and a token.
The checker reported a cycle every time.

## Second check: the final code, `35ac674`

It began on `8325f87` and `8d58ef4`. Since `8d58ef4`, only the fixes of findings 6 (`26b7a97`) and 7 (`35ac674`) changed the code.

### Separate machines

Each run had nine virtual machines of 4 cores, TLS, 4,000 keys, one machine for the sessions and one for `bench` with its audit.
A power loss drops unsynced writes. Most restarts after one also deleted the witness, as a reboot does.

| Cluster | Settings | Load beside the sessions |
|---|---|---|
| Default | Only `frames_per_second=3000`, which the others share | `checkin`, 40,000/s |
| Small | 48 MiB of memtables, 16 MiB of read cache, 32 MiB of block cache, 32 MiB of log | `checkin --untimed-ids`, 15,000/s |
| Alternative | `wound_wait`, 256 MiB of memtables, 128 MiB of log; coordinator placement except in plan B | `mixed`, 12,000/s on 100,000 vehicles |

| Plan | Code | Faults |
|---|---|---|
| A, 110 s | `8325f87` | Power loss of all machines; a kill |
| B, 480 s | `8d58ef4` | Power loss of one machine (twice), of each role, and of all (twice); two partitions and two one-way partitions; a 20 s pause; a kill |
| C, 570 s | `26b7a97` | One clock 40 days ahead; a machine destroyed and replaced empty; a stale majority; packet loss and reordering; SIGTERM; an empty disk. Power loss of all and a kill of all came after the load. |
| D, 340 s | `35ac674` | Every node restarted on an unsynced copy of its directory, then power loss of all; a stale majority; a one-way partition; an empty disk, and 12 s later power loss of all; power loss of the coordinators |

| Plan | Cluster | Seed | Calls | Committed ids | Violations | Audited readings | Failed check-ins |
|---|---|--:|--:|--:|--:|--:|--:|
| A | Default | 9210 | 56,881 | 7,274 | 0 | 3,088,778 | 19% |
| | Small | 9211 | 61,477 | 9,496 | 0 | 1,286,591 | 13% |
| | Alternative | 9212 | 50,303 | 5,286 | 0 | 5,509,688 | 65% |
| B | Default | 9310 | 285,850 | 37,364 | 0 | 14,905,748 | 21% |
| | Small | 9311 | 323,452 | 53,587 | 0 | 6,465,238 | 9% |
| | Alternative | 9312 | 400,384 | 63,942 | 0 | 10,033,044 | 12% |
| C | Default | 9410 | 329,473 | 64,698 | 0 | 20,720,307 | 7% |
| | Small | 9411 | 470,442 | 88,767 | 0 | Not audited | |
| | Alternative | 9412 | 482,990 | 89,558 | 0 | Not audited | |
| D | Default | 9510 | 195,236 | 22,530 | 0 | 9,443,080 | 29% |
| | Small | 9511 | 210,821 | 29,171 | 0 | 4,242,269 | 15% |
| | Alternative | 9512 | 154,234 | 18,216 | 0 | 7,380,310 | 46% |

Every audit that ran passed. The plans stop whole roles on purpose, so many check-ins fail. In seeds 9411 and 9412, finding 7 kept a row node
down and `bench` gave up; their histories were checked after that node had been restarted empty. In seed 9311 the nodes wrote
thousands of checkpoints, installed 125 snapshots, read from disk millions of times and built over 100 Bloom filters.

### One machine

Each run had a virtual machine of 8 cores, with nine nodes and the load on it.

| Seed | Code | Setup | Faults | Calls | Committed ids | Violations |
|--:|---|---|--:|--:|--:|--:|
| 9202 | `8325f87` | 8 MiB of memtables and of log, beside 5,000 audited check-ins/s with untimed ids | 11 | 176,194 | 20,429 | 0 |
| 9402 | `26b7a97` | The same | 11 | 189,735 | 23,445 | 0 |
| 9201 | `26b7a97` | Defaults | 18 | 470,452 | 65,765 | 0 |
| 9501 | `35ac674` | Defaults | 15 | 401,318 | 53,454 | 0 |

A first run of seed 9201 stalled in the script. A node refused its log after a flipped bit, as [documented](../docs/operations/disks.md#damaged-data),
and the script waited for it. The script now requires that message, empties the directory and restarts the node.

| `verify --duration 400` seed | Code | Rate | Transactions | Faults | Violations |
|--:|---|--:|--:|--:|--:|
| 9203 | `8325f87` | 2,000 | Stopped by finding 6 | 9 | |
| 9204 | `8325f87` | 15,000 | 2,858,876 | 35 | 0 |
| 9203 | `26b7a97` | 2,000 | 732,510 | 37 | 0 |
| 9403 | `26b7a97` | 2,000 | 739,511 | 35 | 0 |
| 9404 | `26b7a97` | 15,000 | 3,205,044 | 35 | 0 |
| 9503 | `35ac674` | 2,000 | 785,175 | 33 | 0 |

### Simulator

| First seed | Seeds | Code | Failed |
|--:|--:|---|--:|
| 770000000 | 30,000 | `8325f87` | 0 |
| 880000000 | 100,000 | `8d58ef4` | 0 |
| 881000000 | 100,000 | `26b7a97` | 0 |
| 882000000 | 100,000 | `35ac674` | 0 |

## Promises

| Promise | How the second check tested it | Result |
|---|---|---|
| Durable | Each COMMITTED id is in all of its final lists, rows and counters, also after all machines lost power | Held, but see finding 7 |
| Never partial | Every read, also in transactions that aborted later, is a prefix of the final list and a node of the graph | Held |
| Strictly serializable | The graph has no cycle, also when clients reach an isolated coordinator. Scripted races cover phantoms, absent keys and bounded adds. | Held |
| A table scan locks its page's range, and little more | 2,400 to 9,900 scanning transactions in each run of plans B to D. Scripted inserts and deletes in, before and after a page, and 300 open ranges. | Held |
| At most once for each id | No id is listed twice or has two outcomes, no aborted id is listed, and only one reply lacks `duplicate`, also with cold caches after failovers | Held |
| A resend repeats the outcome | Results and error codes are compared across all replies, also after a column was added and after a table was dropped | Held |
| A read-only id is checked but not used up | Scripted with unused, committed, resolved and expired ids | Held |
| Resolvable within 30 s | Every id left open was resolved after the run: up to 34,111 ids, and in at most 25 s for all of a run's ids | Held |
| Refusals, never wrong answers | Each status has its HTTP code. With two of three row nodes paused, 100 of 100 document transactions committed and a mixed one got RETRY; likewise the reverse. | Held |
| Faults cost only time | Commits resumed 9 to 18 s after all nine machines lost power, of which they were off for 3 to 5 s | Held, but see finding 8 |
| Old or empty disks catch up first | Stale majorities on one machine and on nine; replaced machines of each role | Held |
| A damaged checkpoint repairs itself | One bit flipped in every SST file of a node, for each role. It quarantined 4 to 32 replicas and settled. | Held |
| A paused coordinator blocks nothing for long | The longest time without a commit in a 20 s pause was 1.2 s | Held |
| No guarantee depends on clocks | No id expired while one coordinator's clock was 5 days past `outcome_retention` | Held |
| Ids expire and never run again | With 20 s of retention, both forms of timed id gave EXPIRED. An expired id stayed so after retention was raised, and after a restore. | Held |
| Calls, operations, statuses, codes and limits | 987 assertions, including the limits of a batch's results and concurrent writes to a 2 MiB document | Held |
| Columns are added under load | Each was at once visible through another node | Held |
| Backups are consistent | A backup under load had every earlier acknowledgement and no half transaction. Export and restore agreed with it, a replay applied only the missing ids, and a damaged file was refused. | Held |
| Commands | `local`, `init`, `node` with TLS and tokens, `status`, `cluster wait`, `bench`, `backup`, `restore`, `export`, `verify` | Finding 6 |

Only the simulator and the test suite cover adding and removing nodes, the metadata survey, full disks and torn writes. gRPC ran only through
`bench` and `verify`.

## First check: one machine, up to `3899af6`

| Run | Code | Faults | Calls | Committed ids | Violations |
|---|---|--:|--:|--:|--:|
| Seed 9101 | Before the fixes | 7 | 152,243 | 22,977 | 0 |
| Seed 9102 | Before the fixes | 11 | 251,192 | 38,948 | 0 |
| Seed 9103, beside 40,000 check-ins/s | After fixes 1, 2 and 4 | 4 | 72,783 | 12,423 | 0 |
| Seed 9104, partly damaged disks and 4 MiB of log | After fixes 1, 2 and 4 | 6 | 159,474 | 26,063 | 0 |
| Seed 9105, beside 40,000 check-ins/s | `3899af6`, all fixes | 4 | 64,309 | 9,509 | 0 |
| Seed 9106 | `3899af6` | 3 | 149,789 | 30,761 | 0 |

The faults were kills of one node and of all, pauses of up to 20 s, replaced disks and 15 stale majorities. In seeds 9102 and 9106 the last
fault outlasted the load. The check-ins' own audits passed, over 1,865,236 and 1,563,511 readings; 14% and 30% of those check-ins failed,
nearly all refused as OVERLOADED, in runs that made shards unavailable on purpose.

| `verify` seed | Code | Transactions | Faults | Violations |
|---|---|--:|--:|--:|
| 771031 | Before fixes 1 to 3 | 74,712 | 2 | 0 |
| 771032, 40,000/s | Before fix 3 | 2,058,186 | 9 | 0 |
| 771033, 40,000/s | `3899af6` | 1,817,746 | 7 | 0 |

The simulator passed 400 new seeds, from 990100001, after the last fix. Other work shared the machine throughout, so times are upper bounds.

It made 658 API assertions, and led to findings 1 to 5. It did not cover power loss, separate machines or clock jumps.

## Findings

1. **Coordinator nodes had no `twofold_prepared_attempts`.** The one test of it ran all roles in one node. Every node now has the
   metric, and a coordinator shard counts the attempts that it drives through two-phase commit.
2. **An idle participant granted locks to a replaced coordinator,** for up to 25 ms, against R5. It learned of terms in its sweep, which
   runs only while it has attempts. No answer was wrong. It now reads the terms when a request ends its idleness.
3. **A committed id was answered INVALID** once one of its tables was dropped, although its other writes remain. It now gets ID_CONFLICT
   with the outcome.
4. **`TWOFOLD_NODE_JAVA_OPTIONS=-Xmx1g` stopped every node,** because the computed `-Xms` was larger.
5. **A resend's rows show columns that were added later,** with their defaults. Exact repetition needs the schema version in each stored
   outcome. This was documented at first, and fixed before the second check.
6. **`verify` failed with "Address already in use".** Temporary clusters used ports up to 17,400, and the host's ephemeral ports began at
   16,384, so a restarting node found its port taken. Automatic ports now end below 16,000.
7. **A node acknowledged writes on top of files that were never synced.** An old disk was put in place with `cp -a`, and a power loss
   three minutes later emptied `log/identity`. The node refused to start, so no answer was wrong, but the same on two replicas would have needed a backup.
   A node now syncs its data directory at start. The simulator does not run that code, so plan D and `NodeProcessTest` test it.
8. **Coordinator placement recovers slowly from a backlog. Not fixed.** After all nodes restarted under `mixed` at 12,000/s, retries kept
   the cluster near 5,000 commits a second for over a minute, in one run until the load ended. It happened with both deadlock policies, and on
   the final code. With the default placement, the same machines were back at the full rate within 30 s.

Also documented: `timeout_ms` can be exceeded by 1 s when a coordinator is silent, and an INVALID step leaves its transaction open.

On one 8-core machine, nine restarted nodes are short of CPU until their code is compiled. In the first run of `verify` seed 9203, a kill of
all nodes was followed by about 40 s with almost no commit.

## Second reading of changed tests

| Change | Judgement |
|---|---|
| `successorFreesUnpreparedLocks…`: 10 ms became 200 ms | A weakening, and it hid finding 2. The 10 ms are back, and the test also requires that nothing waits for a lock. |
| `thousandsOfWaiters…`: 20 ms became 200 ms | A needless weakening. The 20 ms are back. |
| `commitIsResentThrough…` waits 5 s for a resend | Too loose: resends back off to 1,600 ms, and the slowest came after 1,587 ms. The limit is now 1,650 ms. |
| `readerThatStallsOnAnIntent…` accepts a repeated inquiry | As strict: it requires one distinct inquiry, and an abort for each copy. |
| The workload gives no id to a read-only one-shot transaction ([78 violations](failover.md)) | Right. With that rule undone, 40 simulated seeds gave 568 violations, and each named such an id. Five were cycles, which vanished once such a request no longer shared its id with a write, whose commit time it had falsified. The fix changed what is sent, not what is checked. |

## Release 0.2.0

`verify --rate 1000` ran all ten node faults on nine processes of one loaded machine, with the built-in stores. For the first 230 s, 16 HTTP sessions of a new Python
client recorded every call beside it. Each write changes the counter rows and the id lists of up to three of 150 skewed keys. In both runs, one read made stale on purpose gave a cycle.

| Seed | Code | Faults | `verify` transactions | Recorded calls | Committed ids | Violations |
|--:|---|--:|--:|--:|--:|--:|
| 20801 | `9dfc76c` | 22 | 345,079 | 18,413 | 2,169 | 0 |
| 20803 | `1ae547b` with the fix of finding 2 | 66 | 497,921 | 54,188 | 11,666 | 0 |

| Promise | What the record shows |
|---|---|
| Durable | Each COMMITTED id is in all of its final lists, and no ABORTED id is in any |
| Never partial | Each counter equals its list's length in every read, 2,939 of them in abandoned transactions |
| Strictly serializable | The graph of write, read and real-time dependencies has no cycle. It includes 844 snapshots. Only `verify` scanned. |
| At most once for each id | 19,223 requests were resent after the load. No id is listed twice, has two outcomes, or has two replies without `duplicate`. |
| Resolvable within 30 s | All 4,690 and 4,985 open ids were resolved in 22 and 15 s, while the faults continued |
| Refusals, never wrong answers | No write got INVALID, ID_CONFLICT or EXPIRED. On another cluster with its row node paused and `maxInFlight` at 500, 395 of 400 document transactions committed; 5 of the first 100 got OVERLOADED. |
| Faults cost only time | All of the above, with empty and old disks among the faults |
| The feed has each commit once, in order | In seed 20803 it had exactly the committed ids, and replayed to the final rows and lists |

Power loss, wrong clocks, expiry, separate machines and external databases were not covered.

### Findings

1. **Idle connections halted a node.** With 2,048 file descriptors, 2,200 connections to the gRPC or the peer port left none for storage. Every port now has a limit.
2. **Damage to a busy log's last frame passed for a torn write** ([disk bytes](disk-bytes.md)).
3. **A crash during a change of bounds left rows outside them** ([columns](columns.md)).
4. **Changes without a token** applied after a short pause, and were refused needlessly after a long one ([delayed requests](delayed-requests.md)).
5. **A reused change token** reported success for a different change with the same 32-bit hash.
6. **A foreign directory of 0.1.0** joined an unfinished upgrade ([lineage](lineage.md)).
7. **A log on its own volume** took its direct I/O and its free space from the data directory's volume.
8. Imported catalogs used up the schemas' limit, and `local start` waited three minutes for a lost shard.

### Changed tests

| Change | Judgement |
|---|---|
| `shardThatIsDamagedOnEveryNode…` let the metadata shard survive | Weaker. It now forces that shard's checkpoint, and requires it and both document shards to stop. |
| `dropsMessagesForALoopThatIsStuck` tests the inbox alone | Weaker: nothing covered the count of drops. A second test does. |
| `verify` waits for each shard's database separately | Stricter for a shard without a leader, which used to pass. Weaker for availability: the shards need never be stable together. |
| `leadershipsReturnSlowly…` has shorter times | Follows the faster return of leaderships, with the same counts |
| `longCycle…`, `droppedCollection…`, `floorIsReplaced…`, and the new messages and incompressible data of `SelfHealingTest` | As strict |

## The fixes of 0.3.0 for the built-in stores

A reader who wrote none of them read the fixes for scans, snapshots, imports, bounds, change tokens and full disks, and sent generated requests to nine processes on one machine.

| Check | Result |
|---|---|
| 1,500 simulator seeds from 731000000, at `9e27565` | All pass |
| 44,835 HTTP calls with altered handles, cursors and snapshot names, extreme values and concurrent schema changes; about 10,000 random gRPC messages | No halt and no internal error. One step got no reply within 8 s. The probable cause is that each restart after a schema change renews the gateway's timeout. |
| Transactions that combine thousands of scans with up to 80,000 other operations | The findings below |
| `nodeThatIsWarmingUp…`, `evacuatedFounders…` | As strict as their originals. The second now checks its precondition on every founder. |
| The pause tests of `DelayedChangeTest` | Two tested the deleted detection of pauses. A drop without a token is now refused at any delay, which `ColumnsTest` checks over HTTP. |

1. **Confirming document scans built a key set for each range at once.** 1,000 scans and 10,000 later gets allocated 484 MB. Ranges are now checked 64 at a time, with no sets.
2. **A shard's page of a row scan included all of the transaction's own writes in the range.** After 40,000 puts, 65 scans with `limit` 1 aborted with `TOO_LARGE`. The page is now cut by count and bytes.

Each scan still visits all of its transaction's keys on the shard: after 60,000 gets, 5,000 document scans took 8 s, with no election.
The Java client, external databases and faults on real processes were not covered.

## Release 0.3.0

The transaction path had just been rewritten, and review fixes were still arriving, so each run names its commit. Whoever ran this check wrote none of that code.
Every cluster had nine processes on one machine of 8 cores. Except for seed 30905 and the HTTP client's runs, that was a virtual machine of its own, where `javac`
compiled the commit into one jar. *Small* means 8 MiB of memtables, 16 MiB of log, and 4 MiB each of read cache and log cache.

| `verify` seed | Code | Setup | Rate | Transactions | Faults | Violations |
|--:|---|---|--:|--:|--:|--:|
| 30905 | `e6e64bb0` | `--databases` | 300 | 192,094 | 15 | 0 |
| 30901 | `2a16d68f` | Defaults | 2,000 | 525,467 | 29 | 0 |
| 30902 | `2a16d68f` | Small, coordinator placement | 2,000 | 475,016 | 25 | 0 |
| 30903 | `2a16d68f` | Small | 15,000 | 2,592,808 | 29 | 0 |
| 30904 | `2a16d68f` | Coordinator placement | 8,000 | 1,798,779 | 28 | 0 |
| 30931 | `9252a59d` | Small | 5,000 | 798,672 | 19 | 0 |
| 30932 | `9252a59d` | Small; only empty and old disks, pauses and isolation | 5,000 | 1,059,864 | 20 | 0 |
| 30933 | `9252a59d` | Small, coordinator placement; only kills, pauses and cut links | 5,000 | 1,019,074 | 40 | 0 |
| 30934 | `9252a59d` | One shard of each role | 2,000 | 428,357 | 32 | 0 |
| 30971 | `2d721397` | Defaults | 2,000 | 372,389 | 20 | 0 |
| 30972 | `2d721397` | Small | 10,000 | 1,358,126 | 13 | 0 |
| 30973 | `2d721397` | Small, coordinator placement | 5,000 | 551,902 | 16 | 0 |
| 30981 | `9b7b1b20` | Small | 5,000 | 394,064 | 9 | 0 |
| 30982 | `9b7b1b20` | Small, coordinator placement | 2,000 | 158,680 | 7 | 0 |

| `bench`, small | Code | Rate | Audited readings | Failed check-ins | Audits |
|---|---|--:|--:|--:|---|
| `failover`: a coordinator killed, paused, isolated and cut | `2a16d68f` | 15,000 | 766,284 to 768,056 each | None in the first three; not read for the fourth | Pass |
| `failover`: a row node and a document node killed | `9252a59d` | 15,000 | 767,807 and 765,958 | None | Pass |
| `mixed` | `2a16d68f` | 10,000 | 5,665,718 | None | Pass |
| `mixed`, coordinator placement | `2a16d68f` | 6,000 | 5,362,161 | None | Pass |
| `hot-depot` and `deadlock` | `9252a59d` | 3,000 | 108,013 and 120,726 | None | Pass |
| `exclusive`, 200,000 vehicles | `9252a59d` | 3,000 | 77,190 | 26% | Pass |

| First simulator seed | Seeds | Code | Failed |
|--:|--:|---|--:|
| 930000000 and 930100000 | 10,000 each | `2a16d68f` | 0 |
| 932000000 | 15,000 | `2d2393bb` | 1: finding 1 |
| 933000000 | 13,500 | `2d721397` | 1: finding 2 |
| 934000000 | 13,200 | `9b7b1b20`, with both fixes | 0 |

`verify` has no stale majority and no long pause, does not use HTTP, and does not time a resolve. So a new Python client recorded 16 HTTP sessions on 120 skewed keys, beside 1,000 audited
check-ins a second, with 8 MiB of memtables. The faults were a 20 s pause of a coordinator, a pause of two row nodes, a stale majority of each role with an old or an empty disk,
and a kill of all nodes. In each run, one read made stale on purpose gave a cycle.

| Seed | Code | Placement | Calls | Committed ids | Resent ids | Resolves | Slowest resolve | Violations |
|--:|---|---|--:|--:|--:|--:|--:|--:|
| 30960 | `9252a59d` | Store | 57,054 | 8,950 | 10,213 | 7,524 | 16.8 s | 0 |
| 30961 | `2d721397` | Coordinator | 35,296 | 3,767 | 5,903 | 5,801 | 20.0 s | 0 |

| Promise | What the client's record shows |
|---|---|
| Durable | Each COMMITTED id is in all of its final lists, and no other id is in any |
| Never partial | In every read, each counter equals its list's length and the list is a prefix of the final one, also in transactions that did not commit |
| Strictly serializable | The graph of write, read and real-time dependencies has no cycle. It includes snapshots. Only `verify` and the simulator scanned. |
| At most once for each id | Every one-shot write was resent after the load. No id is listed twice, has two outcomes, or has two replies without `duplicate`. |
| Resolvable within 30 s | Each open id was resolved at once, during the faults. The slowest time includes the outage itself. |
| Refusals, never wrong answers | No write got INVALID, ID_CONFLICT or EXPIRED. With two of three row nodes paused, 40 of 40 document transactions committed. |
| Faults cost only time; old and empty disks catch up first | All of the above, through the stale majorities |
| The feed has each commit once, in order | For each key, the feed's ids equal the final list |

Only the simulator covered power loss, wrong clocks, expiry and membership changes. No run had nodes on separate machines.

### Findings

Both were valid snapshot reads that a misconfigured node refused as INVALID, from its own state alone (R20, R23). Neither returned or lost data.

1. **A node on another cluster's directory used its own catalog** (seed 932003832), because its version happened to equal the snapshot's. The answer was `UNKNOWN_TABLE`. A node now takes
   a snapshot's catalog only from its views, once for each change of version. The first test of this passed without the fix, since it guessed the version that the directory had stored. It now tries each.
2. **An empty node with wrong shard counts called the snapshot's name malformed** (seed 933002518). It now answers RETRY with `SNAPSHOT_LOST`.

Both tests in `OperatorMistakeTest` fail without the fixes. Three other things cost time:

- In seed 30905, other work shared the cores, and for a minute so did a second cluster that was starting. After the kill of all nodes, `verify` waited about two minutes for every node to be healthy.
  When sampled, the status said that MongoDB gave no answer within 2 s and that its flushes were 34 s behind. Commits had resumed after 27 s. That second cluster (seed 30906) was stopped before it served.
- At 15,000/s on 8 cores, `in_doubt_free_ms` was 3.1 to 3.7 s after a coordinator was killed, paused or isolated.
- `exclusive` failed a quarter of its check-ins with no fault. Its 40 depots each got 75 exclusive locks a second, which is the probable cause; it was not examined.

### After the last changes to the commit path

All runs are of `a43394cc`, on one machine of 32 cores, by someone who wrote none of those changes.

| Check | Result |
|---|---|
| `.ci/run` | 1,873 tests, no failure. The fixture writer is skipped, as always. |
| `bin/simulate --count 10000`, from seeds 81000000 and 82000000 | All seeds pass: 2,087,352 and 2,043,224 transactions |
| `verify --duration 180`, seed 626930310, beside the simulator | No violation in 910,228 transactions under 25 faults |
| `verify --duration 120`, seed 1944941461: small, coordinator placement | No violation in 670,426 transactions under 24 faults |

Both `verify` runs had all ten kinds of node fault. They cover the seven [guarantees](../docs/guide/guarantees.md), except that only the simulator has power loss and wrong clocks.
The HTTP client, which times a resolve, and `verify --databases` were not run again.

The changed tests were checked by mutation of the code under test:

- **`DocumentScanTest` is as strict as before `65286b2c`.** It fails if the range check refuses nothing, ignores deleted keys, or stops after its first batch.
- **The reclamation test still detects a needless compaction** after `71f4c854`.
- **`WindowSizerTest` had become weaker in `9bf92115`.** The new minimum hid the base latency, so the test passed without the latency probe. It now uses a lower capacity and
  its original bound of 1,500. The decay of the peak rate had no test, and now has one.

## Release 0.4.0

Unless a row says otherwise, the runs are of the product code of `6f75e00c`. They shared one machine of 32 cores, at a load average of 60 to 100.
Testers who wrote none of the fixes wrote and ran the history checker and the upgrades.

| Check | Result |
|---|---|
| `bin/simulate --seed 960000000 --count 20000` | All seeds pass: 3,948,690 transactions |
| Recorded HTTP histories with large values, second attempts and schema changes, under kills, pauses, cuts, and old or empty disks | No violation in 52,230 transactions and 27 faults on the built-in stores, or in 5,103 and 14 on PostgreSQL with MongoDB. The checker detected all 14 planted errors. |
| The same at `77bf1cdf` | No violation in 151,307 and 53,826 transactions |
| Upgrades of loaded clusters of all three releases, and their backups and exports | All 6 clusters and 24 restores or imports are intact |
| The 111 scripts that reproduce the bugs of 0.3.0 | 108 pass. The setups of `feed-1`, `postgres-4` and `storage-5` are now refused, and replacements pass that fail on 0.3.0. |
| `demo`, the examples and getting started, from a clone and from the archive | All work |

Three runs failed once, and passed when repeated. A history's node got SIGHUP as the shell that had started it ended. The `backup` of 0.2.0 timed out before one upgrade.
The control run of `review-1`, at `4499c05e`, got LOCK_LOST in its setup, after an election.

In the three histories, 36 replies came over 2 s after their timeout. Of those, 14 came as their node's pause ended. The others took up to 4.3 s, while nodes restarted on the busy cores.

## Release 0.6.0

### PostgreSQL and MongoDB

A tester who wrote none of the features read their code for ways to break these promises, and tried them on separate processes, with PostgreSQL 15 and 18 and MongoDB 8.3.

| Promise | Method | Result |
|---|---|---|
| A commit always flushes (R9), and is stored as acknowledged | About 20 schemas with edge values, and 70 edge writes under 10 MongoDB indexes. A detachment forces the flush. | Finds 1 to 5 and 7 |
| A detachment restores every constraint | 10 cycles of attachment, random writes and detachment, each step with a kill of nodes or of a database | No violation in 7,984 commits and 30 kills |
| Backups and exports keep the new types and constraints | Restores into both kinds of store, and imports, compared value by value | Finds 6 and 8. After the fix, all 49,635 rows of Northwind and Pagila are restored. |
| Version 6 is gated | 33 calls in each of three partial upgrades of 0.5.0, then a rollback, an upgrade and finalization, under load | Every new feature is refused until finalization, and all 15,679 commits are whole |

| | Find | State |
|--:|---|---|
| 1 | A trigger with its own `search_path` saw the empty copies of dry runs. A forbidden row committed, and an insert into another table was lost. | Fixed in `041e5bd8` |
| 2 | An `EXCEPTION` handler hid a trigger's unlocked read, or discarded its write. | Fixed in `041e5bd8`, and for called functions in `f67afbed`. That search missed operators and computed names, which it now follows. A handler that is added to a called function after the attachment is a known issue without a test. |
| 3 | A dry run checked its input, but the flush writes its output. The least `interval`, or a padded `bpchar` under a check, committed and then stopped its shard for good. | Fixed in `041e5bd8` and `b5092cf6` |
| 4 | The `char(n)` parent of a `varchar` with a trailing space could be deleted, so the foreign key came back as `NOT VALID`. | Refused since `041e5bd8` |
| 5 | A partition's own generation expression was not in the copy. This was found by reading. | Refused since `041e5bd8` |
| 6 | No backup with an attached `char(n)`, `real` or `jsonb` column could be restored into PostgreSQL. The only test restored into the built-in store. | Fixed in `a72dde0d` |
| 7 | The long and the double 2^60 both passed a unique index, which then stayed non-unique in MongoDB. | Such doubles are refused |
| 8 | A restore turns a small `long` id into an `int`, and an import refuses a generated column. | [Known issues](../docs/reference/known-issues.md) |

Wrong guesses: no value that a trigger, a default, generation or rounding produced escaped a unique index or a foreign key, and no append escaped a MongoDB index.

The replaced tests:

- `WriteBehindTest` and `CreditTest` fail without the backlog limit, and the first also without its minimum. The four changed refusals of `MongoStoreTest` are of indexes and ids that now attach.
- `AttachTableTest` had lost the cases of checks with `OR` or `NOT`, of partial and expression indexes, and of the B-tree's boundary. It now asserts their dry runs or limits.
- The 12 s that `DatabaseOverloadTest` skips include 9 s without any commit, which the known issues omitted. They and a test now have it.

The limit on a row's expiry stands. Clocks that jump ahead and clocks that are corrected give the same observations, so only a delay of all deletions after a correction would be safe in both.
Nothing would help against clocks that were ahead from the cluster's founding.

On the final commit `2bb36231`, a recorded HTTP history on both databases had no violation in 9,858 transactions, under 10 faults and 8 splits. The checker is not the product's, and detected all 15 planted errors.
Four more cycles of detachment, on PostgreSQL 18, had none in 2,785 commits and 12 kills.

On `eefc8edb`, which followed, a recorded history had no violation in 5,124 transactions, 10 faults and 5 splits, triggers that reach a handler by a computed name or an operator are refused, and all 15 tables of Pagila still attach.
Find 2 remains open in three reproduced cases, where the transaction commits without the write: the function with the handler is called by a quoted name with a space, by the trigger's `WHEN` condition, or by the check of a domain to which the trigger casts.

### The built-in stores

A tester who wrote none of the features ran these on three or five processes that shared four cores, with Python checkers that share no code with Twofold.
The promises were those of [constraints](../docs/guide/constraints.md), [document indexes](../docs/guide/document-indexes.md) and [upgrading](../docs/operations/upgrading.md).

In a *race*, two or three clients claim one fresh value by different kinds of write, or one deletes a fresh parent that another references. No claim is released, so a duplicate or an orphan stays visible.
A race must have one winner, which each later lookup finds. Only a parent that expires may leave none. Without the constraints the checker reported 259 problems.

| Check | Result |
|---|---|
| Races under kills, pauses, cuts, an empty disk and splits, at `65b9780d` | No violation in 4,592 races, 23,984 transactions, 50 faults and 16 splits |
| The addition of a constraint beside a write that violates it | Exactly one of the two succeeded, 103 times |
| A backup and the archive of a racing cluster | Both restore every winner, and rejected all 231 violations that were tried. Release 0.5.0 refuses both. |
| Random transactions and lookups, against a model that reads unconstrained copies | 2,336 outcomes agree |
| Unique indexes built on 20,000 changing rows and documents, during splits and faults, at `ec6a7020` | Four builds equal their scans |
| A half upgrade from 0.5.0 under load, with two splits, and its rollback | Every node refuses constraints and document indexes, and no commit is lost |
| Java clients of 0.4.0 and 0.5.0 on the finalized cluster | They commit, and get each constraint's error |
| The recorded histories of 0.5.0's check, with three and five replicas, at `ec6a7020` | No violation in 21,828 transactions, 13 faults and 13 splits |
| Races with five replicas, at `ec6a7020` | No violation in 3,392 races, 34 faults and 8 splits, or in the two restores and an import |
| Both again on the final code, `2bb36231` | No violation in the histories' 14,629 transactions, 16 faults and 16 splits. None in 1,585 races with three replicas, 16 faults and 8 splits, or in the two restores and an import. |

Two bugs were found and fixed:

- **An import could leave its data without constraints.** A backup held a unique index whose addition was about to be undone. The import failed there, after the data was published, and added none of the later indexes.
- **`add-index --unique` never finished on a busy cluster.** A page of 4,000 records passed its timeout, the check started again from the first record, and each resend added a scan. Pages now shrink, and a resend joins its node's running check.
  The check is still slow there: the first additions took 56 s, and the second 22 s.

The changed tests were read, and not mutated. `LargeEntryTest` and `CrashRecoveryTest` assert what they did. Healing in the simulator now also cancels an armed failure of a checkpoint, which would be a fault after the last repair,
and the allowance for leases is never longer than before. `CreditTest` and `WriteBehindTest` have other loads and thresholds, because the limit of a database's backlog was redesigned. They keep every assertion.

## The first fixes of 0.7.0

Testers who wrote none of the code recorded what clients sent and received, and checked it. All nodes ran on one busy machine, so no run says anything about speed.

| Commit | Setup | Size | Result |
|---|---|---|---|
| `1feb9918` | A proxy that holds, drops, duplicates and reorders peer messages; 1, 3 and 5 replicas; both kinds of store | About 94,000 transactions in eight runs | No violation. One duplicated frame showed [`core7-4`](bugs/copy-of-a-refused-request-commits.md) |
| `1feb9918` | The Java client under partitions | About 50,000 events under 112 faults | No violation |
| `697cf75d`, `f8ad6cd6` | The built-in stores, with splits, schema changes, pauses, a wrong clock and two failures at once | 29,831 transactions in three runs | No violation |
| `697cf75d`, `f8ad6cd6` | PostgreSQL and MongoDB, with faults of the databases | 15,442 transactions in three runs | No loss or wrong answer. Two runs on shared cores had seven stalls of 10 to 12 s, and one on its own cores none over 8.3 s |
| `558962d3` | MongoDB through an upgrade from 0.6.0, a rollback and the finalization | 3,791 commits and 7,582 resends | No violation |

As before, random faults found nothing, and reading one mechanism against its promise found much. The testers of the fixes found 36 further bugs in seven checks. Most were cases that a fix had missed, or harm that it had done.
The scripts of the fixes had passed all the same: that of the old images, for one, had a single coordinator shard.

These tests changed:

| Test | Change | Second reader |
|---|---|---|
| `ExtendedYearResendTest` | Requires a duplicate again | Stricter |
| `DatabaseOverloadTest.commitsContinueRightAfterATwentyfoldFall` | A higher threshold, and then one for each second | Neither weakens an assertion |
| `PostgresCompatibilityTest`, and the scripts `transfer6-20` and `transfer6-26` | The moved directories get `accept-move` | Only the setup changed. The scripts no longer cover a copy without that file, which `transfer6-9` does |
| The scripts `clients6-2` and `clients6-12` | Adapted to id prefixes and to the parent's scope | As strict |
| `ModuleBoundariesTest` | `transfer` may use four more packages | Looser |
| `MongoAttachmentTest`, for integer ids | Names the key type | Slightly weaker: it no longer checks the detection |
| `RuleWriteTest` | One row was changed to expect a lost wrapper | Wrong, and restored with the fix of `values7-1` |
| `RepeatedDeadlockTest` | Has the case of 100 keys again, for which the threshold fell from 32 to 20 | Stricter |
| The fault `OLD_DATABASE` of `verify` | Accepts a replay, or a reported loss outside the window | Weaker; see below |

## The later fixes of 0.7.0

Three testers took `8d80bcd3`, and three more the fixes that followed. None wrote any of that code. Their recorded histories ran on real processes, on four shared cores each.

| Tester of | Commit | Recorded and checked | Violations in it | Finds |
|---|---|---|---|--:|
| The core | `8d80bcd3` | 135,365 transactions and 143 faults, on both kinds of store, with three upgrades and rollbacks | Results deleted under slow clocks (`core8-3`) | 4 |
| The clients | `8d80bcd3` | 61,914 commits and reads on both databases, with 20 promotions and 16 older images of MongoDB | None | 13 |
| The operator's tools | `8d80bcd3` | 29,746 commits and 48 faults in four upgrades, from 0.5.0 and 0.6.0; 40 restores and imports | None | 8 |
| The fixes for stores | `27c6f33b` | 6,677 concurrent writes under a unique index, with two kills and a finalization | None | 9 |
| The fixes for the core | Up to `5cda65cb` | 68,339 transactions in four runs under faults | None | 5 |
| The remaining fixes | `8174d7a7` | 8,817 transactions and 21 faults on both databases | None | 2 |

Of the sixteen finds in the last three rows, `repairs8-5` is open. The scripts of the others pass, but no new tester has tried to break their fixes.

Three scripts of 0.6.0 cannot set up any more. `transfer6-20` and `-26` start a copy, which now needs `accept-move`. `archive6-10` waits for a cluster on old disks to be healthy, which it now never is.
Copies with those steps changed take their place. The two existing tests that needed a change for these fixes are `StalledAttachmentTest`, whose stub lacked the wait for standbys, and `ModuleBoundariesTest`, which now lets `postgres` use `transaction.textheld`.

## A second reading of the tests of 0.7.0

A model that wrote none of them read each removed or changed line of the tests, the simulator's checkers and `verify` from `8d80bcd3` to `1d18cef6`.
It also read the changes since `1feb9918` of `OLD_DATABASE`, `AttachTableTest`, `RepeatedDeadlockTest`, `ModuleBoundariesTest` and `TokenScopeTest`. All are as strict or stricter, except these:

| Test | Verdict |
|---|---|
| `OLD_DATABASE` of `verify` | Weaker: a document shard could report a loss instead of any replay. That now passes only if a split was pending. Three runs with four such faults of MongoDB had no violation. |
| `ModuleBoundariesTest` | Looser: `transfer` may use four more modules. Of `api` and `node` it is now limited to one package each. It needs the root packages of `replication` and `transaction`. |
| `WriteGroupTest`, a timeout on a row | Forces one of two orders of refusals. The other has 5 lock waits with 10 members and with 40, so it keeps one group too. |
| `RepeatedCreationTest` | Its expected failure now holds only for the repeat of `set-bounds`, which a caller over HTTP must send itself. |

`TableLockHolders` is sound by reading. A drop or a column change of a table with an outdated guard skips it, and queues as before.

### Mutations

Each of 77 mutations disabled one line of one of 60 fixes, nearly all from the worst bugs of 0.6.0, and ran the tests that the bug's file names. The tests detected 72, and pass without a mutation.
The other five now fail a test too. None of them showed a defect in the product.

| Bug | Undetected mutation | Why | Test |
|---|---|---|---|
| `core6-12` | A peer's discarded log does not raise the floor | The survey stopped the shard too | `DiskRecoveryTest.emptyReplicaElectsNoPeerThatLacksTheLogOfADamagedOne` |
| `core6-1` | The receiver accepts files with any header | The storage test supplied its own verifier | `FileSnapshotTest.filesOfAnotherCheckpointThanAnnouncedAreNotInstalled` |
| `growth6-1` | The node publishes any catalog | The command refused first | `ImportIndexesTest.nodePublishesNoCatalogThatItsClusterVersionLacks` |
| `transfer6-16` | A constraint is imported at version 6 | Another feature's refusal matched the expected text | `ImportIndexesTest.constraintRefusesTheImportUntilTheUpgradeIsFinalized` |
| `transfer6-8` | `import` names no omission | The test did not run the command | `AttachedImportTest.exportRestoreAndImportNameTheDefinitionsThatTheyOmit` |

### Two tests that depended on the random sequence

Both tests were at fault. Their replacements pass at `a41cb914` too. Another developer read them, and the change of `verify`.

| Test | Cause | Replacement |
|---|---|---|
| `ArchiveTest.currentArchiveReadsNoEntryFromTheDisk` | A shard's second upload still reads an entry from before the caching began. One shard uploaded nothing for the second point, and read that entry within the measurement. | It measures once every shard has uploaded twice. It fails without the caching. |
| `DatabaseOverloadTest.commitsFollowTheDatabaseWhenTwiceItsCapacityIsOffered` | Commits are flushes plus the change of the backlog. Of 24 periods of 15 s under eight seeds, two exceeded the capacity, by up to 2.7%. | The upper rate holds over 45 s, and the lower one over 15, 30 and 45 s. It fails without `BacklogLimit`. |

## A third reading of the tests of 0.7.0

A model that wrote none of them read each removed or changed line of the tests, the simulator, its runtime and the checkers from `afd53a87` to `0a5f93b4`, and that first commit's changes of `ModuleBoundariesTest` and `StalledAttachmentTest`.
Each removed `@ExpectedToFail` left its assertion or a stricter one, except in `ScopeTest`. All changes are as strict or stricter, except these:

| Test | Verdict |
|---|---|
| `SimulatedLoop`, 512 bytes for an ordered message | Weaker: an unfragmented payload of one and a half times the limit passed. `LargeEntryTest.noEntrySizeMakesAnOrderedMessageExceedTheLimit` now fails on that. |
| `TextHeldEqualityTest`, two refused lookups | Rightly served now, but the refusal before version 7 lost its only test. `IndexSortTypeTest` has one again. |
| `ExpiryWorkload`, the excuse until the first read | Looser, as it must be. It excuses no early deletion, and the excused document is written again and must then expire on time. |
| `LateAnswerTest`, two tests | One no longer read the key in doubt, and now demands that it stays locked. The other's former case is `currentDisksCompleteTheCommitThatOldImagesLeftPrepared`, which demands the whole commit. |
| `olderStateThatNoReplayCanRepairIsNotServed` | Two cases demanded only that the collection stops. They are restored, since that fix was undone. |
| `ImportVisibilityTest`, paused policies | The replacement samples the catalog, and now needs a sample. No test covers [the two intervals](bugs/aborted-import-left-its-expiry-policy.md) that still leave a paused policy. |
| `ScopeTest`, a trigger's reference | `TriggerScopeTest` checks the leak itself, at version 7. |
| `RowBinderTest`, a long cursor | It follows the raised limit, and now exceeds it by one byte. |
| `ModuleBoundariesTest` | Looser by one package, which depends only on `model`. |

Another model, which wrote none of them either, read the later changes of tests:

| Commit | Test | Verdict |
|---|---|---|
| `d95315e3` | `DeferredWritesTest`, six removed cases | They tested a replay that was undone. `olderStateThatNoReplayCanRepairIsNotServed` demands the stop for both of their states. |
| `d95315e3` | `replayAtItsDeferralLimitContinuesAfterTheAcceptance` | As strict: the foreign write moved into the older state, and its document is counted. |
| `d95315e3` | `stateFromBeforeAnAttachmentStopsNoOtherCollection` | Weaker: any assertion of its setup counted as the expected failure, and it read no document. Both are restored. |
| `e34036c6` | `OtherVotersTest` | It follows the new encoding, but had lost the large shard codes and their arbitrary order. Both are restored. |
| `e34036c6`, `99bcf7c7`, `9ce0fcd5` | `LateAnswerTest` | Only additions. |
| `a1235e36` | `StubCluster` | As strict. Its nodes report version 7 instead of 0, and the new refusal is INVALID too, which the tests of a successful finalization exclude. |

A further model, which wrote neither commit, read these:

| Commit | Test | Verdict |
|---|---|---|
| `76e408d1` | `LateAnswerTest`, `LostMemberTest` | Stricter: an expected failure now has to pass, and the rest is new. |
| `5b055f6a` | `IsolatedCopyTest` | Stricter: the former expected failure demands the refusal, and then the later commit. |
| `5b055f6a` | `SalvagedLeaseTest` | Weaker: it no longer read the commit. The removed restore could not pass, since it reused the database. The test now reads the commit from the backup. |
| `5b055f6a` | `LostMemberTest.stoppedImagesCanBeSalvaged` | Stricter for images below the member's version, but the case above it was dropped, in which nothing is salvaged. It is back, and [expected to fail](bugs/adding-a-lost-member-deleted-its-replicas.md). |

### Mutations of the fixes for PostgreSQL and imports

Each of 39 mutations disabled one line of a fix, or restored the former one. Several shared a build, each with its own test from the bug's file. The tests detected 37, and pass without a mutation.

| Undetected mutation | Why | Test |
|---|---|---|
| An export's policy replaces a store's own | That test's export has no policy | `ImportVisibilityTest.importKeepsAStoresOwnPolicyThatDiffersFromTheExports` |
| A key's dry run ends at its first full transaction | The invalid line is in a later part, which is checked anyway | `AttachedImportTest.lineAfterTheFirstFullTransactionOfItsKeyIsChecked` |

## The third testers of 0.7.0

Three testers took `afd53a87`, and five more the fixes that followed. None wrote any of that code. Each ran real processes on four shared cores, and no recorded history had a violation.

| Tester of | Commit | Recorded and checked | Finds |
|---|---|---|--:|
| The core | `afd53a87` | 117,976 transactions under 117 faults, with real power losses; 37,626 events of the Java client under 21 partitions | 3 |
| The clients and connectors | `afd53a87` | Three histories on both databases under 69 faults; 9,900 requests compared with 0.6.0 | 6 |
| The operator's tools | `afd53a87` | 18,112 transactions through an upgrade, a rollback and a finalization; the backups and exports of 0.2.0 to 0.6.0; an archive of 1,097 points | 6 |
| The fixes for the core | `559c7d17`, `87c0e990` | 10,449 transactions on both databases, with nine reboots of all nodes | 3 |
| The fixes for the stores | From `559c7d17` | About 37,000 commits against a model, with older states of MongoDB | 4 |
| The fixes for the tools | From `559c7d17` | Scripted checks of about 110 promises | 4 |
| The fixes for PostgreSQL | From `964901eb` | Attachments and detachments, compared by `pg_dump` | 2 |
| The remaining promises | `f9ddcd57`, `d95315e3` | 6,206 transactions with eight reboots of all nodes | 1 |

Thirteen of the fourteen finds in the last five rows were harm that a fix had done, or a case that it had missed. No tester has tried to break their own fixes, apart from the last history.

Of the 203 promises of 0.6.0 whose breach would be a loss, a wrong answer or a security hole, 198 got a verdict on real processes, often for only some of their clauses. Each broken one is a find.
Two of the other five concern the data of 0.1.0 and 0.2.0. Three are general: that no request halts a node, that no fixed fault recurs, and that the list of losses is complete.

### Seeds

| Commit | New seeds | Failed | Causes |
|---|--:|--:|---|
| `afd53a87` | 6,000 | 5 | [A skipped validation](bugs/insertion-skipped-its-validation.md) in three, [promoted learners](bugs/learners-were-promoted-below-their-floors.md), and [a lowered limit](liveness.md#a-header-that-exceeded-a-lowered-limit) |
| `35ea7a70` | 6,000 | 0 | |
| `559c7d17` | 7,000 | 3 | A replay from within a detachment, [a probe's lease](bugs/probe-of-a-stopped-node-held-its-snapshot.md), and [a write under fast clocks](bugs/document-written-under-fast-clocks-expires-late.md) |
| `f24a0ca8` | 4,000 | 1 | [A split that a restart stalled](bugs/restart-stalled-the-split-of-an-only-replica.md), which is fixed |

## The fourth testers of 0.7.0

Three testers took `1dbd3c6e`, and five more the fixes that followed. None wrote any of that code. All ran real processes on a shared machine, and no recorded history had a violation.

| Tester of | Commit | Recorded and checked | Finds |
|---|---|---|--:|
| The core | `1dbd3c6e` | Two histories of the Java client at 52,841 and 52,301 committed writes a second, outages included: 22.8 million transactions under 29 faults. The checker caught 16 planted violations. | 0 |
| The clients and connectors | `1dbd3c6e` | About 16,000 commits and 800 snapshots of both databases, with promotions and older states | 5 |
| The operator's tools | `1dbd3c6e` | 14,388 transactions through an upgrade, a rollback and a finalization; the clusters, databases, backups and exports of 0.2.0 to 0.6.0; the archives of 0.5.0 and 0.6.0; the client of 0.6.0 | 4 |
| The fixes for old images and leases | `32177894` | 4,161 transactions on both databases | 6 |
| The fixes for PostgreSQL and sort keys | From `093f4c19` | The order of 23 types, also after an upgrade, a restore and an import | 6 |
| The fixes for imports and the client | From `093f4c19` | Round trips of 65 types; 5,697 schema changes under faults of the network | 4 |
| The fix for changed defaults | From `8bfd458f` | 16,824 commits beside 166 changes of a default, and 20 kills or pauses | 5 |
| The second fixes for old images | From `8bfd458f` | 12,002 commits beside 67 changes of the members | 2 |

A ninth tester took the release's code, `8cf21139`, and found one outdated sentence. Its histories had no violation, and its checkers caught all 42 planted ones.

| Stores | Transactions | Faults |
|---|---|---|
| Built in | 11.5 million, at 47,603 committed writes a second over 184 s, outages included | 14, and a kill of all nodes |
| PostgreSQL with MongoDB | 35,362 in four runs at low rates, beside 39 changes of a default | 31 |

Each group of testers found new bugs, so more remain. These are in imports, defaults and rare types of PostgreSQL, and in starts on old images or former directories.

The five promises without a verdict now have one. The two on the data of 0.1.0 and 0.2.0 held, and so did that no request halts a node. `operator10-3` was a fixed fault that recurred, and the finds showed that the list of losses was incomplete.

### Their seeds

| Commit | New seeds | Failed | Causes |
|---|--:|--:|---|
| `1dbd3c6e` | 8,000 | 0 | |
| `74f735e0`, `a253bc86` | 7,950 | 0 | The first run [exhausted the memory](bugs/seed-runner-exhausted-the-memory.md) |
| `4da71e18` | 6,000 | 1 | [The loss of a lease's only holder](bugs/loss-of-the-only-lease-holder-needs-an-operator.md), which is open |
| `8cf21139` | The first 6,000 | 2 | [Deadlock probes that multiplied](bugs/deadlock-probes-multiplied.md) and [a delayed lease](bugs/lease-was-delayed-after-a-recovery.md), which are open. Eight more shared the heap that the first exhausted, and pass alone. |

## The last fixes for the stores

A model that wrote none of them read the changes to existing tests in `faf8b2fd`, `74f735e0`, `94028bd4`, `49f38680`, `5092afa8`, `21a1bbbb`, `737904e0`, `8e64ac3d`, `98e72f26` and `6ff10b5c`. None lost strictness.
Nine only add lines. `5092afa8` removes an `@ExpectedToFail` in `ReattachedConstraintTest`, keeps its assertion, and adds a duplicate row and three assertions.

It also read `6ff10b5c` for a way to take an attached collection for a created one, which would allow a replay from before the attachment. It ran nothing for this.

| Case | Result |
|---|---|
| The marker is not yet written | No catalog has the collection before its marker. |
| An older state lacks the marker | The reading counts only if the flush then raises its fence. A state that allows that, or a replay's, also counted as a creation before this commit; its documents stop the collection as a foreign write. |
| A replay has revoked the marker | A revoked marker still counts as an attachment. |
| The marker was removed | Only a detachment or a later creation under that name removes it, when the attached collection is gone. |
| A deposed primary answers the read of the markers | A linearizable read of the registration precedes it, except while an earlier update of the catalog has failed on that node. |

That exception is not excluded. It also needs an attachment during that election, a flush that then commits on the new primary, a failed registration, no report of the pending collection, and later an older state.

## Release 0.8.0

### New promises

They come from the changes to the manual and the changelog since `ebec4f86`. The seven [guarantees](../docs/guide/guarantees.md) must hold with each of them.

| | Promise | Checked by |
|---|---|---|
| 1 | A member of a cohort has its own id, outcome, results and feed entry. A read that shares a cohort's confirmation is strictly serializable. | Histories |
| 2 | An outcome that shares a block is found by every resend, lookup and resolve, also after a split or a restore. An altered request gets ID_CONFLICT. | Histories |
| 3 | A templated request means what its expansion means, and has its fingerprint. The clients and nodes of 0.7.0 and 0.8.0 work in every pairing. | Shapes, histories |
| 4 | Ticks, priorities, the pacing of bulk work and preclaimed locks change no answer. | Histories |
| 5 | Handovers from a slow node, and a successor's warm cache, serve no stale value. | Histories |
| 6 | After a reboot of most or all replicas the cluster resumes without an operator, and has every commit. An old or empty disk catches up first. | Histories |
| 7 | A cold document gives the same answers as before. While its store is down, a request for it gets RETRY, and never an absent document. | Histories |
| 8 | A backup holds the cold bodies, and restores without a cold tier. | Histories |
| 9 | `export --archive` has both stores at one point: every transaction acknowledged before its time, and none that began later. | Histories |
| 10 | A finalized 0.7.0 is upgraded under load, and a node can be rolled back before the finalization. | Histories |
| 11 | Old images of most replicas never show half of a transaction, and stop at the first contact with a later record. A former directory serves no stale data. | Only a reading of their tests |
| 12 | A node with a hung volume hands over its shards, fails `/health`, and is replaced. | Not checked |
| 13 | Deleted cold data is gone within its bound, and a pin keeps a restored cluster's segments. | Only the pin |
| 14 | Bulk and background work raise the ordinary latency by a bounded factor. A transaction never waits for a shard that it does not touch. | Not checked |
| 15 | The changelog's fixes for PostgreSQL and imports | Not checked |

### Method

The *histories* run the check-in from two Java programs that share 120,000 vehicles: nine tenths through the new client, and the rest through that of 0.7.0. Each transaction adds its own amount to a
billing row and a depot row, and appends its number to the trip, so the final trips give each vehicle's order. Some span two vehicles, fail a check, return results, are interactive, or correct a cold trip.
Ids have the present millisecond, a shared, past or future one, or none. Duplicates and resolves race with the first request, and resends, altered resends and lookups follow it at any distance.

The checker uses no class of Twofold. It requires one outcome for each id, equal billing and trip in each read, and a dependency graph without a cycle that agrees with real time. Snapshots, a restored backup and
exports are reads in that graph, and their depots must equal the sums of their vehicles. The feed must repeat each vehicle's order. The checker reported each of 17 planted violations.
A kill is no power loss here: a *reboot* is a kill that also deletes the sync marker.

The *shapes* are 60,000 transactions of repeated shapes, with every kind of operation but scans, every column type, nulls, wrong types, and arguments around the limits of a template.
Each client ran them on a fresh node of each release, and the other client then resent them.

### Results

Every history ended with a restart of all nodes and the restore of a backup. None had a violation. All had the feed, snapshots and splits of each role, and three nodes unless noted.
`backup_hold_timeout` was 1 s, except in the first. The first three shared their cores, and the others had 14 of their own.

| Commit | Commits | Median a second | Snapshots | Exports | Faults besides a kill, and an old disk |
|---|--:|--:|--:|--:|---|
| `4ce22c605` | 620,198 | | 1 | 2 | Upgrade with a rollback, reboots of two and of all, empty disk, stale majority, absent cold store |
| `f12e00584`, before its rebase | 708,330 | | 8 | | Six nodes, tiering only at the end: reboot of two, empty disk, stale majority, pause of 20 s, cuts |
| `e89d83788` | 968,118 | | 14 | | Deletion of generations: reboot of two, pauses, slow node, cuts, absent cold store |
| `2ae11f546` | 4,464,441 | 15,305 | 3 | 2 | Upgrade with a rollback, reboot of all, empty disk, stale majority, pauses, slow node, cut |
| `e89d83788` | 10,995,892 | 51,583 | 21 | 2 | Reboot of all, pauses, slow node, cuts, absent cold store |
| `024930871` | 9,316,589 | 44,874 | 7 | 2 | Upgrade with a rollback, reboot of two, empty disks, stale majority, pauses, slow node, cut |
| `3d60b3527` | 10,422,258 | 46,617 | 10 | 2 | Upgrade with a rollback, reboot of all, empty disk, pauses, slow node, cuts, absent cold store |

The run on `2ae11f546` was saturated, with 100 transactions a second on twelve vehicles among its load. The later ones had a quarter or a sixteenth of those. The rate fell to 2,000 a second at worst during the last upgrade.

- **Shapes.** On `4ce22c605` and `3d60b3527`, all four pairings gave the same 60,000 replies, and over 43,000 resends by the other client were duplicates.
- **Indexes, constraints and expiry.** The HTTP checker of 0.7.0 ran with tiering after 1 s, on `2ae11f546` and `024930871`. It found no violation among 14,159 and 23,342 transactions.
- **Pins.** A cluster that was restored from the archive kept its 1,000 cold documents, also while it was stopped and the archive's point had expired.
- **Seeds.** 262075, 20060 and 300 from 910000000 passed on `2ae11f546`. Of the next 200 on `024930871`, 910000417 failed, as it does on `3d60b3527`:
  node 13 is added after `cluster recover`, while the expelled nodes still run, and is cut off for 233 ms. It is then declared dead, and sees no leader for the remaining 50 s. The cause is unknown.
- **`export --archive`** failed with a bare `NoSuchFileException` on `4ce22c605` if `--work-directory` was absent.

### Changed tests

| Test | Verdict |
|---|---|
| `OverloadGoodputTest` | As strict. No limit changed, and a batch costs the service time of all its members. |
| `version-5.txt` to `version-7.txt` | Only names of constants changed, and no value. Two samples that `031971857` had deleted are back. |
| `FormatSamplesTest` | It accepted any bytes for a Raft message at version 7. It now requires the released ones up to the omitted suffix. |
| `TermGapTest`, deleted | The code that omits a seal's index stayed without a test. `LateSealTest` has the scenario again, and `RecordedPositionsTest` the rule. |
| `NodeLeaseTest`, three tests deleted | Their mechanism is gone. `IsolatedCopyTest` has the same scenarios, two of them no longer expected to fail. |
| `IsolatedCopyTest`, `LastCopyTest`, `LostMemberTest`, `SplitFaultTest`, `RandomFaultTest` | As strict or stricter |
| `LateAnswerTest` | Four tests follow the restart epoch's stated costs: old images may serve a stale read, the current disks no longer heal them, and versions below 8 await every member. |
| `OutdatedDirectoryTest` | Weaker, like the guarantee. With `replicas: 1`, 0.7.0 refused an image that lacked any commit older than 100 ms. One from the node's last run now passes if no other node took part. |
