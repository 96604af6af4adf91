# Contention

Hot keys turn lock queues into convoys, and cycles run through both stores. This entry has what each
countermeasure gains by itself. [docs/internals/locking.md](../docs/internals/locking.md) describes the result.

## Method

Tables marked *simulated* come from `bin/experiment ContentionExperiment`: the production nodes, one
hot depot, Poisson arrivals for 10 simulated seconds, a 1 s timeout and no client retries. An uncontended check-in
takes 3.7 ms there. Each cell is the range over three seeds. A rule without a setting was removed by editing
one line. Simulated time has no CPU cost, so these tables show queueing only.

Figures marked *measured* are single 10 s runs of `bin/twofold bench` after 20 s of warm-up, with 2,000,000
vehicles on one otherwise idle 32-core machine. Every audit passed. One run each shows only large differences.

## Escrow

1,700 check-ins a second on one depot (simulated):

| Lock for `row.add` | Committed a second | p99 |
|---|---|---|
| exclusive | 339 to 341 | 546 to 549 ms |
| escrow | all | 4.9 ms |

**An add whose outcome is uncertain.** Upgrading to an exclusive lock is the least code, but two such adds
deadlock, and an add that fails whichever others commit would wait for an idle holder. Instead the add gives up
its lock and waits for a condition that is evaluated after releases. Those waiters are all evaluated once per loop
iteration. That is not constant work, but they exist only near a bound, and one large add blocks no small one.

**A rejection is a read**, so it must stay true until it is confirmed, and an escrow lock alone does not ensure
that. A held rejection therefore blocks adds in the direction that would undo it. While one of those waits, new
rejections wait too, or a sold-out depot could never be restocked.

That was not enough. With 5,000 check-ins a second and the latencies of a loaded cluster (simulated, one seed):

| Traffic on the depot | Check-in p99 |
|---|---|
| adds only | 16 ms |
| with 50 reads a second | 33 ms |
| with stock-outs | 28 ms |
| with both | 70 ms |
| with both, when a condition waiter keeps its turn | 36 ms |

A restock whose wait had ended went to the back of the queue, behind a reader and the next group of adds, whose
rejections blocked it again.

## Queue rules

**Order**, with 85 reads a second of the depot (simulated):

| Order | Check-in p99 | Read p99 |
|---|---|---|
| compatible requests always join the holders | 4.9 to 5.0 ms | 442 to 564 ms |
| FIFO, granting only adjacent compatible waiters | 11.3 to 12.8 ms | 11.0 to 14.7 ms |
| alternating groups | 8.2 to 8.3 ms | 5.9 to 6.4 ms |

**Passing a stalled holder.** Once a second a transaction adds to the depot and idles for 500 ms. A reader waits
for it, and fairness would put every later add behind that reader (simulated):

| Rule | Check-in p99 | p99 of reads of other rows |
|---|---|---|
| never pass | 493 to 494 ms | 224 to 261 ms |
| pass a holder older than 25 ms | 8.9 to 11.9 ms | 3.1 to 3.2 ms |

The other rows suffer because a waiting check-in holds their locks. If every old holder counted as stalled, a
slow cluster would starve readers for good, so a holder that itself passed a waiter counts only after 250 ms. The
first version took any holder granted after the waiter's arrival for such a one, which included ordinary group
grants, and left the p99 at 143 ms.

**Early refusal and the length limit**, with 1,700 check-ins a second of one vehicle (simulated):

| Rule | Committed a second | Their p50 |
|---|---|---|
| neither | 317 to 324 | 1,003 ms |
| at most 1,024 waiters | 336 to 341 | 1,002 ms |
| refuse if the queue needs half the time left | 339 to 341 | 509 ms |

Neither adds much throughput. They bound memory and the time for which a doomed transaction holds its other
locks. Comparing the estimate with all of the time left gained little (p50 958 ms, one seed): the queue grew until
its waiters just timed out.

## Deadlock policy

| Workload (measured) | Figure | `detector` | `wound_wait`, 15 ms |
|---|---|---|---|
| `deadlock`, 40,000/s | time to break a cycle, p50 and p99 | 7.6 and 15.2 ms | 18.6 and 28.2 ms |
| | victims for each 100 interactive commits | 13 | 49 |
| | most attempts of one transaction | 4 | 6 |
| | p99 of interactive transactions, with their pauses | 2.5 s | 2.1 s |
| | check-in p99 | 27 ms | 33 ms |
| `hot-depot`, 100,000/s | check-in p99 | 76 ms | 134 ms |

The detector is the default. Wound-wait cannot break a cycle sooner than its grace period, and a shorter one
aborts holders that are in no cycle: on the simulated depot with readers, 2 ms cost 27 to 44 retries, where 15 ms
and the detector cost none. Since it lost five of these six comparisons, it was deleted after 0.2.0. `exclusive` does not separate the
two, because its waiters hold no lock and neither policy sees them.

The graph has a vertex for each contended key, so its size is waiters plus holders rather than their product.
Edges between the waiters of one key are left out: a waiter that is granted shows up as a holder 2 ms later.

## Long queues

`exclusive` offered more than 400 depots can serve, and its throughput then fell from about 18,000/s to under
1,000/s instead of staying flat. Everything that visited each waiter on a timer delayed the holders, which made
the queues longer:

- the lock table's 2 ms tick and the participant's 25 ms sweep, now timers for what is due;
- deadlock reports and inquiries, which now skip waiters that hold no lock and slow down as they grow;
- the coordinator's tick, which now visits about 1,000 transactions at a time;
- the client's search for expired calls, now skipped until one is due.

Refused waiters also came back within 5 ms, and now back off. Each of the first three was taken for the cause,
and the collapse stayed until the last was fixed too, so their separate gains are unknown. With all of them,
35,000/s offered on a busy machine commits a steady 24,000/s with 175,000 requests waiting.

## Many saturated keys

`lock_queue_limit` bounds one key. A few hundred keys with 1,024 waiters each still filled `max_running_transactions` and
`participant_attempt_limit`, and transactions on other keys were refused.

| Option | Why not, or why |
|---|---|
| A full coordinator evicts its oldest transaction | The oldest is the lock's holder or next in line, so the hot keys would commit nothing. |
| One limit on all waiters of a shard | The hot keys take it all, and a key with one waiter is refused. |
| An equal share for each contended key | Keys that turn hot one after another take 1 + 1/2 + 1/3 + ... of the budget. |
| **A queue may be 8 times as long as the budget's free room** | The rule of switches with a shared packet buffer. It is constant work, and one hot key can still use most of the budget. |

A queue of under 4 always admits a waiter, so the bound is the budget plus 4 for each locked key. In `LockQueueTest`, 100 keys are offered 30
waiters each against a limit of 2,000. An unrelated transaction was refused, and now commits. This was not measured on a real cluster.

## Table scans

A page of a table scan took a shared lock on the table in every shard, so it waited for all writers and stopped them. It now locks the key range that it
covers. With 1,000 two-row transactions a second on 10,000 rows, and one client paging through them 100 at a time (simulated, two shards, three seeds):

| Lock of a page | Writer p50 | Writer p99 | Pages a second |
|---|---|---|---|
| no scan | 3 to 4 ms | 4 to 5 ms | |
| the table | 7 ms | 14 ms | 132 to 133 |
| its range | 4 ms | 6 to 7 ms | 190 to 196 |

Next-key locking would cost every insert a lookup of its successor. Waiting for each locked row in the range deadlocks with writers that hold
a row and wait for the range. So a range is one more key in the lock table, and the writers already inside it are given its intention lock when it is
created. Queues, deadlock detection and prepare records needed no change. Without that step, 16 of 300 simulator seeds fail.

The end of a page is known only after reading it, so a shard reads, locks, and reads again if anything committed in between. A busy shard thus reads each page
twice. An interactive transaction that pages through a whole table still ends up holding all of it, as serializability requires.

## Targets

| Workload | Target | Result |
|---|---|---|
| `deadlock` | cycles broken in 20 ms at p99, other p99 at most 50 ms | Met: 15.2 ms and 27 ms at 270 cycles a second. |
| `hot-depot` | 80% of the `checkin` rate at p99 50 ms | Missed at 100,000/s: all of it is served, at p99 76 ms against 38 ms for `checkin`. |
| `exclusive` | 40,000/s at p99 50 ms | Missed: it saturates between 23,000/s and 30,000/s. |
| `overload` | goodput of 90%, flat memory, normal after 2 s | Goodput of 133,000/s when 260,000/s were offered. On a busy machine, 200,000/s offered gave 151,000/s, a largest node of 3,369 to 3,441 MiB, and normal latency after 1 s. |

The first `overload` run never recovered, with a p50 of 1.7 s and only 400 requests in flight: the generator's one
sending thread was behind, not the cluster.

A read of an escrow row must wait for the slowest pending add, and adds that arrive meanwhile wait for the read.
That doubles the tail in simulation too. Letting readers in only every 200 ms would trade their latency for some
of it, and was not tried.

In `exclusive` each depot sees 100 transactions a second, so a p99 of 50 ms needs a lock held under about 7 ms. It
is held for a confirmation, a round trip to the client, the prepare and the decision: about 17 ms, when a check-in
alone takes 10 ms. The confirmation no longer waits for the previous holder's commit to be synced, which cut a
simulated read of a hot depot from 5.0 to 4.3 ms. The rest follows the latency of a check-in. Releasing the lock at
prepare would halve it, but then a lock would not be held until the decision.

## How long an exclusive lock is held

The mix `EXCLUSIVE` saturates one depot with interactive check-ins, so its commits are as far apart as the lock is held (simulated):

| Latency of a message | Committed a second | Without the confirmation |
|---|--:|--:|
| 0.1 to 0.5 ms, three seeds | 211 to 212 | 240 to 241 |
| 0.3 to 1.5 ms, with slower workers | 72 | 81 |
| 1 ms | 83 | 100 |
| 2 ms | 44 | 53 |

The hold grows by about 11 ms for each millisecond of latency, and the protocol accounts for all of it: two messages for the confirmation, one for the result, one for
the prepare, two to replicate it, one for the vote, two for the decision and one for the commit, and on average one between the gateway and the coordinator's leader.
A real client adds two. No timer and no extra round is in the way, so a hold under 7 ms needs about half a millisecond for each message, pacing included.

Only the confirmation could overlap the previous holder, by a ReadIndex that begins while the request waits. The last column is the most that this could gain.
It was not built, because R12 confirms after the grant, and the earlier check is unsafe in general: a deposed leader can still apply a commit that is ordered after
a write at its successor, and the reader would see one without the other. That seems to need a second key or an escrow holder, so a narrower rule may exist.

### The slowdown of 0.4.0

`exclusive` fell from up to 40,000/s in 0.3.0 to 30,000/s. The first guess was the pacing of busy loops, but that code had not changed. What had was R32: after a step's participant had confirmed
its locks, the coordinator confirmed its own term, so every hold had a further quorum round trip. `ContentionExperiment EXCLUSIVE 1` shows it: 187 commits a second, against 211 in the table above.

| Option | Verdict |
|---|---|
| Confirm the term when the step starts, and let the participant report that it has seen no newer catalog | Unsafe. An interactive transaction that is bound to the old catalog can carry a later write to that shard. |
| The participant reports that its commands have run, and both confirmations proceed at once (R105) | Chosen: 205 a second, for one more message. The rest is that the step awaits the slower of two round trips. |

R105 was not enough. On 32 idle cores, `bench exclusive --rate 40000 --duration 15` still committed 31,400/s and failed 11%, on only 13 cores. So the first guess was half right: the pacing had not changed,
but each of a hold's dozen messages waits for a batch. With `batch_interval_us=500` and `network_interval_us=200`, a quarter of the defaults, it committed everything at a p99 of 65 ms on 15 cores.
Check-ins need the long batches, so a node now shortens them only while most of its steps are interactive. Lock waits would be the more exact signal, but the document nodes, which are on the holder's path, see none.

## The cost of an add

Execute, prepare and commit of one `row.add` on a leader with a stub store, with the CPU cache overwritten
between batches, in three alternating runs on a busy machine:

| Change | Time | Allocated |
|---|---|---|
| first version | 0.95 to 1.27 us | 2,017 B |
| one reused buffer for prepare records | no gain above the noise | 1,809 B |
| rows stay encoded, reservations are linked, hash tables are sparse | from 1.16 to 1.47 us, to 1.00 to 1.15 us | 1,721 B |

In a loaded cluster the first version took about 3.6 us, without the store. No allocation site has more than 6% of
the bytes, so a further gain needs a separate path for uncontended adds, which was not worth a second escrow
implementation.

## Reports of changes only

Every report rebuilt all conflicts of its shard, and every search the whole graph. Both slowed down as they grew, which delayed each cycle of `deadlock`. A lock table now reports the
keys that have changed, and the detector searches from the new conflicts. Nine nodes on 4 busy cores, `bin/experiment LoadCurve`, 250,000 vehicles, 7 s for each figure:

| Version | `deadlock`: CPU of both, cores | Time to break a cycle, p99 | Check-ins at twice the capacity: CPU for each commit |
|---|--:|--:|--:|
| Everything, each time | 0.36 | 37, 39 and 38 ms | 4.9 µs |
| Changes, after 2 ms | 0.03 | 39, 24 and 27 ms | 6.5 µs |
| Changes, after a delay that follows the recent reports | 0.06 | 44 and 34 ms | 2.7 µs |

The second row reported every short wait of an overload, which the old version had skipped by being slow. The times are dominated by the shortage of cores, and decide nothing.
`write-burst` drained in 0.24 s alone with either version, and beside its reads in 1.21 s before and 1.28 s after.

## `exclusive` beyond its peak

On the same 4 cores with 50 depots, the peak was 2,950/s. Twice that offered committed 2,670 and 3,020/s, and four times 2,640/s, with the released retry loop. With 400 depots, 13,000/s were served. Twice that
gave 9,700/s in a process's first overload, which recompiles the refusal paths, and 16,200 and 12,300/s in later ones. At most one transaction for each depot is under way, so batches stay small:
at 12,000/s system calls and wake-ups were 40 to 50% of the loops' and the gRPC threads' time, and no step of the protocol was above 2%. The lock hold was not shortened.

### 40 depots on four busy cores

Entry 6 of [the earlier issues](earlier-issues.md): `bench exclusive --vehicles 200000 --duration 15` with nine nodes, 4 row and 4 document shards, on four cores of a busy machine.
Each figure is the commits a second of one run, and all audits passed.

| Offered | 0.4.0 | 0.3.0 | Failed |
|--:|---|---|---|
| 400 | 397 | Not run | None |
| 800 | 816, 810 | 809 | None |
| 1,500 | 427, 907 | 1,194 | 62%, 24%; 3% on 0.3.0 |
| 3,000 | 569, 836 | 594, 884 | 70%, 56%; 68%, 55% on 0.3.0 |

The keys are saturated. A vote took 10 to 28 ms and a decision 5 to 14 ms, so a depot served 11 to 30 check-ins a second, and the cores were busy from 400/s on.
The figures follow the machine's other load: the last figure of each cell is from one series of six minutes, in which an overload did not lower the goodput of 0.4.0 below the sustained 800/s.
0.3.0 was ahead in all three adjacent pairs of overloaded runs, by 4%, 6% and 32%. That is less than two equal runs differed, so a small regression is neither shown nor excluded.

### A shorter queue

An interactive step is refused once its queue would take half of its timeout. A twelfth was tried, with `bench exclusive --vehicles 200000 --warm-up 25 --duration 12` on four cores of a machine with a load average of 60.
Each row is one run, so the difference in goodput is within the noise of the table above.

| Offered | Limit | Committed a second | Their p50 |
|--:|---|--:|--:|
| 600 | A half | 533 | 3.3 s |
| 3,000 | A half | 382 | 6.8 s |
| 3,000 | A twelfth | 471 | 2.3 s |

It was not kept. The commits are faster only because new transactions pass the refused ones, which back off. That would also refuse a burst, and starve some of a fixed number of clients, that now all commit within their timeouts.
Letting a retry wait longer for its age restores that fairness, and by the same reasoning the long queue. `HotKeyOverloadTest` stays expected to fail.

### Throughput under overload, without CPU time

`HotKeyOverloadTest` offers one row 20, 50, 100 and 500 interactive transactions a second for 8 simulated seconds. Each load commits 155 in that time, and the slowest commit takes 0.3, 2.6, 3.0 and 5.1 s.
So the queue's rules cost no throughput, and a fall on real processes is the CPU time of the refusals and retries.

The latency is bounded by the caller's own timeout of 5 s. Any lower bound must refuse some of a burst that would commit within that timeout, since the first half second of an overload equals such a burst.
Serving the newest waiter first would instead starve some of a fixed number of clients. Neither was built.
